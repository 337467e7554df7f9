// Package process runs copies of the current executable as child processes, signals them and
// accounts for their CPU time and memory.
package process

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"syscall"
)

const (
	// childVariable marks the environment of a child, whose parentPipeDescriptor reaches end of file
	// when the parent exits.
	childVariable        = "CALLKERNEL_TESTBED_CHILD"
	parentPipeDescriptor = 3
)

// IsChild reports whether a [Group] started this process.
func IsChild() bool { return os.Getenv(childVariable) != "" }

// ExitWithParent makes a child exit when its parent does, even by SIGKILL. It does nothing in any
// other process.
func ExitWithParent() {
	if IsChild() {
		go func() {
			_, _ = os.NewFile(parentPipeDescriptor, "parent").Read(make([]byte, 1))
			removeOrphanedMemory()
			os.Exit(1)
		}()
	}
}

// KillSelf ends the calling process with SIGKILL. It does not return.
func KillSelf() {
	_ = syscall.Kill(os.Getpid(), syscall.SIGKILL) // A process may always signal itself.
	select {}
}

// Spec describes a child process.
type Spec struct {
	// Executable defaults to that of this process.
	Executable string
	// Args follow the executable's name.
	Args []string
	// Host, if set, names the emulated machine; see GetMemoryDirectory.
	Host string
	// Env is added to the parent's environment.
	Env []string
	// Stdin, Stdout and Stderr have the meaning of the fields of exec.Cmd.
	Stdin          io.Reader
	Stdout, Stderr io.Writer
}

// Group owns child processes. The zero value is ready for use, and is safe for concurrent use.
type Group struct {
	mutex   sync.Mutex
	running map[*Process]struct{}
	usage   Usage
	closed  bool
	// lockFile is nil until AcquireLock.
	lockFile *os.File
	// memoryRoot holds the memory directory of each host, or is empty.
	memoryRoot string
}

// Process is one execution of a [Spec]. To restart it, start the Spec again.
type Process struct {
	command *exec.Cmd
	done    chan struct{}
	err     error

	stopMutex   sync.Mutex
	stopReasons stopReason
}

// Start starts a child in its own process group, so that Ctrl-C reaches only the parent.
func (g *Group) Start(spec Spec) (*Process, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.closed {
		return nil, fmt.Errorf("start %v: the process group is closed", spec.Args)
	}
	memoryDirectory, err := g.createMemoryDirectoryLocked(spec.Host)
	if err != nil {
		return nil, err
	}
	childEnd, parentEnd, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer childEnd.Close()

	command := exec.Command(cmp.Or(spec.Executable, executable), spec.Args...)
	command.Env = append(append(os.Environ(), spec.Env...), childVariable+"=1", memoryVariable+"="+memoryDirectory)
	command.Stdin, command.Stdout, command.Stderr = spec.Stdin, spec.Stdout, spec.Stderr
	command.ExtraFiles = []*os.File{childEnd, g.lockFile}
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := command.Start(); err != nil {
		_ = parentEnd.Close()
		return nil, fmt.Errorf("start %v: %w", spec.Args, err)
	}
	child := &Process{command: command, done: make(chan struct{})}
	if g.running == nil {
		g.running = make(map[*Process]struct{})
	}
	g.running[child] = struct{}{}
	go func() {
		defer parentEnd.Close()
		g.reapProcess(child)
	}()
	return child, nil
}

func (g *Group) reapProcess(child *Process) {
	child.err = child.command.Wait()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	delete(g.running, child)
	g.usage.Add(child.GetUsage())
	close(child.done)
}

// GetUsage returns the total of the processes that have exited.
func (g *Group) GetUsage() Usage {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.usage
}

// Close kills every process, waits for each, releases the lock and the hosts' memory, and makes later calls of Start fail.
func (g *Group) Close() {
	var kills sync.WaitGroup
	g.mutex.Lock()
	g.closed = true
	for child := range g.running {
		kills.Go(child.Kill)
	}
	g.mutex.Unlock()
	kills.Wait()
	_ = g.ClearMemory("")  // It holds nothing that a later run could use.
	_ = g.lockFile.Close() // It may be nil or closed, and holds no data.
}

// Done returns a channel that is closed once the process has exited.
func (p *Process) Done() <-chan struct{} { return p.done }

// Wait waits for the exit, and returns an error unless the exit status was 0.
func (p *Process) Wait() error {
	<-p.done
	return p.err
}

// GetUsage returns the usage of a process that has exited.
func (p *Process) GetUsage() Usage {
	return convertUsage(p.command.ProcessState.SysUsage().(*syscall.Rusage))
}

// SendSignal sends signal, unless the process has exited.
func (p *Process) SendSignal(signal os.Signal) { _ = p.command.Process.Signal(signal) }

// Kill sends SIGKILL and waits for the exit.
func (p *Process) Kill() {
	p.SendSignal(syscall.SIGKILL)
	<-p.done
}

// Terminate sends SIGTERM and returns the result of Wait. It kills the process when ctx ends.
func (p *Process) Terminate(ctx context.Context) error {
	p.SendSignal(syscall.SIGTERM)
	p.Resume()
	defer context.AfterFunc(ctx, p.Kill)()
	return p.Wait()
}
