// Package provider is a stand-in for a payment provider. It does not use callkernel.
package provider

import (
	"cmp"
	"context"
	"database/sql"
	"errors"

	_ "modernc.org/sqlite" // The driver of database/sql.
)

// The cards that behave differently from all others.
const (
	// DeclinedCard is the card for which every charge fails.
	DeclinedCard = "declined"
	// ClosedCard is the card whose account closes after a charge, so that every refund fails.
	ClosedCard = "closed"
	// TransferCard stands for a bank transfer, whose outcome a webhook reports later.
	TransferCard = "transfer"
)

var errAccountClosed = errors.New("the account is closed")

// ErrDeclined means that the provider refused a charge and took no money.
var ErrDeclined = errors.New("charge declined")

// Payment is an amount to take from a card.
type Payment struct {
	Booking string `json:"booking"`
	Card    string `json:"card"`
	Cents   int64  `json:"cents"`
	// Reference ends the URL of the webhook of a transfer.
	Reference string `json:"reference,omitzero"`
}

// API is the provider's interface. Both methods are idempotent by key.
type API interface {
	Charge(ctx context.Context, key string, payment Payment) error
	// Refund returns the money of the charge with key. If there is none yet, it voids the key, because
	// a request can still be in transit, or be sent by a node that was paused and does not know that it has been replaced.
	Refund(ctx context.Context, key string) error
}

// Ledger implements API on the provider's own database.
type Ledger struct{ *sql.DB }

// OpenLedger opens or creates the SQLite database at path, which can be ":memory:".
func OpenLedger(path string) (Ledger, error) {
	database, err := sql.Open("sqlite", path)
	if err != nil {
		return Ledger{}, err
	}
	database.SetMaxOpenConns(1)
	if _, err := database.Exec(`PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL;
		CREATE TABLE IF NOT EXISTS charges (key TEXT PRIMARY KEY, booking TEXT, cents INTEGER, is_refunded BOOLEAN);
		CREATE TABLE IF NOT EXISTS closed_accounts (key TEXT PRIMARY KEY);
		CREATE TABLE IF NOT EXISTS transfers (reference TEXT PRIMARY KEY, is_reported BOOLEAN)`); err != nil {
		return Ledger{}, errors.Join(err, database.Close())
	}
	return Ledger{database}, nil
}

// Charge implements API. Like Refund, it completes even if its client has disconnected.
func (l Ledger) Charge(_ context.Context, key string, payment Payment) error {
	if payment.Card == DeclinedCard {
		return ErrDeclined
	}
	var isRefunded bool
	err := l.QueryRow("INSERT INTO charges VALUES (?, ?, ?, FALSE) ON CONFLICT DO UPDATE SET key = key RETURNING is_refunded",
		key, payment.Booking, payment.Cents).Scan(&isRefunded)
	if isRefunded {
		return ErrDeclined
	}
	if err == nil && payment.Card == TransferCard {
		_, err = l.Exec("INSERT OR IGNORE INTO transfers VALUES (?, FALSE)", payment.Reference)
	}
	if err == nil && payment.Card == ClosedCard {
		_, err = l.Exec("INSERT OR IGNORE INTO closed_accounts VALUES (?)", key)
	}
	return err
}

// Refund implements API.
func (l Ledger) Refund(_ context.Context, key string) error {
	var isClosed bool
	if err := l.QueryRow("SELECT EXISTS (SELECT 1 FROM closed_accounts WHERE key = ?)", key).Scan(&isClosed); err != nil || isClosed {
		return cmp.Or(err, errAccountClosed)
	}
	_, err := l.Exec("INSERT INTO charges (key, is_refunded) VALUES (?, TRUE) ON CONFLICT DO UPDATE SET is_refunded = TRUE", key)
	return err
}
