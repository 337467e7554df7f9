package main

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/gulmarfreight/callkernel"
)

const (
	// A disk stays full until a transaction has failed, or for maxFullDiskDuration, since files are reused.
	maxFullDiskDuration = 15 * time.Second
	// A handshake overload keeps silentConnectionCount connections open, and repeats handshakes on handshakeClientCount more.
	silentConnectionCount, handshakeClientCount = 500, 16
	handshakeInterval                           = 20 * time.Millisecond
	// A slow process runs for slowRunDuration of every slowPeriod.
	slowRunDuration, slowPeriod = 20 * time.Millisecond, 100 * time.Millisecond
)

// listResourceFaults returns the faults that exhaust a resource of a node.
func (c *cluster) listResourceFaults() []fault {
	return []fault{
		{fullDiskFaultName, elasticNodeCount, c.fillDisks}, buildFault("overload", 2, overloadProcess),
		buildFault("handshake_overload", 1, c.overloadHandshakes),
	}
}

func (c *cluster) fillDisks(ctx context.Context, targets []*node, duration time.Duration) error {
	// The audit's process exits if it cannot create its tables.
	if err := applyToNodes(targets, func(n *node) error { return c.waitForRemoteCall(ctx, n) }); err != nil {
		return err
	}
	return applyToNodes(targets, func(n *node) error { return c.fillDisk(ctx, n, duration) })
}

// fillDisk takes every block that the node frees, and overloads it so that its files have to grow.
func (c *cluster) fillDisk(ctx context.Context, n *node, duration time.Duration) error {
	file, err := os.Create(filepath.Join(n.disk.MountPath, "filler"))
	if err != nil {
		return err
	}
	fileBytes := fillFileSystem(file, 0)
	err = n.command.Process.Signal(overloadSignal)
	fullCtx, free := context.WithTimeout(ctx, maxFullDiskDuration)
	defer free()
	go func() {
		_ = c.history.waitForEvent(fullCtx, func(e event) bool { return e.Code == callkernel.CodeDiskFull }) // It may time out.
		sleep(fullCtx, 2*duration)
		free()
	}()
	for ; fullCtx.Err() == nil; sleep(fullCtx, 50*time.Millisecond) {
		fileBytes = fillFileSystem(file, fileBytes)
	}
	// Without the sync, a power loss would fill the disk again.
	return errors.Join(err, file.Truncate(0), file.Sync(), file.Close(), os.Remove(file.Name()))
}

// overloadProcess makes n submit a burst of calls while it gets a fifth of the CPU time.
func overloadProcess(ctx context.Context, n *node, duration time.Duration) error {
	process := n.command.Process
	err := process.Signal(overloadSignal)
	for end := time.Now().Add(2*time.Second + duration); err == nil && ctx.Err() == nil && time.Now().Before(end); sleep(ctx, slowRunDuration) {
		err = process.Signal(syscall.SIGSTOP)
		sleep(ctx, slowPeriod-slowRunDuration)
		err = errors.Join(err, process.Signal(syscall.SIGCONT))
	}
	return err
}

// overloadHandshakes closes the connections of n, and requires new ones while other clients occupy its listener.
func (c *cluster) overloadHandshakes(ctx context.Context, n *node, duration time.Duration) error {
	if err := c.waitForRemoteCall(ctx, n); err != nil {
		return err
	}
	loadCtx, stopLoad := context.WithTimeout(ctx, settleTimeout)
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stopLoad()
	var dialer net.Dialer
	for range silentConnectionCount {
		connection, err := dialer.DialContext(ctx, "tcp", n.ListenAddress)
		if err != nil {
			return err
		}
		defer connection.Close()
	}
	for range handshakeClientCount {
		clients.Go(func() {
			for ; loadCtx.Err() == nil; sleep(loadCtx, handshakeInterval) {
				// The node computes its half of the handshake, whose certificate this client then rejects.
				if connection, err := (&tls.Dialer{Config: &tls.Config{MinVersion: tls.VersionTLS13}}).DialContext(loadCtx, "tcp", n.ListenAddress); err == nil {
					connection.Close()
				}
			}
		})
	}
	for direction, forwarder := range c.proxies {
		if direction.source == n.Name || direction.target == n.Name {
			forwarder.generation.Add(1)
		}
	}
	sleep(ctx, duration)
	return c.recordWait(reconnectCondition, c.waitForRemoteCall(ctx, n))
}
