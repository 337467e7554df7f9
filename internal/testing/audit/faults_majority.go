package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/loopdisk"
)

const (
	cloneDuration       = 3 * time.Second
	absentDisksDuration = 3 * time.Second
)

// cloneNode starts a second process of n on a copy of its disk, while n is paused. Both then run and dial their peers,
// which reach the clone when they dial n. The clone's disk is discarded at the end.
func (c *cluster) cloneNode(ctx context.Context, n *node, duration time.Duration) (err error) {
	listener, err := listenOnLoopback()
	if err != nil {
		return err
	}
	if err := errors.Join(listener.Close(), c.waitForCopies(ctx)); err != nil {
		return err
	}
	clone, prefix := *n, c.getPath("clone")
	clone.command, clone.disk, clone.logPath = nil, loopdisk.Disk{ImagePath: prefix + ".img", MountPath: prefix}, prefix+".log"
	clone.ListenAddress, clone.IsClone, clone.RunDirectory = listener.Addr().String(), true, prefix
	clone.DatabasePath = filepath.Join(prefix, filepath.Base(n.DatabasePath))
	n.Process++ // The clone takes this number.
	defer func() {
		clone.stop(syscall.SIGKILL)
		n.record(replicaLost, "")
		c.redirectProxies(n.Name, n.ListenAddress)
		err = errors.Join(err, n.command.Process.Signal(syscall.SIGCONT), clone.disk.DeleteRestartProof(), clone.disk.Unmount(), c.waitForCopies(ctx))
	}()
	err = errors.Join(n.command.Process.Signal(syscall.SIGSTOP), n.disk.CopyImage(ctx, clone.disk.ImagePath), os.MkdirAll(prefix, 0o700))
	if err := errors.Join(err, clone.disk.Mount()); err != nil {
		return err
	}
	c.redirectProxies(n.Name, clone.ListenAddress)
	err = clone.start(loadMode)
	sleep(ctx, 2*duration)
	err = errors.Join(err, n.command.Process.Signal(syscall.SIGCONT))
	sleep(ctx, cloneDuration)
	return err
}

func (c *cluster) redirectProxies(name, address string) {
	for direction, forwarder := range c.proxies {
		if direction.target == name {
			forwarder.target.Store(&address)
		}
	}
}

// waitForLeader returns the name of the next node that commits.
func (c *cluster) waitForLeader(ctx context.Context) (leader string, err error) {
	err = c.history.waitForEvent(ctx, func(e event) bool {
		leader = e.getNode()
		return e.Kind == registerAccessed && e.Access.Mode == swapAccess && !e.Access.HasFailed
	})
	return leader, err
}

// pauseOtherNodes pauses every node but one that has just committed, whose next commits then get no majority.
func (c *cluster) pauseOtherNodes(ctx context.Context, targets []*node, duration time.Duration) error {
	leader, err := c.waitForLeader(ctx)
	others := slices.DeleteFunc(slices.Clone(targets), func(n *node) bool { return n.Name == leader })
	if err := errors.Join(err, signalNodes(others, syscall.SIGSTOP)); err != nil {
		return err
	}
	sleep(ctx, time.Second+2*duration)
	return signalNodes(others, syscall.SIGCONT)
}

func signalNodes(nodes []*node, signal syscall.Signal) error {
	return applyToNodes(nodes, func(n *node) error { return n.command.Process.Signal(signal) })
}

// detachDisks runs up to three nodes on empty disks for a while, as when their volumes fail to attach. An instance that
// has lost its majority in that way must wait, and must not start anew.
func (c *cluster) detachDisks(ctx context.Context, targets []*node, duration time.Duration) error {
	for _, n := range c.nodes {
		if len(targets) == 1 && n != targets[0] {
			targets = append(targets, n)
		}
	}
	if err := c.waitForCopies(ctx); err != nil {
		return err
	}
	err := applyToNodes(targets, func(n *node) error {
		n.stop(syscall.SIGKILL)
		return errors.Join(n.disk.Unmount(), os.Rename(n.disk.ImagePath, n.disk.ImagePath+".detached"), n.disk.Format(ctx))
	})
	if err := errors.Join(err, startNodes(targets)); err != nil {
		return err
	}
	sleep(ctx, absentDisksDuration+duration)
	err = applyToNodes(targets, func(n *node) error {
		n.stop(syscall.SIGKILL)
		n.record(replicaLost, "")
		return n.disk.ReplaceImage(n.disk.ImagePath + ".detached")
	})
	if err := errors.Join(err, startNodes(targets)); err != nil {
		return err
	}
	return c.waitForCopies(ctx)
}
