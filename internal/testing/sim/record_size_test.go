package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/gulmarfreight/callkernel"
)

func TestChangeOfRecordSendsOnlyChangedEntries(t *testing.T) {
	const nodeCount = 12
	runFleetScript(t, callkernel.Service{Name: "trucks", Instances: 3, Keyed: true}, nodeCount, func(f *fleet) error {
		f.callAllInstancesFor(5 * time.Second)
		frameCount, entryCount := 0, 0
		f.Network.ObserveLinkFrame = func(frame []byte) {
			if bytes.Contains(frame, []byte(`{"record":`)) {
				frameCount, entryCount = frameCount+1, entryCount+bytes.Count(frame, []byte(`"name"`))
			}
		}
		restarted := f.machines[0]
		restarted.Process.Go(func() { _ = restarted.Process.Node.ShutdownForRestart(restarted.Process.Context()) }) // It changes its entry.
		f.callAllInstancesFor(2 * time.Second)
		f.Network.ObserveLinkFrame = nil
		restarted.Kill()
		if frameCount == 0 || entryCount > frameCount {
			return fmt.Errorf("%d frames had %d entries, expected at most one each", frameCount, entryCount)
		}
		return nil
	})
}
