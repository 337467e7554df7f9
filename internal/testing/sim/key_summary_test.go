package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/gulmarfreight/callkernel"
)

func TestResubmissionIsComparedWithSummaryAfterFailovers(t *testing.T) {
	runFleetScript(t, callkernel.Service{Name: "trucks", Instances: 2}, 3, func(f *fleet) error {
		submitEverywhere := func() (err error) {
			for _, member := range f.machines {
				for key := range 4 {
					err = errors.Join(err, f.submitBooking(member.Process.Context(), member.Process.Node, key))
				}
			}
			return err
		}
		restartEachNode := func() {
			for _, member := range f.machines {
				member.Kill()
				f.Sleep(10 * time.Second)
			}
		}
		f.limits.Retention = time.Second
		restartEachNode()
		if err := submitEverywhere(); err != nil {
			return err
		}
		restartEachNode()
		return submitEverywhere()
	})
}
