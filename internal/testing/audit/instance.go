package main

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"os/signal"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/admin"
)

type instanceMode string

const (
	loadMode  instanceMode = "load"  // makes calls and serves them
	serveMode instanceMode = "serve" // only serves
	drainMode instanceMode = "drain" // makes calls for preDrainDuration, and then drains
	sweepMode instanceMode = "sweep" // looks up every call in its database; a single copy then exits
)

const (
	preDrainDuration = 500 * time.Millisecond

	// The files of an instance or node in manifest.RunDirectory: the cancelIssued events that a sweep probes, the rows
	// that it found, and the latest statistics of a node.
	cancelsSuffix, rowsSuffix, statsSuffix = ".cancels.json", ".rows.json", ".stats.json"
)

// manifest configures one process of an instance.
type manifest struct {
	Name          string
	Process       int
	Mode          instanceMode
	Seed          uint64
	CallInterval  time.Duration
	Retention     time.Duration
	KeyRetention  time.Duration
	IsOldRelease  bool
	DatabasePath  string
	DirectoryPath string
	RunDirectory  string
	Topology      topology
	// UsesNode selects OpenNode instead of Open.
	UsesNode      bool
	SchemaVersion int
	// ResolverAddress is set for a node that is found through DNS.
	ResolverAddress string
	// InitsService makes each process of the node call Node.InitService, which may create the instances only once.
	InitsService bool
	// IsClone marks a second process of a node, whose admin address is taken.
	IsClone       bool
	ListenAddress string
	TLS           callkernel.TLSConfig
}

// application is the service that embeds the kernel.
type application struct {
	manifest
	kernel *callkernel.Kernel
	// nodeName is set for a kernel from OpenNode. Name is then its instance, and Process numbers the takeovers of that.
	nodeName string
	// workingCount is the number of attempts of limitedCall that are in doLimitedWork.
	workingCount atomic.Int32
}

func runInstance(ctx context.Context, encodedManifest string) error {
	var a application
	if err := json.Unmarshal([]byte(encodedManifest), &a.manifest); err != nil {
		return err
	}
	directory, err := callkernel.LoadDirectory(a.DirectoryPath)
	if err != nil {
		return err
	}
	go reloadDirectory(directory)
	go countOverloadSignals()
	go watchKillAfterWaitSignal()
	go a.recordClockSteps()
	if a.UsesNode {
		err = a.runNode(ctx, directory)
	} else {
		err = a.runKernel(ctx, directory)
	}
	if errors.Is(err, callkernel.ErrReplicasNeeded) {
		return err
	}
	if err == nil || errors.Is(err, context.Canceled) {
		return nil
	}
	a.record(event{Kind: instanceStopped, Code: callkernel.GetCode(err), Value: err.Error()})
	return err
}

func (a *application) runKernel(ctx context.Context, directory *callkernel.Directory) (err error) {
	a.kernel, err = callkernel.Open(ctx, callkernel.Config{
		Instance: a.Name, Path: a.DatabasePath, Directory: directory, ListenAddress: a.ListenAddress, TLS: &a.TLS,
		Retention: a.Retention, IdempotencyKeyRetention: a.KeyRetention,
	})
	if err != nil {
		return err
	}
	a.record(event{Kind: nodeOpened})
	go a.reportKernelStats(context.WithoutCancel(ctx))
	if err = a.serve(ctx); ctx.Err() != nil && callkernel.GetCode(err) == callkernel.CodeCommitUnknown {
		err = nil // The signal to stop ended a commit that had no majority.
	}
	return errors.Join(err, a.kernel.Shutdown(context.WithoutCancel(ctx)))
}

func (m *manifest) getFilePath(suffix string) string {
	return filepath.Join(m.RunDirectory, m.Name+suffix)
}

func createTables(ctx context.Context, tx *callkernel.Tx) error {
	_, err := tx.ExecContext(ctx, schema+";"+keyBatchSchema+";"+registerSchema+";"+earlyCallSchema)
	return err
}

// overloadSignal is ignored by default, so it cannot end a process that has yet to register for it.
const overloadSignal = unix.SIGWINCH

func countOverloadSignals() {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, overloadSignal)
	for range signals {
		overloadSignalCount.Add(1)
	}
}

func reloadDirectory(directory *callkernel.Directory) {
	for range time.Tick(200 * time.Millisecond) {
		if err := directory.Reload(); err != nil {
			panic(err) // The supervisor writes only valid files.
		}
	}
}

func (a *application) serve(ctx context.Context) error {
	a.registerHandlers()
	if _, err := admin.Start(a.kernel, admin.Options{}); err != nil {
		return err
	}
	err := a.kernel.Update(ctx, createTables)
	// Start follows a refused Update too, so that an old database gets the opportunity to run something.
	if err := errors.Join(err, a.kernel.Start(ctx), a.kernel.WaitActive(ctx)); err != nil {
		return err
	}
	a.record(event{Kind: instanceActive})
	if a.Mode == sweepMode && a.Topology == singleTopology {
		return a.sweepCalls(ctx)
	}
	if err := a.startWorkload(ctx); err != nil {
		return err
	}
	select {
	case <-ctx.Done():
		return nil
	case <-a.kernel.Done():
		return a.kernel.Err()
	}
}

func (a *application) startWorkload(ctx context.Context) error {
	if a.Mode == sweepMode {
		return a.sweepReplicatedInstance(ctx)
	}
	if a.Topology.isReplicated() {
		a.readInheritedEarlyCall(ctx)
	}
	if a.Mode != drainMode {
		if err := a.kernel.CancelDrain(ctx); err != nil {
			return err
		}
	}
	// The clients outlive ctx, so that Shutdown happens under load.
	clientCtx := context.WithoutCancel(ctx)
	if err := a.resumeObservation(clientCtx); err != nil || a.Mode == serveMode {
		return err
	}
	stopClients := a.startClients(clientCtx)
	if a.Mode == loadMode {
		return nil
	}
	if !a.IsOldRelease {
		a.attemptShardMove(ctx)
	}
	sleep(ctx, preDrainDuration)
	stopClients()
	err := a.kernel.ForceDrain(ctx) // Only this drain accepts an instance with shards.
	if err == nil {
		a.record(event{Kind: drainFinished})
	}
	return err
}

// readMachineClock returns the time without the offset of --clock-steps.
func readMachineClock() time.Time {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_REALTIME, &now) // It fails only for an unknown clock.
	return time.Unix(now.Unix())
}

func (a *application) recordClockSteps() {
	var previous time.Duration
	for range time.Tick(50 * time.Millisecond) {
		before, now := readMachineClock(), time.Now()
		isAccurate := readMachineClock().Sub(before) < time.Second/4 // The process can be paused in between.
		if offset := now.Sub(before).Round(time.Second); isAccurate && offset != previous {
			a.record(event{Kind: clockStepped, Value: (offset - previous).String()})
			previous = offset
		}
	}
}

func (a *application) stampEvent(observed event) event {
	observed.Time, observed.Instance, observed.Process, observed.IsOldRelease = readMachineClock(), a.Name, a.Process, a.IsOldRelease
	observed.Node = a.nodeName
	return observed
}

func (a *application) record(observed event) { writeEvent(os.Stdout, a.stampEvent(observed)) }

func (a *application) insertRow(ctx context.Context, tx *callkernel.Tx, row event) error {
	encoded, err := json.Marshal(a.stampEvent(row))
	if err == nil {
		_, err = tx.ExecContext(ctx, "INSERT INTO audit_rows VALUES (?, ?, ?)", row.Kind, row.Token, string(encoded))
	}
	return err
}
