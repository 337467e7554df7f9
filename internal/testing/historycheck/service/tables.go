package main

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/historycheck/history"
)

func createTables(ctx context.Context, tx *callkernel.Tx) error {
	_, rowsErr := tx.ExecContext(ctx, "CREATE TABLE IF NOT EXISTS history_rows (content TEXT)")
	_, accountsErr := tx.ExecContext(ctx, "CREATE TABLE IF NOT EXISTS accounts (account TEXT PRIMARY KEY, sequence INTEGER, nonce INTEGER)")
	return errors.Join(rowsErr, accountsErr)
}

func insertRow(ctx context.Context, tx *callkernel.Tx, row history.Row) error {
	content, err := json.Marshal(row)
	if err != nil {
		return err
	}
	_, err = tx.ExecContext(ctx, "INSERT INTO history_rows VALUES (?)", string(content))
	return err
}

func listRows(ctx context.Context, tx *callkernel.Tx, instance string) (rows []history.Row, _ error) {
	cursor, err := tx.QueryContext(ctx, "SELECT rowid, content FROM history_rows ORDER BY rowid")
	if err != nil {
		return nil, err
	}
	defer cursor.Close()
	for cursor.Next() {
		var (
			row     history.Row
			index   int64
			content []byte
		)
		if err := errors.Join(cursor.Scan(&index, &content), json.Unmarshal(content, &row)); err != nil {
			return nil, err
		}
		row.Instance, row.Index = instance, index
		rows = append(rows, row)
	}
	return rows, cursor.Err()
}

func advanceAccount(ctx context.Context, tx *callkernel.Tx, account string, nonce uint64) (sequence int64, err error) {
	err = tx.QueryRowContext(ctx, `INSERT INTO accounts VALUES (?, 1, ?)
		ON CONFLICT DO UPDATE SET sequence = sequence + 1, nonce = excluded.nonce RETURNING sequence`, account, int64(nonce)).Scan(&sequence)
	return sequence, err
}

// readAccount returns the sequence number and the nonce of the account's latest effect.
func readAccount(ctx context.Context, tx *callkernel.Tx, account string) (latest history.Receipt, _ error) {
	err := tx.QueryRowContext(ctx, "SELECT sequence, nonce FROM accounts WHERE account = ?", account).Scan(&latest.Sequence, &latest.Nonce)
	if errors.Is(err, sql.ErrNoRows) {
		return latest, nil
	}
	return latest, err
}
