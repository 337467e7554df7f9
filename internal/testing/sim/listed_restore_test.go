package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel"
)

// In these services, some nodes share no group, and so have no connection until a restore needs it.
func TestListedServiceOfUnconnectedNodesRestoresItsArchive(t *testing.T) {
	for _, size := range []struct{ nodeCount, replicaCount int }{{5, 1}, {20, 3}} {
		t.Run(fmt.Sprintf("%+v", size), func(t *testing.T) {
			scenario := Scenario{run: func(s *simulation) error {
				f, err := newFleet(s, callkernel.Service{Name: "trucks", Replicas: size.replicaCount}, size.nodeCount)
				if err != nil {
					return err
				}
				a := newArchivedFleet(f)
				if err := f.startFleet(); err != nil {
					return err
				}
				if err := f.WaitUntil(time.Minute, a.checkIsArchived); err != nil {
					return err
				}
				return a.loseAllDisks()
			}}
			assert.Empty(t, scenario.runOnce(1, nil).Failure)
		})
	}
}
