package callkernelpg

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/gulmarfreight/callkernel/callkerneltest"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

// This file connects simulated processes to a real server, so the simulator runs the package's own SQL. Each request takes no virtual time at
// the server, and its transfer does. A statement that would wait for a lock is rolled back, and repeated after a virtual delay.

const (
	lockNotAvailableCode = "55P03"
	// simulatedIdleTimeout stands for Options.IdleTimeout, which the server would measure in real time.
	simulatedIdleTimeout = 10 * time.Second
	// Each kind of fault affects one in faultPeriod requests.
	faultPeriod = 60
)

var errConnectionLost = errors.New("the simulated connection is lost")

// simulatedServer belongs to the simulator's thread.
type simulatedServer struct {
	sim *callkerneltest.Simulation
	// db has a lock_timeout of 1 ms.
	db           *sql.DB
	transactions []*simulatedTx
	hasFaults    bool
	downUntil    time.Time
	counters     map[string]int
}

type simulatedTx struct {
	link *simulatedLink
	ctx  context.Context
	// real is nil once the server has ended it.
	real     *sql.Tx
	activeAt time.Time
	// isAbandoned is also set by the goroutine of database/sql that watches ctx, after the end of ctx has had the same effect.
	isAbandoned atomic.Bool
	// isCommitting says that a commit is in transit, which the server applies even if the client has left.
	isCommitting bool
}

// endTransactions rolls back those whose client has left or is idle, or with isCrash all.
func (s *simulatedServer) endTransactions(isCrash bool) {
	now := s.sim.Now()
	s.transactions = slices.DeleteFunc(s.transactions, func(tx *simulatedTx) bool {
		hasLeft := !tx.isCommitting && (tx.ctx.Err() != nil || tx.isAbandoned.Load() || !tx.link.process.IsAlive())
		if tx.real != nil && (isCrash || hasLeft || now.Sub(tx.activeAt) > simulatedIdleTimeout) {
			rollBack(tx.real)
			tx.real = nil
		}
		return tx.real == nil
	})
}

func (s *simulatedServer) drawFault(name string) bool {
	isDrawn := s.hasFaults && s.sim.Random().IntN(faultPeriod) == 0
	if isDrawn {
		s.counters[name]++
	}
	return isDrawn
}

func (s *simulatedServer) drawOutage() time.Duration {
	return world.DrawLogUniform(s.sim.Random(), 10*time.Millisecond, 2*simulatedIdleTimeout)
}

// applyRequest repeats apply while that would wait for a lock.
func (s *simulatedServer) applyRequest(apply func() error, sleep func(time.Duration) error) error {
	for {
		if s.endTransactions(false); s.sim.Now().Before(s.downUntil) {
			return errConnectionLost
		}
		err := apply()
		if coded, _ := errors.AsType[*pgconn.PgError](err); coded == nil || coded.Code != lockNotAvailableCode {
			return err
		}
		s.counters["lock_wait"]++
		if err := sleep(200 * time.Millisecond); err != nil {
			return err
		}
	}
}

// simulatedLink is the connector and each connection of one process.
type simulatedLink struct {
	server  *simulatedServer
	process *world.Process
	tx      *simulatedTx
}

func (l *simulatedLink) Connect(context.Context) (driver.Conn, error) {
	return &simulatedLink{server: l.server, process: l.process}, nil
}

func (*simulatedLink) Driver() driver.Driver               { return nil }
func (*simulatedLink) Prepare(string) (driver.Stmt, error) { return nil, errors.ErrUnsupported }
func (*simulatedLink) Begin() (driver.Tx, error)           { return nil, errors.ErrUnsupported }
func (*simulatedLink) Close() error                        { return nil }

func (l *simulatedLink) sleep(ctx context.Context, duration time.Duration) error {
	_ = base.WaitWithTimeout(ctx, l.process, l.process.NewSignal(), duration) // The next line has its error.
	if !l.process.IsAlive() {
		return errConnectionLost
	}
	return ctx.Err()
}

// transferMessage can pause the process, so that another node takes its instances over between two of its statements.
func (l *simulatedLink) transferMessage(ctx context.Context) error {
	if s := l.server; l.process.IsAlive() && s.drawFault("paused_process") {
		l.process.Pause()
		s.sim.Go(func() {
			s.sim.Sleep(s.drawOutage())
			l.process.Resume()
		})
	}
	return l.sleep(ctx, world.DrawLogUniform(l.server.sim.Random(), 100*time.Microsecond, 20*time.Millisecond))
}

