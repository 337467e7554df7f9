package apitest_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
)

// processVariable holds a processSpec as JSON, and makes the test binary run as that instance.
const processVariable = "CALLKERNEL_TEST_PROCESS"

// processSpec describes an instance that runs in a child process.
type processSpec struct {
	Instance, Path string
	Instances      []callkernel.Instance
	// Program is a key of programs.
	Program string
	// CrashAt, if positive, makes the process kill itself at that occurrence of CrashPoint, counted
	// from the first execution of a handler.
	CrashAt    int32
	CrashPoint base.CommitPoint
	// WatchedCall, if set, is a call whose revisions and states the process prints.
	WatchedCall callkernel.CallID
}

// executionFlag is an interceptor that is set by the first execution of a handler.
type executionFlag struct{ atomic.Bool }

func (*executionFlag) InterceptCall(context.Context, string, func(key, value string)) {}

func (f *executionFlag) InterceptExecution(ctx context.Context, _ callkernel.CallInfo) (context.Context, func(error)) {
	f.Store(true)
	return ctx, func(error) {}
}

// runChildProcess returns only after an error, which includes the exit of the parent process.
func runChildProcess(encodedSpec string) error {
	var spec processSpec
	if err := json.Unmarshal([]byte(encodedSpec), &spec); err != nil {
		return err
	}
	directory, err := callkernel.NewDirectory(spec.Instances...)
	if err != nil {
		return err
	}
	var hasExecuted executionFlag
	var pointCount atomic.Int32
	ctx := base.WithEnvironment(context.Background(), base.Environment{ReachCommitPoint: func(point base.CommitPoint) {
		if point == spec.CrashPoint && hasExecuted.Load() && pointCount.Add(1) == spec.CrashAt {
			process.KillSelf()
		}
	}})
	k, err := callkernel.Open(ctx, callkernel.Config{
		Instance: spec.Instance, Path: spec.Path, Directory: directory, Insecure: true, Development: true, Interceptor: &hasExecuted,
	})
	if err != nil {
		return err
	}
	programs[spec.Program](k)
	if err := k.Start(ctx); err != nil {
		return err
	}
	if !spec.WatchedCall.IsZero() {
		for status, err := range k.WatchStatus(ctx, spec.WatchedCall) {
			if err != nil {
				return err
			}
			fmt.Println(status.Revision, status.State)
		}
	}
	_, err = os.Stdin.Read(make([]byte, 1))
	return err
}

// childProcess is a child process that runs the instance of a stopped node.
type childProcess struct {
	command *exec.Cmd
	exited  chan struct{}
}

func startProcess(t *testing.T, node *kerneltest.Node, spec processSpec, stdout io.Writer) *childProcess {
	t.Helper()
	spec.Instance, spec.Path, spec.Instances = node.Config.Instance, node.Config.Path, node.Config.Directory.ListInstances()
	encodedSpec, err := json.Marshal(spec)
	require.NoError(t, err)
	command := exec.Command(os.Args[0])
	command.Env = append(os.Environ(), processVariable+"="+string(encodedSpec))
	command.Stdout, command.Stderr = stdout, t.Output()
	_, err = command.StdinPipe()
	require.NoError(t, errors.Join(err, command.Start()))

	started := &childProcess{command: command, exited: make(chan struct{})}
	go func() {
		defer close(started.exited)
		assert.EqualError(t, command.Wait(), "signal: killed")
	}()
	t.Cleanup(started.kill)
	return started
}

func (p *childProcess) kill() {
	_ = p.command.Process.Kill() // It may have killed itself.
	<-p.exited
}

func (p *childProcess) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// superviseUntil runs a process, and restarts it without its crash point after each exit, until
// condition is true. It returns the number of exits.
func superviseUntil(t *testing.T, node *kerneltest.Node, spec processSpec, condition func() bool) (exitCount int) {
	t.Helper()
	current := startProcess(t, node, spec, nil)
	kerneltest.WaitUntil(t, "condition of program "+spec.Program, func() bool {
		if current.hasExited() {
			exitCount++
			current = startProcess(t, node, processSpec{Program: spec.Program}, nil)
		}
		return condition()
	})
	current.kill()
	return exitCount
}
