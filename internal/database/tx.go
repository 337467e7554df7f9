package database

import (
	"context"
	"database/sql"
	"sync"
)

// inlineArgumentCount is the number of arguments that are converted without an allocation.
const inlineArgumentCount = 16

// Tx is one application function's access to the database. It is safe for concurrent use. Once the
// function has returned, the Tx and every Stmt and Rows that came from it only return errors.
type Tx struct {
	// ctx interrupts Query. The other methods take their own context.
	ctx     context.Context
	conn    *connection
	scripts *scriptCache
	// db is nil in a View.
	db *DB

	// mutex serializes the use of conn while the function runs, and guards the fields below.
	mutex    sync.Mutex
	adapter  *adapter
	openRows []*rows
	// pools come from OpenPool, and savepoints from their statements, outermost first.
	pools      []*sql.DB
	savepoints []*savepoint
	// pendingQueryCount counts the calls that are inside adapter.pool.
	pendingQueryCount int32
	hasStatements     bool
	hasEnded          bool
	kinds             statementKinds
	// hasSuffixedTimes says that the function has found no plainTimesTable.
	hasSuffixedTimes bool
	// stepCount counts the statements that have started and the rows that were requested.
	stepCount uint64

	// kernelQueries counts the calls of Query, which release mutex while they scan.
	kernelQueries sync.WaitGroup
}

func newViewTx(ctx context.Context, conn *connection) *Tx {
	return &Tx{ctx: ctx, conn: conn, scripts: conn.viewScripts}
}

// ExecContext runs one or more statements. ctx never interrupts a write that has started.
func (tx *Tx) ExecContext(ctx context.Context, query string, args ...any) (sql.Result, error) {
	return tx.exec(ctx, tx.scripts, query, args, denyControl)
}

func (tx *Tx) exec(ctx context.Context, scripts *scriptCache, query string, args []any, runControl controlFunc) (sql.Result, error) {
	converted, err := convertArguments(make([]any, 0, inlineArgumentCount), args)
	if err != nil {
		return nil, err
	}
	tx.mutex.Lock()
	defer tx.mutex.Unlock()
	if err := tx.beginStatementLocked(ctx); err != nil {
		return nil, err
	}
	if err := tx.applyTimeFormatLocked(converted); err != nil {
		return nil, err
	}
	tx.kinds.recordQuery(query)
	if err := scripts.run(ctx, query, ignoreRow, converted, runControl); err != nil {
		return nil, tx.checkErrorLocked(err)
	}
	return result{lastInsertID: tx.conn.GetLastInsertID(), rowCount: tx.conn.GetChangeCount()}, nil
}

// QueryContext runs a query. Rows that are still open when the function returns are closed.
func (tx *Tx) QueryContext(ctx context.Context, query string, args ...any) (*sql.Rows, error) {
	defer tx.leaveAdapter()
	return tx.enterAdapter().QueryContext(polledContext{ctx}, query, args...)
}

// QueryRowContext runs a query that returns at most one row.
func (tx *Tx) QueryRowContext(ctx context.Context, query string, args ...any) *sql.Row {
	defer tx.leaveAdapter()
	return tx.enterAdapter().QueryRowContext(polledContext{ctx}, query, args...)
}

// PrepareContext returns a statement that is valid until the function returns.
func (tx *Tx) PrepareContext(ctx context.Context, query string) (*sql.Stmt, error) {
	defer tx.leaveAdapter()
	return tx.enterAdapter().PrepareContext(ctx, query)
}

// run calls fn and then ends tx, also if fn panics.
func (tx *Tx) run(fn func(*Tx) error) (err error) {
	defer func() {
		if endErr := tx.end(); err == nil {
			err = endErr
		}
	}()
	return fn(tx)
}

// end waits for a running statement and closes open rows, which can complete a write and fail.
func (tx *Tx) end() (err error) {
	tx.mutex.Lock()
	defer tx.closePools()
	defer tx.kernelQueries.Wait()
	defer tx.mutex.Unlock()
	tx.hasEnded = true
	if tx.adapter != nil && tx.pendingQueryCount == 0 {
		// An adapter is reused only if nothing that the function may have kept can reach it.
		if !tx.hasStatements && len(tx.openRows) == 0 && tx.conn.idleAdapter == nil {
			tx.conn.idleAdapter = tx.adapter
		} else {
			tx.adapter.close()
		}
		tx.adapter = nil
	}
	for len(tx.openRows) > 0 {
		if closeErr := tx.openRows[len(tx.openRows)-1].closeLocked(); err == nil {
			err = closeErr
		}
	}
	if err == nil {
		err = tx.endSavepointsLocked()
	}
	return err
}

// enterAdapter returns a pool whose statements run on tx. leaveAdapter must follow. An ended Tx gets
// a pool too, because only database/sql can construct an sql.Row that holds an error.
func (tx *Tx) enterAdapter() *sql.DB {
	tx.mutex.Lock()
	defer tx.mutex.Unlock()
	if tx.adapter == nil {
		if !tx.hasEnded && tx.conn.idleAdapter != nil {
			tx.adapter, tx.conn.idleAdapter = tx.conn.idleAdapter, nil
		} else {
			tx.adapter = newAdapter()
		}
		tx.adapter.tx = tx
	}
	tx.pendingQueryCount++
	return tx.adapter.pool
}

func (tx *Tx) leaveAdapter() {
	tx.mutex.Lock()
	defer tx.mutex.Unlock()
	tx.pendingQueryCount--
	if tx.pendingQueryCount == 0 && tx.hasEnded {
		tx.adapter.close()
		tx.adapter = nil
	}
}

// SampleSteps returns a number that grows with each statement and row, unless a statement is running. It never waits.
func (tx *Tx) SampleSteps() (stepCount uint64, isRunning bool) {
	if !tx.mutex.TryLock() {
		return 0, true
	}
	defer tx.mutex.Unlock()
	return tx.stepCount, false
}

// checkUsableLocked returns the reason why no statement may start or continue, or nil.
func (tx *Tx) checkUsableLocked(ctx context.Context) error {
	tx.stepCount++
	switch {
	case tx.hasEnded:
		return errTxEnded
	case tx.db != nil && tx.db.err != nil:
		return tx.db.err
	case tx.db == nil && !tx.conn.InTransaction():
		return errSnapshotLost
	default:
		return ctx.Err()
	}
}

func (tx *Tx) beginStatementLocked(ctx context.Context) error {
	if err := tx.checkUsableLocked(ctx); err != nil || tx.db == nil {
		return err
	}
	return tx.db.beginWrite()
}

// checkErrorLocked must see the result of every operation on an application's statement.
func (tx *Tx) checkErrorLocked(err error) error {
	if err == nil || tx.db == nil {
		return err
	}
	return tx.db.checkApplicationError(err)
}

// polledContext hides Done, for which database/sql would start a goroutine per query. Statements
// poll Err instead.
type polledContext struct{ context.Context }

func (polledContext) Done() <-chan struct{} { return nil }

type result struct{ lastInsertID, rowCount int64 }

func (r result) LastInsertId() (int64, error) { return r.lastInsertID, nil }

func (r result) RowsAffected() (int64, error) { return r.rowCount, nil }
