package callkernelpg

import (
	"bytes"
	"context"
	"database/sql"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/stdlib"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
	"github.com/gulmarfreight/callkernel/internal/testing/pgserver"
)

// The tables have no unique constraint that could hide a duplicate.
const applicationSchema = `CREATE TABLE charges (receipt bigserial, order_id text);
	CREATE TABLE results (id text, order_id text, state text, receipt bigint, redrives text)`

var (
	charge      = callkernel.NewMethod[string, int64]("payments", "charge")
	errDeclined = callkernel.NewError("declined", "the card was declined")
)

func insertCharge(ctx context.Context, tx *sql.Tx, order string) (receipt int64, err error) {
	err = tx.QueryRowContext(ctx, `INSERT INTO charges (order_id) VALUES ($1) RETURNING receipt`, order).Scan(&receipt)
	return receipt, err
}

func insertResult(ctx context.Context, tx *sql.Tx, result Result[string, int64]) error {
	_, err := tx.ExecContext(ctx, `INSERT INTO results VALUES ($1, $2, $3, $4, $5)`,
		result.ID, result.Request, result.State.String(), result.Response, result.Redrives)
	return err
}

var (
	sharedServer    *pgserver.Server
	getSharedServer = sync.OnceValues(func() (_ *pgserver.Server, err error) {
		sharedServer, err = pgserver.Create("fsync=off")
		return sharedServer, err
	})
)

func TestMain(m *testing.M) {
	if config := os.Getenv(nodeConfigVariable); config != "" {
		runNode(config)
	}
	m.Run()
	if sharedServer != nil {
		sharedServer.Remove()
	}
}

func createDatabase(tb testing.TB, server *pgserver.Server, serverErr error, options ...string) (url string) {
	if errors.Is(serverErr, pgserver.ErrNotInstalled) {
		tb.Skip(serverErr)
	}
	require.NoError(tb, serverErr)
	url, err := server.CreateDatabase(options...)
	require.NoError(tb, err)
	return url
}

// writeFault decides what happens to the bytes that a client sends to PostgreSQL.
type writeFault func(data []byte) writeOutcome

type writeOutcome int

const (
	passWrite writeOutcome = iota
	// dropRequest closes the connection instead of the write, and dropResponse once the server has answered it.
	dropRequest
	dropResponse
)

func isCommit(data []byte) bool { return bytes.HasSuffix(data, []byte("commit\x00")) }

type faultyConnection struct {
	net.Conn
	fault         writeFault
	dropsResponse atomic.Bool
}

func (c *faultyConnection) Write(data []byte) (int, error) {
	switch c.fault(data) {
	case dropRequest:
		c.Close()
		return len(data), nil
	case dropResponse:
		c.dropsResponse.Store(true)
	case passWrite:
	}
	return c.Conn.Write(data)
}

func (c *faultyConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if c.dropsResponse.Load() {
		c.Close()
		return 0, net.ErrClosed
	}
	return count, err
}

func openFaultyDB(url string, fault writeFault) (*sql.DB, error) {
	config, err := pgx.ParseConfig(url)
	if err != nil {
		return nil, err
	}
	config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &faultyConnection{Conn: connection, fault: fault}, nil
	}
	db := stdlib.OpenDB(*config)
	db.SetMaxIdleConns(64)
	return db, nil
}

// fixture has the services booking and payments, each with one instance, and one database.
type fixture struct {
	t                 *testing.T
	ctx               context.Context
	url               string
	cluster           *kerneltest.Cluster
	booking, payments *kerneltest.Node
	// db and store belong to the test, and nodeDB to the nodes.
	db, nodeDB *sql.DB
	store      *Store
	fault      atomic.Pointer[writeFault]

	// These apply from the next start of a node.
	options        Options
	handler        func(context.Context, *sql.Tx, string) (int64, error)
	handlerOptions []callkernel.HandlerOption
	hook           func(context.Context, *sql.Tx, Result[string, int64]) error
	// attachment is the latest of booking.
	attachment *Attachment
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	server, err := getSharedServer()
	return newFixtureAt(t, createDatabase(t, server, err))
}

