package callkernelpg

import (
	"database/sql"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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
