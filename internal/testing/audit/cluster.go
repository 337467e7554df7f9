package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/loopdisk"
	"github.com/gulmarfreight/callkernel/internal/testing/subprocess"
)

const (
	// instanceCount is the number of nodes of a service in which each node has an instance of its name.
	instanceCount = 4
	// A service that sets "instances" has elasticInstanceCount of them on up to elasticNodeCount nodes.
	elasticInstanceCount, elasticNodeCount = 4, 5
)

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
	// partitionMutex is held during each partition, and by a fault that excludes them.
	partitionMutex sync.Mutex
	// discovered holds the nodes that the DNS server at resolverAddress lists. Both are zero without --dns.
	discovered      *atomic.Pointer[[]callkernel.Instance]
	resolverAddress string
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

// isElastic reports whether the service sets "instances". One that is upgraded cannot change to that.
func (c *cluster) isElastic() bool { return c.topology == failoverTopology && c.oldRevision == "" }

func (c *cluster) countNodes() int {
	if c.isElastic() {
		return elasticNodeCount
	}
	return instanceCount
}

func (c *cluster) countCopies() int {
	if c.hasFiveReplicas {
		return 5
	}
	return 3
}

func (c *cluster) listInstanceNames() (names []string) {
	if c.isElastic() {
		for index := range elasticInstanceCount {
			names = append(names, fmt.Sprintf("%s.%d", serviceName, index))
		}
		return names
	}
	for _, instance := range c.instances {
		names = append(names, instance.Name)
	}
	return names
}

func (c *cluster) allocateInstances() ([]callkernel.Instance, error) {
	instances := make([]callkernel.Instance, c.countNodes())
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
	if c.isElastic() {
		return instances, nil
	}
	return callkernel.AssignShards(instances...), nil
}

func (c *cluster) deploy(ctx context.Context) error {
	// The proxies listen first, so that none of them gets a port that was allocated to an instance.
	listeners := make([]net.Listener, c.countNodes()*(c.countNodes()-1))
	for index := range listeners {
		var err error
		if listeners[index], err = listenOnLoopback(); err != nil {
			return err
		}
	}
	var err error
	if c.instances, err = c.allocateInstances(); err == nil && c.usesDNS {
		err = c.startDiscovery()
	}
	if err := errors.Join(err, c.writeDirectory(c.getPath("directory.json"), c.instances)); err != nil {
		return err
	}
	if err := errors.Join(c.issueCertificates(ctx), c.buildExecutables(ctx)); err != nil {
		return err
	}
	c.proxies = map[link]*proxy{}
	for _, self := range c.instances {
		for _, peer := range c.instances {
			if peer != self {
				forwarder := &proxy{listener: listeners[len(c.proxies)]}
				forwarder.target.Store(&peer.Address)
				c.proxies[link{self.Name, peer.Name}] = forwarder
				go forwarder.acceptConnections()
			}
		}
		if err := c.addNode(self).disk.Format(ctx); err != nil {
			return err
		}
	}
	if err := c.distributeDirectory(c.instances); err != nil {
		return err
	}
	if err := startNodes(c.nodes); err != nil {
		return err
	}
	if c.oldRevision != "" { // The command refuses b445def9 nodes until they have claimed their shards.
		return retryUntilSettled(ctx, c.initService)
	}
	return c.initService(ctx)
}

// initService runs "callkernel init", and gives each node a copy of the lock file. An earlier release ignores that until its upgrade.
func (c *cluster) initService(ctx context.Context) error {
	lock, err := c.runAsOperator(ctx, "init", serviceName, "--print")
	if err != nil {
		return err
	}
	const suffix = "." + serviceName + ".lock"
	return errors.Join(writeFile(c.getPath("directory.json"+suffix), lock),
		applyToNodes(c.nodes, func(n *node) error { return writeFile(n.DirectoryPath+suffix, lock) }))
}

// issueCertificates builds the callkernel command, and uses it on the directory file.
func (c *cluster) issueCertificates(ctx context.Context) error {
	for _, command := range [][]string{
		{"go", "build", "-o", c.getPath("callkernel"), modulePath + "/cmd/callkernel"},
		{c.getPath("callkernel"), "certs", "init", "--certs-dir", c.directory},
		{c.getPath("callkernel"), "certs", "instance", "--certs-dir", c.directory, "--directory", c.getPath("directory.json")},
		{c.getPath("callkernel"), "certs", "service", "--certs-dir", c.directory, serviceName},
		{c.getPath("callkernel"), "certs", "operator", "--certs-dir", c.directory, "auditor"},
	} {
		if _, err := subprocess.Run(ctx, command[0], command[1:]...); err != nil {
			return err
		}
	}
	return nil
}