func newFixtureAt(t *testing.T, url string) *fixture {
	f := &fixture{t: t, url: url, handler: insertCharge, hook: insertResult}
	var err error
	f.db, err = sql.Open("pgx", f.url)
	require.NoError(t, err)
	f.setFault(func([]byte) writeOutcome { return passWrite })
	f.nodeDB, err = openFaultyDB(f.url, func(data []byte) writeOutcome { return (*f.fault.Load())(data) })
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = f.db.Close(), f.nodeDB.Close() }) // A faulty connection reports an error.
	f.cluster = kerneltest.NewCluster(t, "booking-1", "payments-1")
	f.ctx, f.booking, f.payments = f.cluster.Context, f.cluster.Nodes[0], f.cluster.Nodes[1]
	f.options.PollInterval = 5 * time.Millisecond
	f.store, err = Open(f.ctx, f.db, "booking", f.options)
	require.NoError(t, err)
	f.execute(applicationSchema)
	f.booking.Register = func(k *callkernel.Kernel) {
		f.attachment = f.attachKernel(k)
		Relay(f.attachment, charge, f.hook)
	}
	f.payments.Register = func(k *callkernel.Kernel) { HandleTx(f.attachKernel(k), charge, f.handler, f.handlerOptions...) }
	return f
}

func (f *fixture) attachKernel(k *callkernel.Kernel) *Attachment {
	store, err := Open(f.ctx, f.nodeDB, k.Instance().Service, f.options)
	require.NoError(f.t, err)
	attachment, err := store.Attach(f.ctx, k)
	require.NoError(f.t, err)
	return attachment
}

func (f *fixture) setFault(fault writeFault) { f.fault.Store(&fault) }

func (f *fixture) execute(statement string) {
	f.t.Helper()
	_, err := f.db.ExecContext(f.ctx, statement)
	require.NoError(f.t, err)
}

func (f *fixture) queryInt(query string) (value int) {
	f.t.Helper()
	require.NoError(f.t, f.db.QueryRowContext(f.ctx, query).Scan(&value))
	return value
}

func (f *fixture) countCharges() int { return f.queryInt(`SELECT count(*) FROM charges`) }

func (f *fixture) beginTx() *sql.Tx {
	tx, err := f.db.BeginTx(f.ctx, nil)
	require.NoError(f.t, err)
	return tx
}

func (f *fixture) addCall(tx *sql.Tx, order string, options ...callkernel.CallOption) ID {
	f.t.Helper()
	id, err := Call(f.ctx, f.store, tx, charge, order, options...)
	require.NoError(f.t, err)
	return id
}

func (f *fixture) commitCall(order string, options ...callkernel.CallOption) ID {
	f.t.Helper()
	tx := f.beginTx()
	id := f.addCall(tx, order, options...)
	require.NoError(f.t, tx.Commit())
	return id
}

func (f *fixture) commitCancel(id ID) {
	f.t.Helper()
	tx := f.beginTx()
	require.NoError(f.t, Cancel(f.ctx, f.store, tx, id))
	require.NoError(f.t, tx.Commit())
}

func (f *fixture) waitForError(id ID) error {
	_, err := Wait(f.ctx, f.store, charge, id)
	return err
}

func (f *fixture) getResult(id ID) Result[string, int64] {
	f.t.Helper()
	result, err := GetResult(f.ctx, f.store, f.db, charge, id)
	require.NoError(f.t, err)
	return result
}

func (f *fixture) waitUntilRelayed() {
	f.t.Helper()
	kerneltest.WaitUntil(f.t, "the outbox is empty", func() bool { return f.queryInt(`SELECT count(*) FROM callkernel_outbox`) == 0 })
}

func (f *fixture) waitUntilDelivered() {
	f.t.Helper()
	f.waitUntilRelayed()
	kerneltest.WaitUntil(f.t, "the kernel's tables are empty", func() bool {
		return f.booking.QueryInt(`SELECT (SELECT count(*) FROM callkernelpg_calls) + (SELECT count(*) FROM callkernelpg_results)`) == 0
	})
}

// waitForAttemptError returns once the call id has a retried error.
func (f *fixture) waitForAttemptError(id callkernel.CallID) error {
	return f.booking.WaitForStatus(id, func(status callkernel.Status) bool { return status.Err != nil }).Err
}
