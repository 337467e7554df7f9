package main

import (
	"context"
	"database/sql"
	"time"
)

// The table effects only grows, so each committed state of an instance has a prefix of its final rows. Nothing in it but the sequence is unique,
// so a repeated effect is visible. The table balances must agree with it, and bookings is the subject of repairs.
const schema = `
CREATE TABLE IF NOT EXISTS effects (
	sequence INTEGER PRIMARY KEY, instance TEXT, kind TEXT, key TEXT, value TEXT, term TEXT, created_at INTEGER, padding BLOB);
CREATE TABLE IF NOT EXISTS balances (account TEXT PRIMARY KEY, deposit_count INTEGER);
CREATE TABLE IF NOT EXISTS bookings (key TEXT PRIMARY KEY);
CREATE TABLE IF NOT EXISTS repairs (key TEXT)`

const (
	selectEffects = `SELECT sequence, instance, kind, key, value, term, created_at FROM effects`
	// "callkernel sql" adds the column instance.
	selectEffectsWithoutInstance = `SELECT sequence, kind, key, value, term, created_at FROM effects ORDER BY sequence`
)

// effect is a row of the table effects.
type effect struct {
	Sequence int64  `json:"sequence"`
	Instance string `json:"instance"`
	Kind     string `json:"kind"`
	Key      string `json:"key"`
	Value    string `json:"value"`
	// Term identifies the kernel that has inserted the row. It changes with each takeover.
	Term      string `json:"term"`
	CreatedAt int64  `json:"created_at"`
}

func (e effect) getTime() time.Time { return time.Unix(0, e.CreatedAt) }

type querier interface {
	QueryContext(ctx context.Context, query string, args ...any) (*sql.Rows, error)
}

// queryEffects runs a query with the columns of selectEffects.
func queryEffects(ctx context.Context, q querier, query string, args ...any) (effects []effect, _ error) {
	rows, err := q.QueryContext(ctx, query, args...)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	for rows.Next() {
		var e effect
		if err := rows.Scan(&e.Sequence, &e.Instance, &e.Kind, &e.Key, &e.Value, &e.Term, &e.CreatedAt); err != nil {
			return nil, err
		}
		effects = append(effects, e)
	}
	return effects, rows.Err()
}
