package paths

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"log/slog"
	"math/rand/v2"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/deployment"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
)

const calleeName = "callee-0"

func formatCallerName(index int) string { return fmt.Sprint("caller-", index) }

func TestMain(m *testing.M) {
	if process.IsChild() {
		process.ExitWithParent()
		log.Fatal(runCallers(context.Background(), deployment.Layout(os.Args[1]), os.Args[2] == "busy", os.Args[3:]))
	}
	m.Run()
}

// deploy writes the directory and certificates of one callee and callerCount callers.
func deploy(b *testing.B, callerCount int) deployment.Layout {
	layout := deployment.Layout(b.TempDir())
	instances := []directory.Instance{{Name: calleeName, Service: "callee", Shards: "0-1023"}}
	for index := range callerCount {
		instances = append(instances, directory.Instance{Name: formatCallerName(index), Service: "caller"})
	}
	instances, release, err := layout.WriteLocal(instances)
	require.NoError(b, err)
	b.Cleanup(release)
	require.NoError(b, layout.WriteDirectory(instances, []directory.Service{{Name: "callee", Replicas: 1}, {Name: "caller", Replicas: 1}}))
	return layout
}

// openInstances starts instances of one service. A new service waits until its other instances have opened too.
func openInstances(ctx context.Context, layout deployment.Layout, names ...string) (opened []*instance, _ error) {
	instances, err := callkernel.LoadDirectory(layout.DirectoryFile())
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		config := layout.BuildConfig(name, instances)
		config.Logger = slog.New(slog.DiscardHandler)
		k, err := callkernel.Open(ctx, config)
		if err != nil {
			return nil, err
		}
		opened = append(opened, &instance{Kernel: k})
	}
	if instances.GetLock(opened[0].Instance().Service) == nil {
		if err := deployment.InitService(ctx, opened[0].Kernel, instances); err != nil {
			return nil, err
		}
	}
	for _, started := range opened {
		if err := errors.Join(started.setUp(ctx), started.Start(ctx)); err != nil {
			return nil, err
		}
	}
	return opened, nil
}

// startInstance runs an instance in the benchmark's process.
func startInstance(b *testing.B, layout deployment.Layout, name string) *instance {
	started, err := openInstances(b.Context(), layout, name)
	require.NoError(b, err)
	b.Cleanup(func() { started[0].stop(b) })
	return started[0]
}

func (i *instance) stop(b *testing.B) {
	if i.Kernel != nil {
		require.NoError(b, i.Shutdown(context.Background()))
		i.Kernel = nil
	}
}

// startRemoteCallers runs the callers in other processes, so that the benchmark's CPU time and
// memory are the callee's alone. It returns once each has completed a call. Busy ones go on calling.
func startRemoteCallers(b *testing.B, layout deployment.Layout, callerCount int, activity string) {
	const callersPerProcess = 100
	var group process.Group
	b.Cleanup(group.Close)
	var outputs []io.Reader
	for first := 0; first < callerCount; first += callersPerProcess {
		args := []string{string(layout), activity}
		for index := first; index < min(first+callersPerProcess, callerCount); index++ {
			args = append(args, formatCallerName(index))
		}
		reader, writer := io.Pipe()
		child, err := group.Start(process.Spec{Args: args, Stdout: writer, Stderr: os.Stderr})
		require.NoError(b, err)
		go func() { writer.CloseWithError(child.Wait()) }()
		outputs = append(outputs, reader)
	}
	for _, output := range outputs {
		_, err := bufio.NewReader(output).ReadString('\n')
		require.NoError(b, err)
	}
}

// busyCallInterval gives 1,000 busy callers a total of about 2,000 calls a second.
const busyCallInterval = 500 * time.Millisecond

func runCallers(ctx context.Context, layout deployment.Layout, isBusy bool, names []string) error {
	callers, err := openInstances(ctx, layout, names...)
	if err != nil {
		return err
	}
	var connected sync.WaitGroup
	failures := make(chan error)
	for index, caller := range callers {
		connected.Add(1)
		go func() {
			err := callAndCheck(ctx, caller, short, index)
			for connected.Done(); isBusy && err == nil; err = callAndCheck(ctx, caller, short, index) {
				time.Sleep(rand.N(2 * busyCallInterval))
			}
			if err != nil {
				failures <- err
			}
		}()
	}
	connected.Wait()
	fmt.Println("connected")
	return <-failures
}

func readResidentMiB(b *testing.B) float64 {
	text, err := os.ReadFile("/proc/self/statm")
	require.NoError(b, err)
	var totalPages, residentPages int
	_, err = fmt.Sscan(string(text), &totalPages, &residentPages)
	require.NoError(b, err)
	return float64(residentPages*os.Getpagesize()) / (1 << 20)
}