func (c *cluster) addNode(self callkernel.Instance) *node {
	prefix, certificatePrefix := c.getPath(self.Name), c.getPath("instances", self.Name)
	if c.usesDNS {
		certificatePrefix = c.getPath("services", serviceName)
	}
	// The keys of some instances expire with their calls, and those of the others later. All are the default if c.retention is 0.
	keyRetentions := [instanceCount]time.Duration{c.retention / 4, c.retention, 5 * c.retention, 20 * c.retention}
	n := &node{
		manifest: manifest{
			Name: self.Name, Seed: c.seed, CallInterval: c.callInterval, IsOldRelease: c.oldRevision != "", ListenAddress: self.Address,
			Retention: c.retention, KeyRetention: keyRetentions[len(c.nodes)%instanceCount],
			Topology: c.topology, UsesNode: c.isElastic(), RunDirectory: c.directory, ResolverAddress: c.resolverAddress,
			InitsService: c.usesDNS && len(c.nodes) == 0,
			DatabasePath: filepath.Join(prefix, self.Name+".db"), DirectoryPath: prefix + ".json",
			TLS: callkernel.TLSConfig{CAFile: c.getPath("ca.crt"), CertFile: certificatePrefix + ".crt", KeyFile: certificatePrefix + ".key"},
		},
		disk: loopdisk.Disk{ImagePath: prefix + ".img", MountPath: prefix}, logPath: prefix + ".log", history: c.history, executables: &c.executables,
	}
	c.nodes = append(c.nodes, n)
	return n
}

// distributeDirectory gives each node a directory of instances, with the addresses of its own proxies. With --dns,
// it changes the answers of the DNS server instead.
func (c *cluster) distributeDirectory(instances []callkernel.Instance) error {
	if c.usesDNS {
		c.discovered.Store(new(slices.Clone(instances)))
		return applyToNodes(c.nodes, func(n *node) error {
			service := map[string]any{
				"name": serviceName, "instances": elasticInstanceCount, "keyed": true, "replicas": c.countCopies(),
				"dns":        fmt.Sprint("ledger.audit.test.:", netip.MustParseAddrPort(n.ListenAddress).Port()),
				"admin_port": netip.MustParseAddrPort(c.instances[0].AdminAddress).Port(),
			}
			return writeJSON(n.DirectoryPath, map[string]any{"services": []any{service}})
		})
	}
	return applyToNodes(c.nodes, func(n *node) error {
		proxied := slices.Clone(instances)
		for index, peer := range instances {
			if peer.Name != n.Name {
				proxied[index].Address = c.proxies[link{n.Name, peer.Name}].listener.Addr().String()
			}
		}
		return c.writeDirectory(n.DirectoryPath, proxied)
	})
}

func (c *cluster) writeDirectory(path string, instances []callkernel.Instance) error {
	content := map[string]any{"instances": instances}
	if c.topology == singleTopology {
		content["services"] = []map[string]any{{"name": serviceName, "replicas": 1}}
	} else if c.isElastic() {
		content["services"] = []map[string]any{{"name": serviceName, "instances": elasticInstanceCount, "keyed": true, "replicas": c.countCopies()}}
	}
	return writeJSON(path, content)
}

func readJSON(path string, value any) error {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(encoded, value)
}

func writeJSON(path string, value any) error {
	encoded, err := json.Marshal(value)
	return errors.Join(err, writeFile(path, encoded))
}

// writeFile replaces the file at path atomically.
func writeFile(path string, content []byte) error {
	temporaryPath := fmt.Sprint(path, ".", os.Getpid())
	return errors.Join(os.WriteFile(temporaryPath, content, 0o600), os.Rename(temporaryPath, path))
}

func (c *cluster) close() error {
	for _, forwarder := range c.proxies {
		forwarder.listener.Close()
	}
	return applyToNodes(c.nodes, func(n *node) error {
		n.stop(syscall.SIGKILL)
		return errors.Join(n.disk.DeleteRestartProof(), n.disk.Unmount())
	})
}
