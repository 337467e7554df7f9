package main

import (
	"context"
	"database/sql"
	"time"

	_ "github.com/jackc/pgx/v5/stdlib" // The driver "pgx".
	_ "github.com/lib/pq"              // The driver "postgres".

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkernelpg"
)

const (
	postgreSQLSchema = `CREATE TABLE effects (
		sequence bigserial, instance text DEFAULT 'postgresql', kind text, key text, value text, term text DEFAULT '', created_at bigint DEFAULT 0)`
	postgreSQLRetention = 10 * time.Second
)

// openStore connects the caller through lib/pq and the callee through pgx. It waits through an outage of the server.
func openStore(ctx context.Context, url, service string) (*sql.DB, *callkernelpg.Store, error) {
	db, err := sql.Open(map[string]string{callerService: "postgres", calleeService: "pgx"}[service], url)
	if err != nil {
		return nil, nil, err
	}
	db.SetMaxIdleConns(32)
	db.SetMaxOpenConns(48)
	for ; ; time.Sleep(100 * time.Millisecond) {
		store, err := callkernelpg.Open(ctx, db, service, callkernelpg.Options{Retention: postgreSQLRetention})
		if err == nil || ctx.Err() != nil {
			return db, store, err
		}
	}
}

func insertPostgreSQLEffect(ctx context.Context, tx *sql.Tx, kind, key, value string) (result receipt, err error) {
	err = tx.QueryRowContext(ctx, `INSERT INTO effects (kind, key, value) VALUES ($1, $2, $3) RETURNING instance, sequence, value`, kind, key, value).
		Scan(&result.Instance, &result.Sequence, &result.Value)
	return result, err
}

func (i *instance) registerPostgreSQLHandlers(ctx context.Context, k *callkernel.Kernel) error {
	if i.store == nil {
		return nil
	}
	attachment, err := i.store.Attach(ctx, k)
	if err != nil {
		return err
	}
	if i.options.Service == callerService {
		callkernelpg.Relay(attachment, bookMethod, func(ctx context.Context, tx *sql.Tx, result callkernelpg.Result[request, receipt]) error {
			_, err := insertPostgreSQLEffect(ctx, tx, kindResult, result.Request.Key, result.State.String())
			return err
		})
		return nil
	}
	callkernelpg.HandleTx(attachment, bookMethod, func(ctx context.Context, tx *sql.Tx, r request) (receipt, error) {
		result, err := insertPostgreSQLEffect(ctx, tx, bookMethod.String(), r.Key, "")
		time.Sleep(r.Delay)
		if err == nil && time.Now().Before(r.FailsUntil) {
			err = callkernel.Permanent(errDeclined)
		}
		return result, err
	})
	return nil
}
