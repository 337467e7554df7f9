package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

func (f *fleet) listHolders() []*machine {
	return slices.DeleteFunc(slices.Clone(f.machines), func(m *machine) bool { return !holdsDatabase(m.Instance, soleInstance) })
}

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
			holders := f.listHolders()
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
			if count := len(f.listHolders()); count != 1 { // A second group that runs no call counts too.
				return fmt.Errorf("%d nodes have a database of the instance, expected only the survivor", count)
			}
			return nil
		}}
		require.Empty(t, scenario.runOnce(1, nil).Failure, "survivor %d", survivorIndex)
	}
}
