package callkernelpg

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"net"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/stdlib"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestOperationFailsIfItsContextEndsFirst(t *testing.T) {
	f := newFixture(t)
	ctx, cancel := context.WithCancel(f.ctx)
	_, err := runOperation(ctx, f.store, func(context.Context) (int, error) {
		cancel()
		return 1, nil // As lib/pq does for a commit that its cancel request has interrupted.
	})
	require.ErrorIs(t, err, context.Canceled)

	ctx, cancel = context.WithCancel(f.ctx)
	_, err = runOperation(ctx, f.store, func(context.Context) (int, error) {
		cancel()
		<-f.ctx.Done() // As lib/pq does at a failed host.
		return 1, nil
	})
	require.ErrorIs(t, err, context.Canceled)
	require.NoError(t, f.ctx.Err())
}

// silentConnection never reports that its server has ended, and ignores deadlines from then on.
type silentConnection struct {
	net.Conn
	isSilent func() bool
	done     <-chan struct{}
}

func (c *silentConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if c.isSilent() {
		<-c.done
		return 0, net.ErrClosed
	}
	return count, err
}

func TestHandlerContinuesAfterLossOfHost(t *testing.T) {
	f := newServerFixture(t, "pgx")
	var generation atomic.Int32
	config, err := pgx.ParseConfig(f.url)
	require.NoError(t, err)
	config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		dialed := generation.Load()
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		return &silentConnection{connection, func() bool { return generation.Load() != dialed }, f.ctx.Done()}, err
	}
	f.nodeDB, f.options.MaxTransactions = stdlib.OpenDB(*config), 1
	f.payments.Register = func(k *callkernel.Kernel) { HandleTx(f.attachKernel(k), charge, insertCharge) }
	standby := f.requireCopy(f.server.StartStandby())
	f.cluster.Start()
	holder := f.beginTx()
	_, err = holder.ExecContext(f.ctx, `LOCK charges`)
	require.NoError(t, err)
	id := f.commitCall("order")
	kerneltest.WaitUntil(t, "the handler waits", func() bool {
		return f.queryInt(`SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'relation'`) == 1
	})
	generation.Add(1)
	f.restoreBackup(standby)
	require.NoError(t, f.waitForError(id))
	assert.Equal(t, 1, f.countCharges())
}

// refusingConnection fails reads as a server does that has no free connection.
type refusingConnection struct {
	*stdlib.Conn
	refusalCount *atomic.Int32
}

func (c refusingConnection) QueryContext(ctx context.Context, query string, args []driver.NamedValue) (driver.Rows, error) {
	if c.refusalCount.Add(-1) >= 0 {
		return nil, &pgconn.PgError{Code: "53300", Message: "sorry, too many clients already"}
	}
	return c.Conn.QueryContext(ctx, query, args)
}

type refusingConnector struct {
	driver.Connector
	refusalCount atomic.Int32
}

func (c *refusingConnector) Connect(ctx context.Context) (driver.Conn, error) {
	connection, err := c.Connector.Connect(ctx)
	if err != nil {
		return nil, err
	}
	return refusingConnection{connection.(*stdlib.Conn), &c.refusalCount}, nil
}

func TestWaitContinuesWhileServerRefusesConnections(t *testing.T) {
	f := newFixture(t)
	f.cluster.Start()
	config, err := pgx.ParseConfig(f.url)
	require.NoError(t, err)
	connector := &refusingConnector{Connector: stdlib.GetConnector(*config)}
	connector.refusalCount.Store(2 * maxReadAttempts)
	f.store.db = sql.OpenDB(connector)
	defer f.store.db.Close()
	require.NoError(t, f.waitForError(f.commitCall("order")))
}

func TestHandlerMayChangeItsRoleAndSearchPath(t *testing.T) {
	for _, driverName := range []string{"pgx", "postgres"} {
		t.Run(driverName, func(t *testing.T) {
			f := newFixture(t)
			db, err := sql.Open(driverName, f.url)
			require.NoError(t, err)
			f.nodeDB = db
			f.execute(`CREATE SCHEMA tenant; CREATE TABLE tenant.notes (body text); CREATE TABLE tenant.audit (entry text);
				CREATE FUNCTION tenant.audit_note() RETURNS trigger LANGUAGE plpgsql AS
					$$ BEGIN INSERT INTO audit VALUES (current_user || ' ' || current_setting('synchronous_commit')); RETURN NULL; END $$;
				CREATE CONSTRAINT TRIGGER audited AFTER INSERT ON tenant.notes INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION tenant.audit_note();
				GRANT USAGE ON SCHEMA tenant TO pg_monitor; GRANT INSERT ON tenant.notes, tenant.audit TO pg_monitor`)
			f.handler = func(ctx context.Context, tx *sql.Tx, _ string) (int64, error) {
				_, err := tx.ExecContext(ctx,
					`SET LOCAL ROLE pg_monitor; SET LOCAL search_path = tenant; SET LOCAL synchronous_commit = off; INSERT INTO notes VALUES ('')`)
				return 1, err
			}
			f.cluster.Start()
			require.NoError(t, f.waitForError(f.commitCall("order")))
			assert.Equal(t, 1, f.queryInt(`SELECT count(*) FROM tenant.audit WHERE entry = 'pg_monitor on'`))
		})
	}
}
