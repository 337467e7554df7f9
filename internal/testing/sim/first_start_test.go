package sim

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

func TestNodeWhoseSetupNeverSucceedsIsNeverReady(t *testing.T) {
	for name, setUp := range map[string]func(context.Context, *fleet) error{
		"error": func(context.Context, *fleet) error { return errors.New("the migration fails") },
		"hang":  func(ctx context.Context, f *fleet) error { return f.SleepContext(ctx, time.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			runFleetScript(t, sixTrucks, 3, func(f *fleet) error {
				faulty := f.machines[1]
				faulty.beforeSetup = func(ctx context.Context, _ *callkernel.Kernel) error { return setUp(ctx, f) }
				faulty.Kill()
				for range 400 {
					if f.Sleep(250 * time.Millisecond); checkReady(faulty) == nil {
						return fmt.Errorf("at %s, %s is ready", f.Elapsed(), faulty.Name)
					}
				}
				if problem := faulty.Process.Node.GetStats().Problem; !strings.Contains(problem, "not ready") {
					return fmt.Errorf("the problem of %s is %q", faulty.Name, problem)
				}
				faulty.beforeSetup = nil
				faulty.Kill()
				return f.waitUntilAllReady()
			})
		})
	}
}

func TestLeavingNodeRepeatsFailedSetupAfterBackoff(t *testing.T) {
	scenario := Scenario{run: func(s *simulation) error {
		const maxSetupCount = 10
		s.limits.Replication.SnapshotBytesPerSecond = 4 << 10
		trucks := listedTrucks
		trucks.Replicas = 1
		f, err := newFleet(s, trucks, 2)
		if err == nil {
			err = errors.Join(f.startFleet(), f.waitUntilAllReady())
		}
		if err != nil {
			return err
		}
		leaving, setupCount := f.findRunningMachine(), 0
		leaving.beforeSetup = func(context.Context, *callkernel.Kernel) error {
			if setupCount++; setupCount > maxSetupCount { // A loop without a backoff would stop the virtual time.
				return nil
			}
			return errors.New("the configuration is unavailable")
		}
		leaving.Kill()
		hasFailed := func() error {
			if setupCount == 0 {
				return errors.New("Setup has not run")
			}
			return nil
		}
		if err := f.WaitUntil(time.Minute, hasFailed); err != nil {
			return err
		}
		leaving.Stop()
		if f.Sleep(5 * time.Second); setupCount < 2 || setupCount > maxSetupCount {
			return fmt.Errorf("Setup has run %d times", setupCount)
		}
		leaving.beforeSetup = nil
		leaving.Start()
		return nil
	}}
	require.Empty(t, scenario.runOnce(1, nil).Failure)
}
