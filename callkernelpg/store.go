package callkernelpg

import (
	"cmp"
	"context"
	"database/sql"
	_ "embed"
	"errors"
	"fmt"
	"reflect"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
)

// Schema creates the package's tables. [Open] runs it unless they exist, so pass it to a migration tool if the service may not create tables.
//
//go:embed schema.sql
var Schema string

const (
	schemaVersion = 1
	// schemaLockID is the advisory lock under which the tables are created. Its bytes are "callkern".
	schemaLockID = 0x63616c6c6b65726e
	// statementTimeout bounds each of the package's own statements, so that an unresponsive connection is replaced.
	statementTimeout = 30 * time.Second
	// minPollInterval is the first delay of a poll, which doubles up to Options.PollInterval.
	minPollInterval = time.Millisecond
	// The delay after an error doubles from minRetryDelay to maxRetryDelay.
	minRetryDelay, maxRetryDelay = 50 * time.Millisecond, time.Second
	// requireSync is an expression that makes the commit of its transaction wait for the disks of the server and of its synchronous
	// standbys. It keeps the only stronger setting.
	requireSync = `set_config('synchronous_commit',
		CASE current_setting('synchronous_commit') WHEN 'remote_apply' THEN 'remote_apply' ELSE 'on' END, true)`
)

// Options configures a [Store]. The zero value of each field selects its default.
type Options struct {
	// MaxTransactions bounds the concurrent transactions of handlers and result hooks in this process. Hooks use at most three
	// quarters of them. Default: 16.
	MaxTransactions int
	// Isolation is the level of those transactions. Default: that of the database.
	Isolation sql.IsolationLevel
	// IdleTimeout makes PostgreSQL end such a transaction if it runs no statement for that long, which frees the locks of a paused node.
	// Default: 10 seconds.
	IdleTimeout time.Duration
	// PollInterval is the longest time between two checks for new calls, and between two reads of [Wait]. Default: 50 ms.
	PollInterval time.Duration
	// Retention is the least time for which the row of a finished call stays. That of a failed call also stays for
	// NodeConfig.FailureRetention. No guarantee depends on it. Default: 24 hours.
	Retention time.Duration
	// Interceptor sees each [Call], for tracing. Pass that of the NodeConfig. Default: none.
	Interceptor callkernel.Interceptor
}

// Store is one service's access to the package's tables. Its methods are safe for concurrent use, and it needs no cleanup.
//
// The table callkernel_slots keeps one row, with its latest response, for each run at the peak of concurrency. No callkernel
// command removes requests or responses from PostgreSQL.
type Store struct {
	db           *sql.DB
	service      string
	options      Options
	scheduler    scheduler
	transactions *semaphore.Weighted
	// outboxWritten tells a relay in this process that a commit will probably follow.
	outboxWritten base.Signal
	// mayBeUnreachable is set from a failed statement until a successful ping.
	mayBeUnreachable atomic.Bool
	monitor          serverMonitor
}

// Open returns the Store of service in db, which must lead to the primary server. It creates the tables in the first schema of the search
// path unless they exist there. It refuses tables in a later schema, which may belong to another deployment. Services can share them.
// A process that only makes calls needs no node.
func Open(ctx context.Context, db *sql.DB, service string, options Options) (*Store, error) {
	if err := base.ValidateName("service", service); err != nil {
		return nil, err
	}
	switch {
	case db == nil:
		return nil, base.Errorf(base.CodeInvalidArgument, "callkernelpg.Open got a nil db")
	case options.MaxTransactions < 0 || min(options.IdleTimeout, options.PollInterval, options.Retention) < 0:
		return nil, base.Errorf(base.CodeInvalidArgument, "MaxTransactions, IdleTimeout, PollInterval or Retention of callkernelpg.Options is negative")
	}
	options.MaxTransactions, options.IdleTimeout = cmp.Or(options.MaxTransactions, 16), cmp.Or(options.IdleTimeout, 10*time.Second)
	options.PollInterval, options.Retention = cmp.Or(options.PollInterval, 50*time.Millisecond), cmp.Or(options.Retention, 24*time.Hour)
	s := &Store{
		db: db, service: service, options: options, transactions: semaphore.NewWeighted(int64(options.MaxTransactions)), scheduler: newScheduler(ctx),
	}
	s.outboxWritten = s.scheduler.NewSignal()
	if err := s.createTables(ctx); err != nil {
		return nil, fmt.Errorf("open the tables of callkernelpg in PostgreSQL: %w", err)
	}
	return s, nil
}

