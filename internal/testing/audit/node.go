package main

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	_ "modernc.org/sqlite" // The stock driver, which reads the databases without the kernel.

	"github.com/gulmarfreight/callkernel/internal/testing/loopdisk"
)

const (
	exitTimeout = time.Minute
	// exitCodeReplicasNeeded is that of an instance whose Shutdown has returned ErrReplicasNeeded.
	exitCodeReplicasNeeded = 4
)

// node is the supervisor's handle on one instance.
type node struct {
	manifest
	disk        loopdisk.Disk
	logPath     string
	executables *executables
	history     *collector
	// command is nil while the instance is stopped.
	command *exec.Cmd
	// isDiskNeeded says that the latest process has exited with exitCodeReplicasNeeded.
	isDiskNeeded bool
}

func (n *node) start(mode instanceMode) error {
	n.Mode = mode
	n.Process++
	encoded, encodeErr := json.Marshal(n.manifest)
	log, openErr := os.OpenFile(n.logPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err := errors.Join(encodeErr, openErr); err != nil {
		return err
	}
	defer log.Close()
	executable := n.executables.current
	if n.IsOldRelease {
		executable = n.executables.old
	}
	command := exec.Command(executable, "--instance", string(encoded))
	command.Stdout, command.Stderr = n.history.pipe, log
	n.record(processStarted, "")
	if err := command.Start(); err != nil {
		return err
	}
	n.command = command
	return nil
}

// stop ends the process, and records an exit that signal does not explain.
func (n *node) stop(signal syscall.Signal) {
	command := n.command
	if command == nil {
		return
	}
	if signal == syscall.SIGTERM {
		n.history.record(event{Kind: shutdownSignaled, Instance: n.Name, Process: n.Process})
	}
	err := errors.Join(command.Process.Signal(signal), n.waitForExit())
	n.isDiskNeeded = command.ProcessState.ExitCode() == exitCodeReplicasNeeded
	if status, _ := command.ProcessState.Sys().(syscall.WaitStatus); err != nil && !n.isDiskNeeded && status.Signal() != signal {
		n.record(processFailed, err.Error())
	}
}

func (n *node) waitForExit() error {
	command := n.command
	n.command = nil
	exited := make(chan error, 1)
	go func() { exited <- command.Wait() }()
	select {
	case err := <-exited:
		return err
	case <-time.After(exitTimeout):
		// SIGQUIT writes the goroutine stacks to the log.
		return errors.Join(fmt.Errorf("%s did not exit within %v", n.Name, exitTimeout), command.Process.Signal(syscall.SIGQUIT), <-exited)
	}
}

func (n *node) record(kind eventKind, value string) {
	n.history.record(event{Kind: kind, Instance: n.Name, Value: value})
}

// replaceHost gives the stopped node an empty disk and an empty memory.
func (n *node) replaceHost(ctx context.Context) error {
	return errors.Join(n.disk.DeleteRestartProof(), n.disk.Erase(ctx))
}

func startNodes(nodes []*node) error {
	return applyToNodes(nodes, func(n *node) error { return n.start(loadMode) })
}

func applyToNodes(nodes []*node, apply func(*node) error) error {
	var group errgroup.Group
	for _, n := range nodes {
		group.Go(func() error { return apply(n) })
	}
	return group.Wait()
}

func readDatabase(ctx context.Context, path, condition string, args ...any) ([]event, error) {
	database, err := sql.Open("sqlite", "file:"+path+"?mode=ro&_pragma=busy_timeout(10000)")
	if err != nil {
		return nil, err
	}
	defer database.Close()
	rows, err := queryRows(ctx, database, condition, args...)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	var integrity string
	if err := database.QueryRowContext(ctx, "PRAGMA integrity_check").Scan(&integrity); err != nil || integrity != "ok" {
		return nil, errors.Join(fmt.Errorf("integrity_check of %s returned %q", path, integrity), err)
	}
	return rows, nil
}
