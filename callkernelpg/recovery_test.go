package callkernelpg

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func (f *fixture) recoverNode(node *kerneltest.Node, snapshot kerneltest.DiskSnapshot) {
	node.RollBackDisk(snapshot)
	_, err := callkernel.Recover(f.ctx, node.Config, callkernel.RecoverOptions{Timeout: kerneltest.Timeout, Force: true})
	require.NoError(f.t, err)
	node.Start()
}

func TestRecoveredCallerSendsNoCallAgain(t *testing.T) {
	f := newFixture(t)
	bookingDB := f.nodeDB
	f.nodeDB = f.db
	f.payments.Start()
	f.nodeDB = bookingDB
	f.booking.Start()
	require.NoError(t, f.waitForError(f.commitCall("before the backup")))
	cancelledID := f.commitCall("cancelled after the backup", callkernel.WithDelay(time.Hour))
	f.waitUntilRelayed()
	f.booking.Stop()
	snapshot := f.booking.TakeDiskSnapshot()
	f.booking.Start()
	f.commitCancel(cancelledID)
	require.ErrorIs(t, f.waitForError(cancelledID), callkernel.ErrCancelled)
	doneID, lostID := f.commitCall("done after the backup"), f.commitCall("lost", callkernel.WithDelay(time.Hour))
	require.NoError(t, f.waitForError(doneID))
	f.waitUntilRelayed()
	f.booking.Stop()
	_ = bookingDB.Close() // The former relay ends shortly after its kernel, and could take the next call.
	f.nodeDB = f.db
	unsentID := f.commitCall("during the outage")

	f.recoverNode(f.booking, snapshot)
	require.NoError(t, f.waitForError(unsentID))
	require.ErrorIs(t, f.waitForError(lostID), callkernel.ErrInDoubt)
	require.ErrorIs(t, f.waitForError(cancelledID), callkernel.ErrCancelled)
	require.NoError(t, f.waitForError(doneID))
	assert.Equal(t, 3, f.countCharges())
	assert.Equal(t, 4, f.queryInt(`SELECT count(*) FROM results`))
}

func TestRecoveredCalleeGetsNewTickets(t *testing.T) {
	f := newFixture(t)
	f.cluster.Start()
	require.NoError(t, f.waitForError(f.commitCall("before the backup")))
	f.payments.Stop()
	snapshot := f.payments.TakeDiskSnapshot()
	f.payments.Start()
	for range 3 {
		require.NoError(t, f.waitForError(f.commitCall("after the backup")))
	}
	f.payments.Stop()
	f.recoverNode(f.payments, snapshot)
	require.NoError(t, f.waitForError(f.commitCall("after the recovery")))
	assert.Equal(t, 5, f.countCharges())
}
