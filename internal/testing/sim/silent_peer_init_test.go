package sim

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel"
)

func TestInitWaitsForPausedNodeOfAnotherService(t *testing.T) {
	assert.Empty(t, runSecondDeploymentScript(1, 1, func(f *fleet) error {
		f.caller.Process.Pause()
		_, empty := f.replaceWithEmptyNodes(false)
		_, pausedErr := f.fetchLock(empty[0], callkernel.InitOptions{}, 20*time.Second)
		f.caller.Process.Resume()
		_, resumedErr := f.fetchLock(empty[0], callkernel.InitOptions{}, initTimeout)
		return cmp.Or(checkErrorContains(pausedErr, "accept a connection but have not answered: booking-1"),
			checkErrorContains(resumedErr, "node booking-1 knows service trucks by id"))
	}))
}
