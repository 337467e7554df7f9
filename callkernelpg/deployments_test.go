package callkernelpg

import (
	"context"
	"database/sql"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestOpenRefusesTablesInLaterSchema(t *testing.T) {
	f := newFixture(t)
	f.execute(`CREATE SCHEMA staging`)
	db, err := sql.Open("pgx", f.url+"&search_path=staging,public")
	require.NoError(t, err)
	defer db.Close()
	_, err = Open(f.ctx, db, "booking", Options{})
	require.ErrorContains(t, err, `they are in schema "public", but the search path begins with "staging"`)
	_, err = db.ExecContext(f.ctx, Schema)
	require.NoError(t, err)
	_, err = Open(f.ctx, db, "booking", Options{})
	require.NoError(t, err)
}

func TestRelayRefusesOutboxOfOtherDeployment(t *testing.T) {
	f := newFixture(t)
	f.execute(`INSERT INTO callkernel_relays (service, incarnation, batch) VALUES ('booking/id', 4711, 0), ('booking', 99, 7)`)
	id := f.commitCall("order")
	f.cluster.Start()
	require.ErrorContains(t, (&relay{Attachment: f.attachment}).runRound(f.ctx), "DELETE FROM callkernel_relays WHERE service = 'booking/id'")
	assert.Equal(t, 7, f.queryInt(`SELECT batch FROM callkernel_relays WHERE service = 'booking' AND incarnation = 99`))

	f.execute(`DELETE FROM callkernel_relays WHERE service = 'booking/id'`)
	require.NoError(t, f.waitForError(id))
	kerneltest.WaitUntil(t, "the outbox has an owner", func() bool {
		return int64(f.queryInt(`SELECT incarnation FROM callkernel_relays WHERE service = 'booking/id'`)) == int64(f.attachment.runtime.GetLock().ID)
	})
}

func TestCallWaitsWhileDirectoryOmitsItsService(t *testing.T) {
	f := newFixture(t)
	f.cluster.Start()
	require.NoError(t, f.waitForError(f.commitCall("first")))
	f.payments.Stop()
	services, instances := f.cluster.Directory.ListServices(), f.cluster.Directory.ListInstances()
	require.NoError(t, f.cluster.Directory.ReplaceWithServices(
		slices.DeleteFunc(slices.Clone(services), func(service callkernel.Service) bool { return service.Name == "payments" }),
		slices.DeleteFunc(slices.Clone(instances), func(instance callkernel.Instance) bool { return instance.Service == "payments" })...))
	kerneltest.WaitUntil(t, "the kernel has the directory", func() bool {
		return errors.Is(f.booking.Kernel.Update(f.ctx, func(ctx context.Context, tx *callkernel.Tx) error {
			_, err := charge.Call(ctx, tx, "discarded")
			return errors.Join(err, errTransient)
		}), callkernel.ErrUnknownService)
	})
	ids := []ID{
		f.commitCall("plain"), f.commitCall("keyed", callkernel.WithRoutingKey("key")), f.commitCall("named", callkernel.WithInstance("payments-1")),
	}
	f.waitUntilRelayed()
	require.NoError(t, f.cluster.Directory.ReplaceWithServices(services, instances...))
	f.payments.Start()
	for _, id := range ids {
		require.NoError(t, f.waitForError(id))
	}
}