func (s *Store) createTables(ctx context.Context) error {
	tx, err := s.db.BeginTx(ctx, &sql.TxOptions{Isolation: sql.LevelReadCommitted})
	if err != nil {
		return err
	}
	defer rollBack(tx)
	if _, err := tx.ExecContext(ctx, `SELECT pg_advisory_xact_lock($1), `+formatSettings("$2"), int64(schemaLockID), s.formatIdleTimeout()); err != nil {
		return err
	}
	// Unlike to_regclass, this reads no cache of the session, which the wait for the lock may have outdated.
	var ownSchema, tableSchema string
	if err := tx.QueryRowContext(ctx, `SELECT coalesce(current_schema(), ''), coalesce((SELECT schemaname FROM pg_tables
		WHERE tablename = 'callkernel_schema' AND schemaname = ANY (current_schemas(false))
		ORDER BY array_position(current_schemas(false), schemaname) LIMIT 1), '')`).Scan(&ownSchema, &tableSchema); err != nil {
		return err
	}
	if tableSchema == "" {
		if _, err := tx.ExecContext(ctx, Schema); err != nil {
			return fmt.Errorf("create them, or run callkernelpg.Schema as a role that may: %w", err)
		}
	} else if tableSchema != ownSchema {
		return base.Errorf(base.CodeInvalidArgument, "they are in schema %[1]q, but the search path begins with %[2]q, so they may belong to another "+
			"deployment; if they belong to this one, put %[1]q first in search_path, and otherwise run callkernelpg.Schema in %[2]q", tableSchema, ownSchema)
	}
	var version int
	if err := tx.QueryRowContext(ctx, `SELECT version FROM callkernel_schema`).Scan(&version); err != nil {
		return err
	}
	if version != schemaVersion {
		return base.Errorf(base.CodeUnsupportedVersion, "they have version %d, but this release supports only version %d", version, schemaVersion)
	}
	var startTime string
	if _, err := queryRow(ctx, tx, []any{&startTime}, readStartTime); err != nil {
		return err
	}
	s.monitor.noteServer(startTime)
	return tx.Commit()
}

// formatSettings returns the expressions that begin each explicit transaction. parameter gets the result of formatIdleTimeout.
func formatSettings(parameter string) string {
	return requireSync + `, set_config('idle_in_transaction_session_timeout', ` + parameter + `, true)`
}

func (s *Store) formatIdleTimeout() string {
	return fmt.Sprint(max(1, s.options.IdleTimeout.Milliseconds()), "ms")
}

// rollBack ignores the error, since an uncommitted transaction ends with its connection too.
func rollBack(tx *sql.Tx) { _ = tx.Rollback() }

// runTransaction commits the work of fn, which includes code of the application, as one operation. After an error, the transaction may
// have committed, and fn may still be running.
func (s *Store) runTransaction(ctx context.Context, fn func(context.Context, *sql.Tx) error) error {
	if err := s.transactions.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.transactions.Release(1)
	_, err := runOperation(ctx, s, func(ctx context.Context) (none struct{}, _ error) {
		var tx *sql.Tx
		if err := s.limitStatement(ctx, func() (err error) {
			tx, err = s.db.BeginTx(ctx, &sql.TxOptions{Isolation: s.options.Isolation})
			return err
		}); err != nil {
			return none, err
		}
		defer func() { _ = s.limitStatement(ctx, tx.Rollback) }() // An uncommitted transaction ends with its connection too.
		if err := fn(ctx, tx); err != nil {
			return none, err
		}
		return none, s.limitStatement(ctx, tx.Commit)
	})
	return err
}

// queryInTransaction is queryRow for a statement of the package in runTransaction.
func (s *Store) queryInTransaction(ctx context.Context, tx *sql.Tx, targets []any, query string, args ...any) (found bool, err error) {
	err = s.limitStatement(ctx, func() (err error) {
		found, err = queryRow(ctx, tx, targets, query, args...)
		return err
	})
	return found, err
}

// Querier is an *sql.DB, an *sql.Conn or an *sql.Tx.
type Querier interface {
	QueryContext(ctx context.Context, query string, args ...any) (*sql.Rows, error)
}

// queryRows calls scan for each row. It reads to the end, where a statement outside a transaction reports the failure of its commit.
func queryRows(ctx context.Context, querier Querier, scan func(*sql.Rows) error, query string, args ...any) error {
	rows, err := querier.QueryContext(ctx, query, args...)
	if err != nil {
		return err
	}
	defer rows.Close()
	for rows.Next() {
		if err := scan(rows); err != nil {
			return err
		}
	}
	return errors.Join(rows.Err(), rows.Close())
}

// queryRow scans the only row, if there is one, into targets.
func queryRow(ctx context.Context, querier Querier, targets []any, query string, args ...any) (found bool, err error) {
	err = queryRows(ctx, querier, func(rows *sql.Rows) error {
		found = true
		return rows.Scan(targets...)
	}, query, args...)
	return found, err
}

// runStatement is queryRow in a transaction of its own. That holds no lock while the server waits for this process.
func (s *Store) runStatement(ctx context.Context, targets []any, query string, args ...any) (found bool, _ error) {
	copies := make([]any, len(targets)) // An abandoned operation must not write to targets.
	for index, target := range targets {
		copies[index] = reflect.New(reflect.TypeOf(target).Elem()).Interface()
	}
	found, err := runLimited(ctx, s, func(ctx context.Context) (bool, error) { return queryRow(ctx, s.db, copies, query, args...) })
	if err != nil {
		if ctx.Err() == nil {
			s.mayBeUnreachable.Store(true)
		}
		return false, err
	}
	for index, target := range targets {
		reflect.ValueOf(target).Elem().Set(reflect.ValueOf(copies[index]).Elem())
	}
	return found, nil
}

// waitUntilReachable returns at once unless a statement has failed. It fails only once ctx has ended.
func (s *Store) waitUntilReachable(ctx context.Context) error {
	for delay := minRetryDelay; s.mayBeUnreachable.Load(); delay = min(2*delay, maxRetryDelay) {
		if _, err := runLimited(ctx, s, func(ctx context.Context) (struct{}, error) { return struct{}{}, s.db.PingContext(ctx) }); err == nil {
			s.mayBeUnreachable.Store(false)
		} else if s.scheduler.sleep(ctx, delay); ctx.Err() != nil {
			return fmt.Errorf("%w while PostgreSQL was unreachable: %s", context.Cause(ctx), err.Error())
		}
	}
	return nil
}
