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
	_, release, err := layout.WriteLocal(instances)
	require.NoError(b, err)
	b.Cleanup(release)
	return layout
}

func openInstance(ctx context.Context, layout deployment.Layout, instances *callkernel.Directory, name string) (*instance, error) {
	config := layout.BuildConfig(name, instances)
	config.Logger = slog.New(slog.DiscardHandler)
	k, err := callkernel.Open(ctx, config)
	if err != nil {
		return nil, err
	}
	opened := &instance{Kernel: k}
	return opened, errors.Join(opened.setUp(ctx), k.Start(ctx))
}

// startInstance runs an instance in the benchmark's process.
func startInstance(b *testing.B, layout deployment.Layout, name string) *instance {
	instances, err := callkernel.LoadDirectory(layout.DirectoryFile())
	require.NoError(b, err)
	started, err := openInstance(b.Context(), layout, instances, name)
	require.NoError(b, err)
	b.Cleanup(func() { started.stop(b) })
	return started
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
	instances, err := callkernel.LoadDirectory(layout.DirectoryFile())
	if err != nil {
		return err
	}
	// The callers start one after another, so none of them can wait for its replicas.
	if err := instances.ReplaceWithServices([]callkernel.Service{{Name: "caller", Replicas: 1}}, instances.ListInstances()...); err != nil {
		return err
	}
	var connected sync.WaitGroup
	failures := make(chan error)
	for index, name := range names {
		caller, err := openInstance(ctx, layout, instances, name)
		if err != nil {
			return err
		}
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
