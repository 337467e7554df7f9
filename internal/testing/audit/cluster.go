package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/gulmarfreight/callkernel"
)

const instanceCount = 4

// link is the direction in which a connection is opened.
type link struct{ source, target string }

// cluster is one service whose instances all call each other and themselves.
type cluster struct {
	options
	directory   string
	executables executables
	instances   []callkernel.Instance
	history     *collector
	nodes       []*node
	proxies     map[link]*proxy
}

func (c *cluster) getPath(elements ...string) string {
	return filepath.Join(c.directory, filepath.Join(elements...))
}

// listenOnLoopback uses a loopback address derived from the process id, so that no other program
// takes the port of an instance while that is down.
func listenOnLoopback() (net.Listener, error) {
	pid := os.Getpid()
	return net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, byte(128+pid>>16), byte(pid>>8), byte(pid))})
}

func allocateInstances() ([]callkernel.Instance, error) {
	instances := make([]callkernel.Instance, instanceCount)
	for index := range instances {
		instance := &instances[index]
		instance.Name, instance.Service = fmt.Sprintf("%s-%d", serviceName, index+1), serviceName
		for _, address := range []*string{&instance.Address, &instance.AdminAddress} {
			listener, err := listenOnLoopback()
			if err != nil {
				return nil, err
			}
			defer listener.Close()
			*address = listener.Addr().String()
		}
	}
	return callkernel.AssignShards(instances...), nil
}

func (c *cluster) deploy(ctx context.Context) error {
	// The proxies listen first, so that none of them gets a port that was allocated to an instance.
	listeners := make([]net.Listener, instanceCount*(instanceCount-1))
	for index := range listeners {
		var err error
		if listeners[index], err = listenOnLoopback(); err != nil {
			return err
		}
	}
	var err error
	c.instances, err = allocateInstances()
	if err := errors.Join(err, writeDirectory(c.getPath("directory.json"), c.instances)); err != nil {
		return err
	}
	if err := errors.Join(c.issueCertificates(ctx), c.buildExecutables(ctx)); err != nil {
		return err
	}
	c.proxies = map[link]*proxy{}
	for _, self := range c.instances {
		for _, peer := range c.instances {
			if peer != self {
				forwarder := &proxy{listener: listeners[len(c.proxies)], target: peer.Address}
				c.proxies[link{self.Name, peer.Name}] = forwarder
				go forwarder.acceptConnections()
			}
		}
		if err := c.addNode(self).disk.format(ctx); err != nil {
			return err
		}
	}
	if err := c.distributeDirectory(c.instances); err != nil {
		return err
	}
	return applyToNodes(c.nodes, func(n *node) error { return n.start(loadMode) })
}

// issueCertificates builds the callkernel command, and uses it on the directory file.
func (c *cluster) issueCertificates(ctx context.Context) error {
	for _, command := range [][]string{
		{"go", "build", "-o", c.getPath("callkernel"), modulePath + "/cmd/callkernel"},
		{c.getPath("callkernel"), "certs", "init", "--certs-dir", c.directory},
		{c.getPath("callkernel"), "certs", "instance", "--certs-dir", c.directory, "--directory", c.getPath("directory.json")},
		{c.getPath("callkernel"), "certs", "operator", "--certs-dir", c.directory, "auditor"},
	} {
		if _, err := runCommand(ctx, command[0], command[1:]...); err != nil {
			return err
		}
	}
	return nil
}

func (c *cluster) addNode(self callkernel.Instance) *node {
	prefix, certificatePrefix := c.getPath(self.Name), c.getPath("instances", self.Name)
	// The keys of some instances expire with their calls, and those of the others later. All are the default if c.retention is 0.
	keyRetentions := [instanceCount]time.Duration{c.retention / 4, c.retention, 5 * c.retention, 20 * c.retention}
	n := &node{
		manifest: manifest{
			Name: self.Name, Seed: c.seed, CallInterval: c.callInterval, IsOldRelease: c.oldRevision != "", ListenAddress: self.Address,
			Retention: c.retention, KeyRetention: keyRetentions[len(c.nodes)],
			DatabasePath: filepath.Join(prefix, "ledger.db"), DirectoryPath: prefix + ".json", CancelsPath: prefix + ".cancels.json",
			TLS: callkernel.TLSConfig{CAFile: c.getPath("ca.crt"), CertFile: certificatePrefix + ".crt", KeyFile: certificatePrefix + ".key"},
		},
		disk: disk{imagePath: prefix + ".img", mountPath: prefix}, logPath: prefix + ".log", history: c.history, executables: &c.executables,
	}
	c.nodes = append(c.nodes, n)
	return n
}

// distributeDirectory gives each node a directory of instances, with the addresses of its own proxies.
func (c *cluster) distributeDirectory(instances []callkernel.Instance) error {
	return applyToNodes(c.nodes, func(n *node) error {
		proxied := slices.Clone(instances)
		for index, peer := range instances {
			if peer.Name != n.Name {
				proxied[index].Address = c.proxies[link{n.Name, peer.Name}].listener.Addr().String()
			}
		}
		return writeDirectory(n.DirectoryPath, proxied)
	})
}

func writeDirectory(path string, instances []callkernel.Instance) error {
	return writeJSON(path, map[string]any{"instances": instances})
}

// writeJSON replaces the file at path atomically.
func writeJSON(path string, value any) error {
	encoded, err := json.Marshal(value)
	return errors.Join(err, os.WriteFile(path+".new", encoded, 0o600), os.Rename(path+".new", path))
}

func (c *cluster) close() error {
	for _, forwarder := range c.proxies {
		forwarder.listener.Close()
	}
	return applyToNodes(c.nodes, func(n *node) error {
		n.stop(syscall.SIGKILL)
		return n.disk.unmount()
	})
}
