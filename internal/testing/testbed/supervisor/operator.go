package supervisor

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/testbed/instance"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/scenario"
)

const (
	// probeInterval is far below that of Kubernetes, so that a probe that is green too early is caught.
	probeInterval = 20 * time.Millisecond
	probeTimeout  = 3 * time.Second
	// rollbackTimeout is how long the operator watches the probe of a canary that it has rolled back.
	rollbackTimeout = 5 * time.Second
	// removalRetryDelay is how long a node that could not leave runs before the operator tries again.
	removalRetryDelay  = 5 * time.Second
	maxRemovalAttempts = 5
)

// exitsWithItsFiles also accepts a Shutdown that says which copies the node still holds.
func exitsWithItsFiles(status int, last *instance.Sample) bool {
	return status == 0 || last.HasKeptCopies
}

// getTurn returns the channel that is closed when the target of event with index has restarted and is ready.
func (s *supervisor) getTurn(event *scenario.Event, index int) chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.turns[event] == nil {
		for range event.Nodes {
			s.turns[event] = append(s.turns[event], make(chan struct{}))
		}
	}
	return s.turns[event][index]
}

// restartWhenReady is one turn of a rolling update. As in Kubernetes, only the readiness probe paces it: the first
// target waits for every node of its service, and each further one for its predecessor.
func (m *member) restartWhenReady(ctx context.Context, event *scenario.Event) error {
	if err := m.superviseUntil(ctx, event.Start); err != nil {
		return err
	}
	index := slices.Index(event.Nodes, m.name)
	if index > 0 {
		if err := m.superviseUntilClosed(ctx, m.getTurn(event, index-1)); err != nil {
			return err
		}
	} else if err := m.waitForService(ctx); err != nil {
		return err
	}
	startedAt := time.Now()
	m.terminateProcess(ctx, exitsWithItsFiles)
	stoppedAt := time.Now()
	if event.Kind == scenario.Replace {
		if err := m.changeDisk(false, m.destroyHost); err != nil {
			return err
		}
	}
	m.applyBuild(event)
	if err := m.launchProcess(); err != nil {
		return err
	}
	if err := m.waitUntilReady(ctx, processTimeout); err != nil {
		return err
	}
	m.printLine("%s of %s: stopped in %.1f s, and ready %.1f s later",
		event.Kind, m.name, stoppedAt.Sub(startedAt).Seconds(), time.Since(stoppedAt).Seconds())
	close(m.getTurn(event, index))
	return nil
}

// applyBuild selects the build that a restart for event deploys.
func (m *member) applyBuild(event *scenario.Event) {
	m.isOld = m.isOld && event.Kind != scenario.Upgrade
	if event.SchemaVersion != 0 {
		m.runLocked(func() { m.schemaVersion = event.SchemaVersion })
	}
}

func (m *member) waitForService(ctx context.Context) error {
	for _, other := range m.members {
		var isAbsent bool
		m.runLocked(func() { isAbsent = other.isAbsent })
		if other.service.Name == m.service.Name && !isAbsent {
			if err := other.waitUntilReady(ctx, processTimeout); err != nil {
				return err
			}
		}
	}
	return nil
}

func (m *member) waitUntilReady(ctx context.Context, timeout time.Duration) error {
	for deadline := time.Now().Add(timeout); ; {
		err := m.probeReadiness(ctx)
		if err == nil {
			return nil
		} else if time.Now().After(deadline) {
			return fmt.Errorf("node %s is not ready after %s: %w", m.name, timeout, err)
		}
		if err := process.SleepUntil(ctx, time.Now().Add(probeInterval)); err != nil {
			return err
		}
	}
}

func (m *member) probeReadiness(ctx context.Context) error {
	var address string
	if m.runLocked(func() { address = m.sample.AdminAddress }); address == "" {
		return errors.New("its process has not started")
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/readyz", http.NoBody)
	if err != nil {
		return err
	}
	response, err := (&http.Client{Timeout: probeTimeout}).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		return fmt.Errorf("/readyz returns %d: %s", response.StatusCode, strings.TrimSpace(string(body)))
	}
	return err
}

// runCanary deploys a newer schema to the node, and rolls it back. The operator knows only the probe: it returns to the
// newer build if the node does not become ready, and otherwise takes the rollback for a success.
func (m *member) runCanary(ctx context.Context, event *scenario.Event) error {
	deploy := func(schemaVersion int) error {
		m.terminateProcess(ctx, exitsWithItsFiles)
		m.runLocked(func() { m.schemaVersion = schemaVersion })
		return m.launchProcess()
	}
	previousVersion := m.schemaVersion
	if err := m.superviseUntil(ctx, event.Start); err != nil {
		return err
	}
	if err := deploy(event.SchemaVersion); err != nil {
		return err
	}
	if err := m.superviseUntil(ctx, event.End); err != nil {
		return err
	}
	if err := deploy(previousVersion); err != nil {
		return err
	}
	if err := m.waitUntilReady(ctx, rollbackTimeout); err != nil && ctx.Err() == nil {
		m.printLine("the rollback of the canary is undone, because %v", err)
		return deploy(event.SchemaVersion)
	}
	m.printLine("the canary %s is rolled back, and ready", m.name)
	return ctx.Err()
}

// shutDownForRemoval returns once a Shutdown has succeeded, after which the disk may be deleted.
func (m *member) shutDownForRemoval(ctx context.Context) error {
	for range maxRemovalAttempts {
		m.terminateProcess(ctx, exitsWithItsFiles)
		if m.record == nil || !m.record.HasKeptCopies {
			return nil
		}
		m.printLine("%s still holds copies, so it runs for another %s", m.name, removalRetryDelay)
		if err := errors.Join(m.launchProcess(), m.superviseUntil(ctx, time.Since(m.StartAt)+removalRetryDelay)); err != nil {
			return err
		}
	}
	return fmt.Errorf("the node still holds copies after %d shutdowns; see %s", maxRemovalAttempts, m.getLogPath())
}
