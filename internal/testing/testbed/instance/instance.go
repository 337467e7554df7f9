// Package instance is one instance process of a scenario: a kernel, the workload's handlers, its share
// of the load, and the faults that are injected inside a process. It takes no commands. It follows the
// manifest by the clock, and prints a [Sample] at intervals.
package instance

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"runtime/pprof"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/testing/netfault"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/scenario"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// HandlerExitStatus is the exit status of a process that a handler ended as the workload planned.
const HandlerExitStatus = 3

const (
	startTimePollInterval = 50 * time.Millisecond
	replayAnswerTimeout   = 3 * time.Second
)

// errDrained ends an instance that has been removed from its service.
var errDrained = errors.New("the instance has drained")

type instance struct {
	scenario.Instance

	manifest *Manifest
	// seed differs between instances, and is the same for all processes of one.
	seed   uint64
	events []*scenario.Event

	runtime workload.Runtime
	network *netfault.Layer
	// networkEvents are the events that network applies now.
	networkEvents []*scenario.Event
	disk          disk
	clock         steppedClock
	crash         crashTrigger
	directory     *callkernel.Directory
	// allInstances includes those that are added later.
	allInstances []callkernel.Instance

	kernel   *callkernel.Kernel
	app      *workload.App
	progress progress
}

// Run runs the instance called name until ctx ends or its kernel stops, and writes samples to output.
// launchedAt is when the supervisor started the process.
func Run(ctx context.Context, historyDirectory, name string, launchedAt time.Time, output io.Writer) (err error) {
	manifest, err := ReadManifest(historyDirectory)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(manifest.Instances, func(entry scenario.Instance) bool { return entry.Name == name })
	if index < 0 {
		return fmt.Errorf("scenario %s has no instance %q", manifest.Name, name)
	}
	if manifest.ProfileCPU {
		if err := startCPUProfile(manifest.GetPath(name, fmt.Sprintf("cpu-%d.pprof", os.Getpid()))); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	observations, err := checker.OpenLog(manifest.GetObservationsPath(name))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, observations.Close()) }()

	scheduler := base.NewSystemScheduler()
	i := &instance{
		Instance: manifest.Instances[index],
		manifest: manifest,
		seed:     checker.HashWords(manifest.Seed, uint64(index)),
		events:   manifest.ListEvents(name),
		runtime:  workload.NewRuntime(scheduler, func() { os.Exit(HandlerExitStatus) }),
		clock:    steppedClock{Scheduler: scheduler},
		progress: progress{output: output, launchedAt: launchedAt},
	}
	err = i.runKernel(ctx, observations)
	return errors.Join(err, i.progress.writeLastSample(err, i.disk.hasFailedSync.Load()))
}

func startCPUProfile(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return pprof.StartCPUProfile(file)
}

func (i *instance) runKernel(ctx context.Context, recorder checker.Recorder) error {
	if err := i.openKernel(context.WithoutCancel(ctx), recorder); err != nil {
		return err
	}
	err := i.startApplication(ctx, recorder)
	if err == nil {
		err = i.followTimeline(ctx)
	}
	if ctx.Err() != nil || errors.Is(err, errDrained) {
		err = nil
	}
	// The kernel's own failure comes first, since its code is the one that the supervisor acts on.
	return errors.Join(i.kernel.Shutdown(context.WithoutCancel(ctx)), err)
}

func (i *instance) openKernel(ctx context.Context, recorder checker.Recorder) error {
	config, err := i.manifest.BuildConfig(i.Name)
	if err != nil {
		return err
	}
	i.directory, i.allInstances = config.Directory, config.Directory.ListInstances()
	recordRun := netfault.NewRunRecorder(i.Name, recorder, time.Now)
	i.network = netfault.New(netfault.Options{Seed: i.seed, AnswerTimeout: replayAnswerTimeout, OnSend: func(peer string, message wire.Message) {
		recordRun(peer, message)
		i.progress.observeSend(message)
	}})
	// A partition must already hold while Open asks the witnesses.
	if start, err := i.manifest.ReadStartTime(); err == nil {
		i.applyNetworkFaults(time.Since(start))
	}
	i.disk.installHooks(i.events)
	i.kernel, err = callkernel.Open(base.WithEnvironment(ctx, base.Environment{
		Scheduler:        &i.clock,
		WrapNetwork:      func(inner base.Network) base.Network { return i.network.Wrap(inner, &i.clock) },
		ReachCommitPoint: i.crash.reachPoint,
	}), config)
	return err
}

func (i *instance) startApplication(ctx context.Context, recorder checker.Recorder) error {
	if err := i.kernel.WaitActive(ctx); err != nil {
		return err
	}
	getOwner, err := workload.NewOwnerLookup(i.allInstances)
	if err != nil {
		return err
	}
	config := workload.Config{
		Instance: i.Name, Service: i.Service, Runtime: i.runtime, Recorder: recorder, GetOwner: getOwner,
		ConcurrencyLimit: i.manifest.GetService(i.Service).Concurrency,
	}
	for _, service := range i.manifest.Services {
		config.Services = append(config.Services, service.Name)
	}
	if i.app, err = workload.New(ctx, i.kernel, config); err != nil {
		return err
	}
	if err := i.kernel.Start(ctx); err != nil {
		return err
	}
	i.progress.startedAfter = time.Since(i.progress.launchedAt)
	i.app.Resume(ctx)
	return nil
}

// followTimeline returns when ctx ends, the kernel stops or the instance has drained.
func (i *instance) followTimeline(ctx context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return i.writeSamples(ctx) })
	tasks.Go(func() error {
		start, err := i.waitForStartTime(ctx)
		if err != nil {
			return err
		}
		tasks.Go(func() error { return i.injectFaults(ctx, start) })
		return i.generateLoad(ctx, start)
	})
	return tasks.Wait()
}

func (i *instance) waitForStartTime(ctx context.Context) (time.Time, error) {
	for {
		if start, err := i.manifest.ReadStartTime(); !errors.Is(err, fs.ErrNotExist) {
			return start, err
		}
		if err := process.SleepUntil(ctx, time.Now().Add(startTimePollInterval)); err != nil {
			return time.Time{}, err
		}
	}
}
