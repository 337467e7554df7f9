package callkerneltest

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"
)

const clientRetryDelay = 200 * time.Millisecond

// clientAttempt runs a client once. isInterrupted says that a fault, and not the application, caused err.
type clientAttempt = func(*cluster.Process) (isInterrupted bool, err error)

// retryClient runs attempt in the process that waitForProcess returns, until no fault interrupts it. target names the
// instance, node or service in failures.
func (s *Simulation) retryClient(target string, waitForProcess func() *cluster.Process, attempt clientAttempt) error {
	s.t.Helper()
	if !s.isStarted {
		s.t.Fatalf("RunClient was called on %s before Simulation.Start", target)
	}
	defer s.cluster.Controller().AfterFunc(waitTimeout, func() {
		s.cluster.Fail(fmt.Errorf("a client of %s has not returned after %s of virtual time", target, waitTimeout))
	}).Stop()
	for {
		if isInterrupted, err := s.runClientOnce(waitForProcess(), attempt); !isInterrupted {
			return err
		}
		s.Sleep(clientRetryDelay)
	}
}

func (s *Simulation) runClientOnce(process *cluster.Process, attempt clientAttempt) (isInterrupted bool, err error) {
	finished := process.NewSignal()
	isInterrupted = true // It stays true if a crash unwinds attempt.
	process.Go(func() {
		defer finished.Notify()
		s.exitIfKilled()
		isInterrupted, err = attempt(process)
		isInterrupted = isInterrupted || !process.IsAlive() || isDiskFault(err)
	})
	_ = finished.Wait(context.Background()) // The context never ends.
	s.exitIfKilled()
	return isInterrupted, err
}

// isDiskFault reports whether err is one that only an injected fault causes. In a View, that does not stop the kernel.
func isDiskFault(err error) bool {
	return errors.Is(err, callkernel.ErrDiskFull) || errors.Is(err, callkernel.ErrStorageFailed) || errors.Is(err, callkernel.ErrCorrupt)
}
