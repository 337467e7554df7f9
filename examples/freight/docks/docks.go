// Package docks reserves and releases slots at loading docks. It shows a long handler that sleeps
// across restarts.
package docks

import (
	"context"
	"time"

	"github.com/gulmarfreight/callkernel"
)

// Schema creates the service's table.
const Schema = `CREATE TABLE IF NOT EXISTS slots (number INTEGER PRIMARY KEY AUTOINCREMENT, dock TEXT NOT NULL, booking TEXT NOT NULL)`

// Request asks for a slot.
type Request struct {
	Booking string
	Dock    string
	// ApprovalDelay simulates the time that the dock's staff take to approve the request.
	ApprovalDelay time.Duration
}

// Slot is a reserved position in a dock's queue.
type Slot struct {
	Dock   string `json:"dock"`
	Number int64  `json:"number"`
}

// The methods of the service. Their routing key is the dock.
var (
	Reserve = callkernel.NewMethod[Request, Slot]("docks", "reserve")
	Release = callkernel.NewMethod[Slot, struct{}]("docks", "release")
)

// Register registers the service's handlers.
func Register(k *callkernel.Kernel) {
	Reserve.Handle(k, reserveSlot)
	Release.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, slot Slot) (struct{}, error) {
		_, err := tx.ExecContext(ctx, "DELETE FROM slots WHERE number = ?", slot.Number)
		return struct{}{}, err
	})
}

func reserveSlot(ctx context.Context, run *callkernel.Run, request Request) (callkernel.CommitFunc[Slot], error) {
	if err := run.Sleep(ctx, "approval", request.ApprovalDelay); err != nil {
		return nil, err
	}
	return func(ctx context.Context, tx *callkernel.Tx) (slot Slot, err error) {
		err = tx.QueryRowContext(ctx, "INSERT INTO slots (dock, booking) VALUES (?, ?) RETURNING dock, number",
			request.Dock, request.Booking).Scan(&slot.Dock, &slot.Number)
		return slot, err
	}, nil
}
