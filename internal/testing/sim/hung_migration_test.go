package sim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/gulmarfreight/callkernel"
)

// restartWithMigration restarts the node that soleInstance prefers with build, and with a Setup that passes migrate to Migrate.
// It returns the number of runs of migrate once the instance has served a call, which must take at most timeout after the first began.
func (f *fleet) restartWithMigration(build uint64, timeout time.Duration, migrate callkernel.TxFunc) (runCount int, err error) {
	preferred := f.findPreferredMachine()
	preferred.Build, preferred.beforeSetup = build, func(ctx context.Context, kernel *callkernel.Kernel) error {
		return kernel.Migrate(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
			runCount++
			return migrate(ctx, tx)
		})
	}
	preferred.Kill()
	if f.Sleep(8 * time.Second); runCount == 0 {
		return 0, fmt.Errorf("the instance has not returned to %s", preferred.Name)
	}
	err = f.callInstance(soleInstance, timeout)
	preferred.beforeSetup = nil
	return runCount, err
}

func TestLeaderGivesUpInstanceWhoseMigrationHangs(t *testing.T) {
	for build, timeout := range map[uint64]time.Duration{1: 10 * time.Minute, 2: 20 * time.Second} {
		runFleetScript(t, listedTrucks, 3, func(f *fleet) error {
			_, err := f.restartWithMigration(build, timeout, func(ctx context.Context, _ *callkernel.Tx) error { return f.SleepContext(ctx, time.Hour) })
			return err
		})
	}
}

// Only a setting of the preferred node enables the migration.
func TestHungMigrationOfOneExecutableLosesInstanceAfterAMinute(t *testing.T) {
	runFleetScript(t, listedTrucks, 3, func(f *fleet) error {
		_, err := f.restartWithMigration(f.machines[0].Build, time.Minute, func(ctx context.Context, _ *callkernel.Tx) error {
			return f.SleepContext(ctx, time.Hour)
		})
		return err
	})
}

func TestMigrationThatWaitsOnEveryNodeFinishesOnTheLastOne(t *testing.T) {
	runFleetScript(t, listedTrucks, 3, func(f *fleet) error {
		preferred, runCount := f.findPreferredMachine(), 0
		for _, m := range f.machines {
			m.beforeSetup = func(ctx context.Context, kernel *callkernel.Kernel) error {
				runCount++
				err := kernel.Migrate(ctx, func(ctx context.Context, _ *callkernel.Tx) error { return f.SleepContext(ctx, 5*time.Minute) })
				for _, other := range f.machines {
					if err == nil {
						other.beforeSetup = nil
					}
				}
				return err
			}
		}
		preferred.Kill()
		err := f.callInstance(soleInstance, 7*time.Minute+10*time.Second)
		if err == nil && runCount != 3 {
			return fmt.Errorf("the migration has run %d times, expected once on each node", runCount)
		}
		return err
	})
}

func TestMigrationThatRunsSQLIsNotInterruptedBesideAnotherBuild(t *testing.T) {
	runFleetScript(t, listedTrucks, 3, func(f *fleet) error {
		hasFinished := false
		runCount, err := f.restartWithMigration(2, 2*time.Minute, func(ctx context.Context, tx *callkernel.Tx) (err error) {
			for step := 0; step < 8 && err == nil; step++ {
				if err = f.SleepContext(ctx, 12*time.Second); err == nil {
					_, err = tx.ExecContext(ctx, "SELECT 1")
				}
			}
			hasFinished = err == nil
			return err
		})
		if err == nil && (runCount != 1 || !hasFinished) {
			return fmt.Errorf("the migration has run %d times, and hasFinished is %t", runCount, hasFinished)
		}
		return err
	})
}

func TestMigrationIsNotInterruptedForNodesWithLowerSchemaVersion(t *testing.T) {
	runFleetScript(t, listedTrucks, 3, func(f *fleet) error {
		preferred, runCount := f.findPreferredMachine(), 0
		preferred.Build, preferred.schemaVersion = 2, 1
		preferred.beforeSetup = func(ctx context.Context, kernel *callkernel.Kernel) error {
			err := kernel.Migrate(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
				_, err := tx.ExecContext(ctx, "CREATE TABLE IF NOT EXISTS rates (cents INTEGER)")
				return err
			})
			if err != nil {
				return err
			}
			return kernel.Migrate(ctx, func(ctx context.Context, _ *callkernel.Tx) error {
				runCount++
				return f.SleepContext(ctx, 25*time.Second)
			})
		}
		preferred.Kill()
		f.Sleep(8 * time.Second)
		err := f.callInstance(soleInstance, 2*time.Minute)
		if preferred.beforeSetup = nil; err == nil && runCount != 1 {
			return fmt.Errorf("the second migration has run %d times", runCount)
		}
		return err
	})
}
