package callkernelpg

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"
)

// An operation is one statement or transaction. It has succeeded only if it returns before its context ends: a driver then sends a cancel
// request, at which PostgreSQL stops waiting for its synchronous standby, and reports a commit that a takeover can lose.

const (
	// abandonDelay is how long an operation may continue after the end of its context. lib/pq never interrupts a read.
	abandonDelay = time.Second
	// probeInterval is the period of watchServer.
	probeInterval = 2 * time.Second
)

var (
	errServerChanged    = errors.New("PostgreSQL has restarted, or another server has taken over")
	errStatementTimeout = fmt.Errorf("PostgreSQL has not answered within %s", statementTimeout)
	errOperationExited  = errors.New("the application function has ended its goroutine")
)

// server is one run of a primary.
type server struct {
	startTime string
	// ctx ends once a connection has reached another server.
	ctx    context.Context
	cancel context.CancelFunc
}

// readStartTime identifies a server. It has no row at a standby.
const readStartTime = `SELECT extract(epoch FROM pg_postmaster_start_time())::text WHERE NOT pg_is_in_recovery()`

// serverMonitor notices a takeover, of which the connections to a failed host learn nothing.
type serverMonitor struct {
	current atomic.Pointer[server]
	// nextProbeAt is a monotonic time, and probeCount the number of unanswered probes.
	nextProbeAt, probeCount atomic.Int64
}

// noteServer ends the operations that have begun under another server than that of startTime, and reports whether there was one.
func (m *serverMonitor) noteServer(startTime string) (hasChanged bool) {
	previous := m.current.Load()
	if previous != nil && previous.startTime == startTime {
		return false
	}
	next := &server{startTime: startTime}
	next.ctx, next.cancel = context.WithCancel(context.Background())
	if hasChanged = m.current.CompareAndSwap(previous, next) && previous != nil; hasChanged {
		previous.cancel()
	}
	return hasChanged
}

type cancelOperationKey struct{}

// runOperation runs operation on a task of its own, which it abandons if necessary. So operation must share no variable with the caller.
func runOperation[T any](ctx context.Context, s *Store, operation func(context.Context) (T, error)) (value T, _ error) {
	type outcome struct {
		value T
		err   error
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(s.monitor.current.Load().ctx, func() { cancel(errServerChanged) })()
	var finished atomic.Pointer[outcome]
	hasFinished := s.scheduler.NewSignal()
	s.scheduler.Go(func() {
		result := outcome{err: errOperationExited}
		defer hasFinished.Notify()
		defer finished.Store(&result)
		result.value, result.err = operation(context.WithValue(ctx, cancelOperationKey{}, cancel))
	})
	if hasFinished.Wait(ctx) != nil {
		s.scheduler.waitForSignal(context.Background(), hasFinished, abandonDelay)
	}
	result, cause := finished.Load(), context.Cause(ctx)
	if errors.Is(cause, errStatementTimeout) {
		s.probeConnections(s.db.Stats().Idle)
	}
	switch {
	case result == nil || result.err == nil && cause != nil:
		return value, cause
	case cause != nil && errors.Is(result.err, ctx.Err()) && !errors.Is(result.err, cause):
		return value, fmt.Errorf("%w: %w", cause, result.err)
	}
	return result.value, result.err
}

// limitStatement ends the operation of ctx unless statement returns within statementTimeout.
func (s *Store) limitStatement(ctx context.Context, statement func() error) error {
	if cancel, isOperation := ctx.Value(cancelOperationKey{}).(context.CancelCauseFunc); isOperation {
		defer s.scheduler.AfterFunc(statementTimeout, func() { cancel(errStatementTimeout) }).Stop()
	}
	return statement()
}

// runLimited is runOperation for an operation that consists of the package's own statements.
func runLimited[T any](ctx context.Context, s *Store, operation func(context.Context) (T, error)) (T, error) {
	return runOperation(ctx, s, func(ctx context.Context) (value T, err error) {
		err = s.limitStatement(ctx, func() (err error) {
			value, err = operation(ctx)
			return err
		})
		return value, err
	})
}

// watchServer probes the server until ctx ends. The kernels of a Store share the probes.
func (s *Store) watchServer(ctx context.Context) {
	m, interval := &s.monitor, max(probeInterval, s.options.PollInterval)
	for ; ctx.Err() == nil; s.scheduler.sleep(ctx, interval) {
		now, dueAt := s.scheduler.Now().Monotonic, m.nextProbeAt.Load()
		if int64(now) < dueAt || !m.nextProbeAt.CompareAndSwap(dueAt, int64(now+interval/2)) {
			continue
		}
		if m.probeCount.Load() == 0 {
			s.probeConnections(1)
		} else { // The host may have failed.
			s.probeConnections(s.db.Stats().Idle + 1)
		}
	}
}

// probeConnections starts count probes at once. Each that gets a connection to a failed host keeps that from other operations, and
// discards it in the end.
func (s *Store) probeConnections(count int) {
	for range count {
		s.monitor.probeCount.Add(1)
		s.scheduler.Go(func() {
			defer s.monitor.probeCount.Add(-1)
			ctx, cancel := s.scheduler.withTimeout(context.Background(), statementTimeout)
			defer cancel()
			startTime, err := runOperation(ctx, s, func(ctx context.Context) (startTime string, err error) {
				_, err = queryRow(ctx, s.db, []any{&startTime}, readStartTime)
				return startTime, err
			})
			if err == nil && startTime != "" && s.monitor.noteServer(startTime) {
				s.probeConnections(s.db.Stats().Idle)
			}
		})
	}
}

// getSQLState returns the code of an error of PostgreSQL, or "" for any other. The errors of pgx and lib/pq have that method.
func getSQLState(err error) string {
	coded, isCoded := errors.AsType[interface {
		error
		SQLState() string
	}](err)
	if !isCoded {
		return ""
	}
	return coded.SQLState()
}
