package callkernelpg

import (
	"context"
	"database/sql"
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestOnlyVoidedTicketProvesThatTerminatedRunHasNoEffect(t *testing.T) {
	for name, commitsItself := range map[string]bool{"voided": false, "lost": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.handler = func(ctx context.Context, tx *sql.Tx, order string) (int64, error) {
				_, err := insertCharge(ctx, tx, order)
				if commitsItself {
					err = errors.Join(err, tx.Commit())
				}
				return 0, errors.Join(err, errTransient)
			}
			f.cluster.Start()
			id := kerneltest.Call(f.booking, charge, "order")
			require.Error(t, f.waitForAttemptError(id))
			kerneltest.WaitUntil(t, "the run is terminated", func() bool {
				return f.payments.Kernel.TerminateRun(f.ctx, callkernel.TerminateRequest{CallID: id}) == nil
			})
			f.booking.WaitForState(id, callkernel.StateFailed)
			var call engine.Call
			f.booking.Update(func(_ context.Context, tx *callkernel.Tx) (err error) {
				call, err = (*engine.Tx)(tx).ReadCall(id, engine.NoPayloads)
				return err
			})
			assert.Equal(t, commitsItself, f.countCharges() == 1)
			assert.Equal(t, commitsItself, call.MayHaveEffect())
		})
	}
}

func TestRecoveryReportSaysThatEffectsRemainInPostgreSQL(t *testing.T) {
	f := newFixture(t)
	f.cluster.Start()
	f.payments.Stop()
	snapshot := f.payments.TakeDiskSnapshot()
	f.payments.Start()
	require.NoError(t, f.waitForError(f.commitCall("after the backup")))
	f.payments.Stop()
	f.payments.RollBackDisk(snapshot)
	report, err := callkernel.Recover(f.ctx, f.payments.Config, callkernel.RecoverOptions{Timeout: kerneltest.Timeout, Force: true})
	require.NoError(t, err)
	assert.Len(t, report.LostEffects, 1)
	assert.True(t, report.UsesPostgreSQL)
	assert.Equal(t, 1, f.countCharges())
}
