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
	// maxUnexpectedExits of one instance end the run, which would otherwise restart it for ever.
	maxUnexpectedExits = 3
)

// member supervises the successive processes of one instance.
type member struct {
	*supervisor

	name   string
	events []*scenario.Event
	// process is nil while the instance is down.
	process             *process.Process
	record              *ProcessRecord
	unexpectedExitCount int

	// supervisor.mutex guards the remaining fields.

	// sample is the latest of the running process, or zero.
	sample instance.Sample
	// isAbsent holds before the instance is added and after it has drained.
	isAbsent                          bool
	hasTimelineEnded, haveClonesEnded bool
}

// followTimeline runs until ctx ends, or until the instance cannot be run.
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
		if !event.Kind.StopsProcess() || event.Kind != scenario.Drain && m.StartAt.Add(event.End).Before(m.resumedAt) {
			continue
		}
		if err := m.injectFault(ctx, event); err != nil {
			return m.wrapFaultError(event, err)
		}
	}
	m.runLocked(func() { m.hasTimelineEnded = true })
	return m.superviseUntilClosed(ctx, nil)
}

func (m *member) wrapFaultError(event *scenario.Event, err error) error {
	return fmt.Errorf("%s of %s at %s: %w", event.Kind, m.name, event.Start, err)
}

// preventsLaunch reports whether event keeps the instance down at the start of this supervisor.
func (m *member) preventsLaunch(event *scenario.Event) bool {
	if m.resumedAt.IsZero() {
		return event.Kind == scenario.Add
	}
	return event.Kind.StopsProcess() && event.Kind != scenario.Pause && event.IsActive(max(m.resumedAt.Sub(m.StartAt), 0))
}

func (m *member) injectFault(ctx context.Context, event *scenario.Event) error {
	if event.Kind.ReplacesDatabase() {
		return m.replaceDatabase(ctx, event)
	}
	if err := m.superviseUntil(ctx, event.Start); err != nil {
		return err
	}
	switch {
	case m.process == nil: // The instance is not running.
	case event.Kind == scenario.Pause:
		m.process.Pause()
		defer m.process.Resume()
		return m.superviseUntil(ctx, event.End)
	case event.Kind == scenario.Drain:
		m.waitForExit(ctx, exitsCleanly)
		m.runLocked(func() { m.isAbsent = true })
		return nil
	case event.Kind == scenario.RollingRestart:
		m.terminateProcess(ctx)
	case event.Point != "" || event.Kind == scenario.PowerLoss || event.Kind == scenario.FailedSync:
		// The process injects these itself.
		commitContext, cancel := context.WithTimeout(ctx, commitTimeout)
		defer cancel()
		m.waitForExit(commitContext, exitsByFault)
	default:
		m.killProcess()
	}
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
	return fmt.Errorf("instance %s exited unexpectedly %d times; see %s", m.name, m.unexpectedExitCount, m.getLogPath())
}