func (l *simulatedLink) sendRequest(ctx context.Context, apply func() error) (err error) {
	s, tx := l.server, l.tx
	defer func() {
		if tx != nil && (errors.Is(err, errConnectionLost) || ctx.Err() != nil) {
			tx.isAbandoned.Store(true)
		}
	}()
	if err := l.transferMessage(ctx); err != nil {
		return err
	}
	switch {
	case s.drawFault("lost_request"):
		return errConnectionLost
	case s.sim.Random().IntN(4) == 0 && s.drawFault("server_crash"):
		s.endTransactions(true)
		s.downUntil = s.sim.Now().Add(s.drawOutage() / 4)
	case (tx == nil || tx.isCommitting) && s.drawFault("late_request"):
		s.sim.Go(func() {
			s.sim.Sleep(s.drawOutage())
			_ = s.applyRequest(apply, func(duration time.Duration) error { return s.sim.SleepContext(context.Background(), duration) })
		})
		return errConnectionLost
	}
	err = s.applyRequest(apply, func(duration time.Duration) error { return l.sleep(ctx, duration) })
	if transferErr := l.transferMessage(ctx); transferErr != nil {
		return transferErr
	} else if s.drawFault("lost_response") {
		return errConnectionLost
	}
	return err
}

// sendStatement gives run the transaction of l, if it has one.
func (l *simulatedLink) sendStatement(ctx context.Context, named []driver.NamedValue, run func(target Tx, args []any) error) error {
	args, tx := make([]any, len(named)), l.tx
	for index := range named {
		args[index] = named[index].Value
	}
	return l.sendRequest(ctx, func() error {
		switch {
		case tx == nil:
			return run(l.server.db, args)
		case tx.real == nil:
			return errConnectionLost
		}
		tx.activeAt = l.server.sim.Now()
		if _, err := tx.real.ExecContext(context.Background(), "SAVEPOINT statement"); err != nil {
			return err
		}
		err := run(tx.real, args)
		if err != nil {
			_, _ = tx.real.ExecContext(context.Background(), "ROLLBACK TO statement") // A failure shows in the next statement.
		}
		return err
	})
}

func (l *simulatedLink) Ping(ctx context.Context) error {
	return l.sendRequest(ctx, func() error { return nil })
}

func (l *simulatedLink) ExecContext(ctx context.Context, query string, named []driver.NamedValue) (driver.Result, error) {
	var result sql.Result
	err := l.sendStatement(ctx, named, func(target Tx, args []any) (err error) {
		result, err = target.ExecContext(context.Background(), query, args...)
		return err
	})
	return result, err
}

func (l *simulatedLink) QueryContext(ctx context.Context, query string, named []driver.NamedValue) (driver.Rows, error) {
	buffered := new(bufferedRows)
	err := l.sendStatement(ctx, named, func(target Tx, args []any) error {
		*buffered = bufferedRows{}
		return queryRows(context.Background(), target, buffered.addRow, query, args...)
	})
	return buffered, err
}

func (l *simulatedLink) BeginTx(ctx context.Context, options driver.TxOptions) (driver.Tx, error) {
	s, tx := l.server, &simulatedTx{link: l, ctx: ctx}
	if err := l.sendRequest(ctx, func() (err error) {
		tx.real, err = s.db.BeginTx(context.Background(), &sql.TxOptions{Isolation: sql.IsolationLevel(options.Isolation)})
		tx.activeAt, s.transactions = s.sim.Now(), append(s.transactions, tx)
		return err
	}); err != nil {
		tx.isAbandoned.Store(true)
		return nil, err
	}
	l.tx = tx
	return tx, nil
}

func (tx *simulatedTx) Commit() error {
	defer func() { tx.link.tx = nil }()
	tx.link.server.endTransactions(false)
	tx.isCommitting = true
	return tx.link.sendRequest(tx.ctx, func() error {
		committed := tx.real
		if tx.real = nil; committed == nil {
			return errConnectionLost
		}
		return committed.Commit()
	})
}

func (tx *simulatedTx) Rollback() error {
	tx.isAbandoned.Store(true)
	tx.link.tx = nil
	return nil
}

type bufferedRows struct {
	columns []string
	rows    [][]any
}

func (b *bufferedRows) addRow(rows *sql.Rows) (err error) {
	if b.columns, err = rows.Columns(); err != nil {
		return err
	}
	row, targets := make([]any, len(b.columns)), make([]any, len(b.columns))
	for index := range row {
		targets[index] = &row[index]
	}
	b.rows = append(b.rows, row)
	return rows.Scan(targets...)
}

func (b *bufferedRows) Columns() []string { return b.columns }
func (*bufferedRows) Close() error        { return nil }

func (b *bufferedRows) Next(values []driver.Value) error {
	if len(b.rows) == 0 {
		return io.EOF
	}
	for index, value := range b.rows[0] {
		values[index] = value
	}
	b.rows = b.rows[1:]
	return nil
}
