package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/testing/sim/network"
)

// The application's first Update waits for a majority, and then runs on the quarantined database of a forced instance.
func TestStartupWaitsForQuarantineThatBeginsBeforeFirstUpdate(t *testing.T) {
	assert.Empty(t, runReplicatedScript(func(r *replicatedService) error {
		isolated, survivor, stopped := r.members[0], r.members[1], r.members[2]
		setLinks := func(state network.LinkState) {
			for _, other := range r.members[1:] {
				isolated.Host.SetLinkState(other.Host, state)
				other.Host.SetLinkState(isolated.Host, state)
			}
		}
		isolated.Kill()
		r.Sleep(time.Millisecond)
		isolated.onAvailable = func() {
			isolated.onAvailable = nil
			setLinks(network.LinkDown)
			r.Sleep(5 * time.Second) // The leader steps down before the first Update.
		}
		r.Sleep(15 * time.Second)
		process := isolated.Process
		endOutage := stopped.BeginOutage()
		stopped.Kill()
		r.Sleep(5 * time.Second)
		require.NoError(t, survivor.Process.Kernel.ForceInstance(survivor.Process.Context(), isolated.Name))
		setLinks(network.LinkUp)
		r.Sleep(10 * time.Second)
		endOutage()
		err := r.WaitUntil(restorationTimeout, r.checkCopies)
		assert.Same(t, process, isolated.Process)
		return err
	}))
}
