package supervisor

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/instance"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/scenario"
)

// InstanceCommand is the subcommand that must call instance.Run with its three arguments.
const InstanceCommand = "instance"

// SchemaVersionFlag is the flag of InstanceCommand for instance.Launch.SchemaVersion.
const SchemaVersionFlag = "schema-version"

// signalledStatus is the exit status that os/exec reports for a process that a signal ended.
const signalledStatus = -1

// signalReadyTimeout is the age from which a process handles SIGTERM, even if it still waits for its replicas.
const signalReadyTimeout = 5 * time.Second

// exitRule reports whether an exit is the expected one.
type exitRule func(status int, last *instance.Sample) bool

func exitsCleanly(status int, _ *instance.Sample) bool   { return status == 0 }
func exitsByHandler(status int, _ *instance.Sample) bool { return status == instance.HandlerExitStatus }

func exitsByFault(status int, last *instance.Sample) bool {
	hitCheckpoint := last.HasInjectedCheckpointFailure && last.StopCode == base.CodeStorageFailed
	return status == signalledStatus || last.StopCode == base.CodeSyncFailed || hitCheckpoint
}

func (m *member) getLogPath() string { return m.manifest.GetPath(m.name, instance.LogFile) }

// readLastPanic returns the start of the last panic in the node's log, which a test deletes with its directory.
func (m *member) readLastPanic() []byte {
	const maxPanicBytes = 3000
	content, _ := os.ReadFile(m.getLogPath()) // The exit is reported either way.
	start := max(bytes.LastIndex(content, []byte("panic: ")), bytes.LastIndex(content, []byte("fatal error: ")))
	if start < 0 {
		return nil
	}
	return append(content[start:min(len(content), start+maxPanicBytes)], '\n')
}

func (m *member) launchProcess() error {
	record := &ProcessRecord{Node: m.name, LaunchedAt: time.Now()}
	m.record = record
	m.runLocked(func() { m.ledger.Processes, m.isAbsent = append(m.ledger.Processes, record), false })
	spec := process.Spec{
		Args: []string{InstanceCommand, m.HistoryDirectory, m.name, record.LaunchedAt.Format(time.RFC3339Nano)},
		Host: m.name,
		// Each node gets its share of the cores, as it would in a container.
		Env:    []string{fmt.Sprint("GOMAXPROCS=", min(runtime.GOMAXPROCS(0), max(2, runtime.GOMAXPROCS(0)/len(m.members))))},
		Stdout: process.NewJSONLineWriter(func(sample instance.Sample) { m.recordSample(record, sample) }),
	}
	if m.isOld {
		spec.Executable = m.OldExecutable
	} else {
		spec.Args = append(spec.Args, fmt.Sprint("--", SchemaVersionFlag, "=", m.schemaVersion))
	}
	child, err := m.processes.StartWithLog(spec, m.getLogPath())
	if err != nil {
		return err
	}
	m.runLocked(func() { m.process = child })
	m.limitCPU(child)
	return nil
}

// limitCPU applies the slow_cpu faults to child, in the background.
func (m *member) limitCPU(child *process.Process) {
	for _, event := range m.events {
		if event.Kind != scenario.SlowCPU {
			continue
		}
		m.tasks.Go(func() error {
			if err := m.waitForOffset(m.tasksContext, event.Start); err != nil {
				return err
			}
			ctx, cancel := context.WithDeadline(m.tasksContext, m.StartAt.Add(event.End))
			defer cancel()
			return child.LimitCPU(ctx, event.Share)
		})
	}
}

func (m *member) recordSample(record *ProcessRecord, sample instance.Sample) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.sample, record.Sample = sample, sample
	for _, name := range sample.Instances {
		m.ledger.LastRunAt[name] = time.Now()
	}
	if sample.Footprint != nil {
		record.Footprints = append(record.Footprints, TimedFootprint{*sample.Footprint, time.Now()})
	}
}

func (m *member) killProcess() {
	if m.process != nil {
		m.process.Kill()
		m.recordExit(exitsByFault)
	}
}

func (m *member) terminateProcess(ctx context.Context, isExpected exitRule) {
	if m.process == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, processTimeout)
	defer cancel()
	// A process that was just launched may not handle SIGTERM yet.
	startContext, cancelStart := context.WithDeadline(ctx, m.record.LaunchedAt.Add(signalReadyTimeout))
	defer cancelStart()
	m.waitForStart(startContext)
	_ = m.process.Terminate(ctx) // recordExit checks the status.
	m.recordExit(isExpected)
}

// waitForStart reports whether the kernel started before the process exited or ctx ended.
func (m *member) waitForStart(ctx context.Context) (hasStarted bool) {
	for {
		m.runLocked(func() { hasStarted = m.sample.StartedAfter > 0 })
		if hasStarted {
			return true
		}
		select {
		case <-time.After(10 * time.Millisecond):
		case <-m.process.Done():
			return false
		case <-ctx.Done():
			return false
		}
	}
}

// waitForExit kills the process when ctx ends.
func (m *member) waitForExit(ctx context.Context, isExpected exitRule) {
	defer context.AfterFunc(ctx, m.process.Kill)()
	m.recordExit(isExpected)
}

// recordExit waits for the exit of the process and accounts for it.
func (m *member) recordExit(isExpected exitRule) {
	err, status := m.process.Wait(), 0
	if exitError, ok := errors.AsType[*exec.ExitError](err); ok {
		status = exitError.ExitCode()
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	hasFoundDamage := m.isDamaged && m.sample.StopCode == base.CodeCorrupt
	switch {
	case !isExpected(status, &m.sample) && status != instance.HandlerExitStatus && !hasFoundDamage:
		m.ledger.UnexpectedExits++
		m.unexpectedExitCount++
		fmt.Fprintf(m.Progress, "node %s exited unexpectedly with status %d and code %q; see %s\n%s",
			m.name, status, m.sample.StopCode, m.getLogPath(), m.readLastPanic())
	case status == signalledStatus:
		m.ledger.Kills++
	}
	m.record.Usage.CPU = m.process.GetUsage().CPU // The last sample of a killed process can be seconds old.
	m.record.ExitedAt = time.Now()
	m.process, m.sample = nil, instance.Sample{}
}
