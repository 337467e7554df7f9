package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gulmarfreight/callkernel/internal/testing/historycheck/history"
	"github.com/gulmarfreight/callkernel/internal/testing/loopdisk"
)

const exitTimeout = time.Minute

// host is a network namespace with a disk, a copy of the directory and the locks, and one node.
// Clients use only its name, its service and its client. One fault at a time uses the rest.
type host struct {
	history.NodeSettings
	address    string
	disk       loopdisk.Disk
	executable string
	logPath    string
	client     *http.Client
	recorder   *recorder
	// process is nil while the node is stopped. exited is closed when it has ended.
	process *os.Process
	exited  chan struct{}
}

func (h *host) start() error {
	settings, encodeErr := json.Marshal(h.NodeSettings)
	log, openErr := os.OpenFile(h.logPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err := errors.Join(encodeErr, openErr); err != nil {
		return err
	}
	defer log.Close()
	fmt.Fprintln(log, "start of", filepath.Base(h.executable), "at", history.Now())
	command := exec.Command("nsenter", "--net=/run/netns/"+h.Name, h.executable, string(settings))
	command.Stderr = log
	if err := command.Start(); err != nil {
		return err
	}
	exited := make(chan struct{})
	h.process, h.exited = command.Process, exited
	go func() {
		defer close(exited)
		err := command.Wait()
		if status, _ := command.ProcessState.Sys().(syscall.WaitStatus); err != nil && status.Signal() != syscall.SIGKILL {
			description := fmt.Sprintf("%s at %d: %v", h.Name, history.Now(), err)
			h.recorder.update(func(record *history.Record) { record.UnexpectedExits = append(record.UnexpectedExits, description) })
		}
	}()
	return nil
}

func (h *host) sendSignal(signal syscall.Signal) error {
	if h.process == nil {
		return nil
	}
	if err := h.process.Signal(signal); !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return nil
}

func (h *host) stop(signal syscall.Signal) error {
	if err := h.sendSignal(signal); err != nil || h.process == nil {
		return err
	}
	select {
	case <-h.exited:
		h.process = nil
		return nil
	case <-time.After(exitTimeout):
		// SIGQUIT writes the goroutine stacks to the log.
		return errors.Join(fmt.Errorf("%s has not exited %v after %v", h.Name, exitTimeout, signal), h.sendSignal(syscall.SIGQUIT))
	}
}

func (h *host) kill() error   { return h.stop(syscall.SIGKILL) }
func (h *host) pause() error  { return h.sendSignal(syscall.SIGSTOP) }
func (h *host) resume() error { return h.sendSignal(syscall.SIGCONT) }

// loseMemory kills the node, and drops what it has not synced and its restart proof.
func (h *host) loseMemory(ctx context.Context) error {
	if err := h.kill(); err != nil {
		return err
	}
	_, err := h.disk.DropCache(ctx)
	return errors.Join(err, h.disk.DeleteRestartProof())
}

// loseDisk kills the node, and replaces its host by an empty one.
func (h *host) loseDisk(ctx context.Context) error {
	if err := h.kill(); err != nil {
		return err
	}
	return errors.Join(h.disk.Erase(ctx), h.disk.DeleteRestartProof())
}

// writeLock replaces the host's lock file of service atomically, or deletes it if content is nil.
func (h *host) writeLock(service string, content []byte) error {
	path := h.DirectoryPath + "." + service + ".lock"
	if content == nil {
		return os.RemoveAll(path)
	}
	return errors.Join(os.WriteFile(path+".new", content, 0o600), os.Rename(path+".new", path))
}

func applyToHosts(hosts []*host, apply func(*host) error) error {
	var group errgroup.Group
	for _, h := range hosts {
		group.Go(func() error { return apply(h) })
	}
	return group.Wait()
}
