package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/historycheck/history"
	"github.com/gulmarfreight/callkernel/internal/testing/loopdisk"
	"github.com/gulmarfreight/callkernel/internal/testing/subprocess"
)

const (
	// East sets "instances" on eastNodeCount nodes. West has one instance per node, of which the last has no shards.
	eastInstanceCount, eastNodeCount, westNodeCount = 4, 3, 4
	// readyTimeout bounds the time for which a service may need to recover from a fault, without an operator.
	readyTimeout = 2 * time.Minute
)

var services = []string{history.East, history.West}

// cluster is the two services of one scenario.
type cluster struct {
	options
	directory string
	hosts     []*host
	network   *network
	recorder  recorder
	load      *load
	// locks has the current lock of each service. staleLock is the one that West had before its last instance was added.
	locks     map[string][]byte
	staleLock []byte
}

func (c *cluster) getPath(elements ...string) string {
	return filepath.Join(c.directory, filepath.Join(elements...))
}

func (c *cluster) listHosts(service string) []*host {
	return slices.DeleteFunc(slices.Clone(c.hosts), func(h *host) bool { return h.Service != service })
}

func listInstances(service string) (names []string) {
	if service == history.East {
		for index := range eastInstanceCount {
			names = append(names, fmt.Sprint(service, ".", index))
		}
		return names
	}
	for index := range westNodeCount {
		names = append(names, fmt.Sprint(service, "-", index+1))
	}
	return names
}

// getKeyOwner returns the instance that makes the call with an idempotency key.
func getKeyOwner(service, key string) string {
	ownerCount := eastInstanceCount
	if service == history.West {
		ownerCount = westNodeCount - 1
	}
	return listInstances(service)[callkernel.GetShard(key)*ownerCount/callkernel.ShardCount]
}

// createHosts prepares every host, and starts none.
func (c *cluster) createHosts(ctx context.Context, retention time.Duration) (err error) {
	for index := range eastNodeCount + westNodeCount {
		service, number := history.East, index+1
		if index >= eastNodeCount {
			service, number = history.West, number-eastNodeCount
		}
		name := fmt.Sprint(service, "-", number)
		h := &host{
			NodeSettings: history.NodeSettings{
				Name: name, Service: service, DirectoryPath: c.getPath(name + ".yaml"), DataDirectory: c.getPath(name, "data"),
				CertificateDirectory: c.getPath("certs"), SocketPath: "/run/" + name + ".socket", EventPath: c.getPath("events.jsonl"),
				RepairDirectory: "/run/repairs", Retention: retention,
			},
			address: fmt.Sprintf(subnetFormat, index+1), disk: loopdisk.Disk{ImagePath: c.getPath(name + ".img"), MountPath: c.getPath(name)},
			executable: filepath.Join(c.outputDirectory, currentExecutable), logPath: c.getPath(name + ".log"), recorder: &c.recorder,
		}
		h.client = newSocketClient(h.SocketPath)
		c.hosts = append(c.hosts, h)
	}
	operator := filepath.Join(c.outputDirectory, operatorExecutable)
	err = runCommands(ctx,
		[]string{"mount", "-t", "tmpfs", "tmpfs", "/run"},
		[]string{"mount", "-t", "tmpfs", "tmpfs", "/dev/shm"},
		[]string{"mkdir", c.hosts[0].RepairDirectory},
		[]string{operator, "certs", "init", "--certs-dir", c.getPath("certs")},
		[]string{operator, "certs", "service", "--certs-dir", c.getPath("certs"), history.East, history.West},
		[]string{operator, "certs", "operator", "--certs-dir", c.getPath("certs"), "tester"})
	if err != nil {
		return err
	}
	if c.network, err = createNetwork(ctx, c.hosts); err != nil {
		return err
	}
	return applyToHosts(c.hosts, func(h *host) error { return h.disk.Format(ctx) })
}

// startHosts gives the operator and each of hosts a directory that lists them, and starts them.
func (c *cluster) startHosts(hosts []*host) error {
	shards := map[string]string{"west-1": ", shards: 0-341", "west-2": ", shards: 342-682", "west-3": ", shards: 683-1023"}
	content := fmt.Appendf(nil, "services:\n  - {name: %s, instances: %d, keyed: true}\ninstances:\n", history.East, eastInstanceCount)
	for _, h := range hosts {
		content = fmt.Appendf(content, "  - {name: %s, service: %s, address: \"%s:7000\", admin_address: \"%[3]s:7100\"%s}\n",
			h.Name, h.Service, h.address, shards[h.Name])
	}
	return errors.Join(os.WriteFile(c.getPath("directory.yaml"), content, 0o600), applyToHosts(hosts, func(h *host) error {
		return errors.Join(os.WriteFile(h.DirectoryPath, content, 0o600), h.start())
	}))
}

// createServices runs "init" twice, so that the first lock of West is an outdated one of the same id.
func (c *cluster) createServices(ctx context.Context) error {
	first := c.hosts[:len(c.hosts)-1]
	if err := c.startHosts(first); err != nil {
		return err
	}
	if err := c.initServices(ctx); err != nil {
		return err
	}
	c.staleLock = c.locks[history.West]
	if err := errors.Join(c.waitUntilReady(ctx, first), applyToHosts(first, (*host).kill), c.startHosts(c.hosts)); err != nil {
		return err
	}
	return c.initServices(ctx)
}

// initServices runs "callkernel init", and distributes the locks.
func (c *cluster) initServices(ctx context.Context) (err error) {
	if _, err := c.runOperatorCommand(ctx, "init", "--all"); err != nil {
		return err
	}
	c.locks = map[string][]byte{}
	for _, service := range services {
		if c.locks[service], err = os.ReadFile(c.getPath("directory.yaml." + service + ".lock")); err != nil {
			return err
		}
		if err := c.writeLocks(c.hosts, service, c.locks[service]); err != nil {
			return err
		}
	}
	return nil
}

func (c *cluster) writeLocks(hosts []*host, service string, content []byte) error {
	return applyToHosts(hosts, func(h *host) error { return h.writeLock(service, content) })
}

func (c *cluster) runOperatorCommand(ctx context.Context, arguments ...string) ([]byte, error) {
	return subprocess.Run(ctx, filepath.Join(c.outputDirectory, operatorExecutable), append(arguments,
		"--directory", c.getPath("directory.yaml"), "--ca", c.getPath("certs", "ca.crt"), "--cert", c.getPath("certs", "operators", "tester.crt"))...)
}

// waitUntilReady waits until CheckReady succeeds on all of hosts, which is when the documents allow the next node to stop.
func (c *cluster) waitUntilReady(ctx context.Context, hosts []*host) error {
	start := time.Now()
	for {
		var reasons []string
		for _, h := range hosts {
			if response := h.sendRequest(ctx, history.Request{Kind: history.CheckReady, Timeout: time.Second}); response.ErrorCode != "" {
				reasons = append(reasons, h.Name+": "+response.ErrorText)
			}
		}
		if len(reasons) == 0 {
			log.Printf("ready after %v", time.Since(start).Round(time.Millisecond))
			return nil
		}
		if time.Since(start) > readyTimeout {
			status, _ := c.runOperatorCommand(ctx, "status") // It fails whenever it reports a problem.
			return fmt.Errorf("not ready after %v without a fault: %s\n%s", readyTimeout, strings.Join(reasons, "; "), status)
		}
		if err := sleep(ctx, 100*time.Millisecond); err != nil {
			return err
		}
	}
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(duration):
		return nil
	}
}
