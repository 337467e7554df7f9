package sim

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

// Two replicas are lost, the third is down, and the only intact node holds none. Three nodes then deny the instance.
func TestEmptyNodesAndIntactSpareFormNoSecondGroup(t *testing.T) {
	for survivorIndex := range 3 {
		scenario := Scenario{Name: t.Name(), run: func(s *simulation) error {
			f, err := newFleet(s, callkernel.Service{Name: "trucks", Instances: 1}, 4)
			if err == nil {
				err = f.startFleet()
			}
			if err != nil {
				return err
			}
			f.Sleep(5 * time.Second)
			var holders []*machine
			for _, m := range f.machines {
				names := slices.Collect(maps.Keys(m.Disk.TakeSnapshot()))
				if slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, "trucks.0.db") }) {
					holders = append(holders, m)
				}
			}
			if len(holders) != 3 {
				return fmt.Errorf("the instance has %d replicas, expected 3", len(holders))
			}
			holders[survivorIndex].BeginOutage()
			for _, m := range f.machines {
				m.Kill()
			}
			for index, m := range holders {
				if index != survivorIndex {
					m.Disk.RestoreSnapshot(nil)
				}
			}
			if f.callInstance("trucks.0", time.Minute) == nil {
				return errors.New("a second group has run a call")
			}
			return nil
		}}
		require.Empty(t, scenario.runOnce(1, nil).Failure, "survivor %d", survivorIndex)
	}
}
