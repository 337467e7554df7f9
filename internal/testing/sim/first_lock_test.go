package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

func TestFirstLockThatReachesNodesInTurnMovesNoInstance(t *testing.T) {
	for delay, expectedStartCount := range map[time.Duration]uint64{3 * time.Second: 3, 20 * time.Second: 4} {
		scenario := Scenario{run: func(s *simulation) error {
			f, err := newFleet(s, callkernel.Service{Name: "trucks"}, 3)
			if err != nil {
				return err
			}
			late := f.machines[2]
			late.OverrideLock("trucks", nil)
			f.Controller().AfterFunc(delay, func() { late.RestoreLock("trucks") })
			if err := f.startFleet(); err != nil {
				return err
			}
			if count := f.countTakeovers(); count != expectedStartCount {
				return fmt.Errorf("with a lock that is %s late, %d kernels have started, expected %d", delay, count, expectedStartCount)
			}
			return nil
		}}
		require.Empty(t, scenario.runOnce(1, nil).Failure)
	}
}
