package callkerneltest

import (
	"bytes"
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"
)

// suspensionTimeout is the virtual time after which WaitUntilIdle gives up on a suspended run or hook. It
// covers several of the kernel's retries.
const suspensionTimeout = time.Hour

// suspensionLog keeps the latest log record about a suspension, which has the reason.
type suspensionLog struct{ latest []byte }

func (l *suspensionLog) Write(line []byte) (int, error) {
	if _, message, _ := bytes.Cut(line, []byte("msg=")); bytes.Contains(message, []byte(" is suspended ")) {
		l.latest = bytes.Clone(message)
	}
	return len(line), nil
}

func (s *Simulation) configureKernel(config *callkernel.Config) {
	if config.Development = true; s.options.Configure != nil {
		s.options.Configure(config)
	}
	config.Logger = s.recordSuspensions(config.Logger)
}

func (s *Simulation) recordSuspensions(logger *slog.Logger) *slog.Logger {
	recorder := slog.NewTextHandler(&s.suspensions, &slog.HandlerOptions{Level: slog.LevelWarn})
	return slog.New(slog.NewMultiHandler(cmp.Or(logger, slog.Default()).Handler(), recorder))
}

func hasSuspendedWork(instance *cluster.Instance) bool {
	allStats, _ := instance.ListStats() // An instance that is down reports nothing.
	return slices.ContainsFunc(allStats, func(stats callkernel.Stats) bool {
		return slices.ContainsFunc(stats.Methods, func(method callkernel.MethodStats) bool { return method.SuspendedRuns+method.SuspendedHooks > 0 })
	})
}

// waitForInstances waits until the instances are idle, or have had suspended work for suspensionTimeout.
func (s *Simulation) waitForInstances() {
	s.t.Helper()
	fittedAt, isSuspended := s.Now(), false
	s.requireWaitSuccess(s.cluster.WaitUntil(waitTimeout, func() error {
		if len(s.suspensions.latest) == 0 || !slices.ContainsFunc(s.cluster.Instances, hasSuspendedWork) {
			fittedAt = s.Now()
		}
		if isSuspended = s.Now().Sub(fittedAt) >= suspensionTimeout; isSuspended {
			return nil
		}
		// An instance that is between two nodes has no statistics. Its next kernel commits, which CheckIdle notices.
		return cmp.Or(s.checkServicesRunning(), s.cluster.CheckIdle(), s.checkServicesRunning(), s.checkOutsideWorkEnded())
	}))
	if isSuspended {
		s.t.Fatalf("a run or hook keeps failing, or does not fit the deployed handlers: %s", s.suspensions.latest)
	}
}

// checkOutsideWorkEnded covers the attempts of a kernel that has stopped, which no statistics count.
func (s *Simulation) checkOutsideWorkEnded() error {
	if s.outsideWorkCount > 0 {
		return fmt.Errorf("%d calls of Simulation.SleepContext in instances or nodes have not returned", s.outsideWorkCount)
	}
	return nil
}
