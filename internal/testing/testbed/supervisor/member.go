package supervisor

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/testbed/instance"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/scenario"
)

const (
	// commitTimeout is how long a fault that needs a commit waits for one, before a kill replaces it.
	commitTimeout = 2 * time.Second
	// maxUnexpectedExits of one node end the run, which would otherwise restart it for ever.
	maxUnexpectedExits = 3
)

// member supervises the successive processes of one node.
type member struct {
	*supervisor

	name    string
	service scenario.Service
	events  []*scenario.Event
	// isOld holds until the node's upgrade, and isDamaged from its first bit flip on.
	isOld, isDamaged    bool
	record              *ProcessRecord
	unexpectedExitCount int

	// supervisor.mutex guards the remaining fields.

	// process is nil while the node is down. Only followTimeline changes it, so that reads it without the mutex.
	process *process.Process
	// schemaVersion is that of the node's build. It changes like process.
	schemaVersion int
	// sample is the latest of the running process, or zero.
	sample instance.Sample
	// isAbsent holds before the node is added and after it has left.
	isAbsent                              bool
	hasTimelineEnded, haveSideFaultsEnded bool
}

func (s *supervisor) newMember(node scenario.Node) *member {
	m := &member{supervisor: s, name: node.Name, service: s.Plan.GetService(node.Service), events: s.Plan.ListEvents(node.Name)}
	m.isOld = slices.ContainsFunc(m.events, func(event *scenario.Event) bool { return event.Kind == scenario.Upgrade && !m.hasMissed(event) })
	for _, event := range m.events {
		if event.Kind == scenario.RollingRestart && m.StartAt.Add(event.Start).Before(m.resumedAt) {
			m.applyBuild(event)
		}
	}
	return m
}

// hasMissed reports whether event was over when this supervisor took over.
func (m *member) hasMissed(event *scenario.Event) bool {
	return !event.IsPermanent() && m.StartAt.Add(event.End).Before(m.resumedAt)
}

// followTimeline runs until ctx ends, or until the node cannot be run.
func (m *member) followTimeline(ctx context.Context) error {
	if slices.ContainsFunc(m.events, m.preventsLaunch) {
		m.runLocked(func() { m.isAbsent = true })
	} else if err := m.launchProcess(); err != nil {
		return err
	}
	if err := m.superviseUntilClosed(ctx, m.startFixed); err != nil {
		return err
	}
	for _, event := range m.events {
		if !event.Kind.StopsProcess() || m.hasMissed(event) {
			continue
		}
		if err := m.injectFault(ctx, event); err != nil {
			return m.wrapFaultError(event, err)
		}
	}
	m.runLocked(func() { m.hasTimelineEnded = true })
	return m.superviseUntilClosed(ctx, nil)
}

// runSideFaults runs the node's clones and backups in turn, while followTimeline keeps the node running.
func (m *member) runSideFaults(ctx context.Context) (err error) {
	for index, event := range m.events {
		switch event.Kind {
		case scenario.Clone:
			err = m.runClone(ctx, event, m.manifest.Layout.InstanceFile(m.name, fmt.Sprintf("clone-%d", index)))
		case scenario.Backup:
			err = m.backUpNode(ctx, event)
		}
		if err != nil {
			return m.wrapFaultError(event, err)
		}
	}
	m.runLocked(func() { m.haveSideFaultsEnded = true })
	return nil
}

func (m *member) wrapFaultError(event *scenario.Event, err error) error {
	return fmt.Errorf("%s of %s at %s: %w", event.Kind, m.name, event.Start, err)
}

// preventsLaunch reports whether event keeps the node down at the start of this supervisor.
func (m *member) preventsLaunch(event *scenario.Event) bool {
	if m.resumedAt.IsZero() {
		return event.Kind.DelaysStart()
	}
	offset := max(m.resumedAt.Sub(m.StartAt), 0)
	// A draining instance starts again, since it may have work left.
	hasLeft := event.IsPermanent() && event.Kind != scenario.Drain && event.Start <= offset
	return hasLeft || event.Kind.StopsProcess() && event.Kind != scenario.Pause && event.IsActive(offset)
}

func (m *member) injectFault(ctx context.Context, event *scenario.Event) error {
	switch {
	case event.WaitsForReadiness():
		return m.restartWhenReady(ctx, event)
	case event.Kind == scenario.Canary:
		return m.runCanary(ctx, event)
	case event.Kind.ReplacesDatabase():
		return m.replaceDatabase(ctx, event)
	case event.Kind.ChangesDisk() || event.Kind == scenario.RemoveNode:
		return m.injectDiskFault(ctx, event)
	}
	if err := m.superviseUntil(ctx, event.Start); err != nil {
		return err
	}
	switch {
	case m.process == nil: // The node is not running.
	case event.Kind == scenario.Pause:
		m.process.Pause()
		defer m.process.Resume()
		return m.superviseUntil(ctx, event.End)
	case event.Kind == scenario.Drain:
		m.waitForExit(ctx, exitsCleanly)
		m.runLocked(func() { m.isAbsent = true })
		return nil
	case event.Kind.RestartsInTurn():
		m.terminateProcess(ctx, exitsWithItsFiles)
	case event.Point != "" || event.Kind == scenario.PowerLoss || event.Kind == scenario.FailedSync:
		// The process injects these itself.
		commitContext, cancel := context.WithTimeout(ctx, commitTimeout)
		defer cancel()
		m.waitForExit(commitContext, exitsByFault)
	default:
		m.killProcess()
	}
	if event.Kind == scenario.PowerLoss {
		if err := m.processes.ClearMemory(m.name); err != nil {
			return err
		}
	}
	m.applyBuild(event)
	return m.launchAfter(ctx, event)
}

// launchAfter starts the node at the end of event.
func (m *member) launchAfter(ctx context.Context, event *scenario.Event) error {
	if err := m.superviseUntil(ctx, event.End); err != nil {
		return err
	}
	return m.launchProcess()
}

// superviseUntil restarts the process whenever it exits before offset. A later exit belongs to the fault
// that starts then.
func (m *member) superviseUntil(ctx context.Context, offset time.Duration) error {
	deadline := m.StartAt.Add(offset)
	timer, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	return m.restartOnExit(ctx, timer.Done(), func() bool { return time.Now().Before(deadline) })
}

func (m *member) superviseUntilClosed(ctx context.Context, end <-chan struct{}) error {
	return m.restartOnExit(ctx, end, func() bool { return true })
}

func (m *member) restartOnExit(ctx context.Context, end <-chan struct{}, isUnplanned func() bool) error {
	for m.unexpectedExitCount < maxUnexpectedExits {
		var exited <-chan struct{}
		if m.process != nil {
			exited = m.process.Done()
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-end:
			return nil
		case <-exited:
		}
		if !isUnplanned() {
			return nil
		}
		m.recordExit(exitsByHandler)
		if err := m.launchProcess(); err != nil {
			return err
		}
	}
	return fmt.Errorf("node %s exited unexpectedly %d times; see %s", m.name, m.unexpectedExitCount, m.getLogPath())
}
