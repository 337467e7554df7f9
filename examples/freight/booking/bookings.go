package booking

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"time"
	"unicode/utf8"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/examples/freight/trucks"
)

// Schema creates the service's table, which stores each Booking as JSON.
const Schema = `CREATE TABLE IF NOT EXISTS bookings (id TEXT PRIMARY KEY, document TEXT NOT NULL)`

const (
	// timeout cancels a booking that is still open.
	timeout      = time.Hour
	maxNameBytes = 64
)

// The errors of Create, Get and Cancel.
var (
	ErrInvalid  = errors.New("invalid booking")
	ErrNotFound = errors.New("no booking has this id")
	ErrConflict = errors.New("a booking with this id and other values exists")
)

// Request is what a customer asks for. The customer chooses ID, so a repeated request is harmless.
type Request struct {
	ID      string `json:"id"`
	Truck   string `json:"truck"`
	Pallets int64  `json:"pallets"`
	Card    string `json:"card"`
	Dock    string `json:"dock"`
	// ApprovalSeconds is how long the simulated dock takes to answer.
	ApprovalSeconds float64 `json:"approval_seconds,omitzero"`
}

// GetApprovalDelay returns ApprovalSeconds as a duration.
func (r Request) GetApprovalDelay() time.Duration {
	return time.Duration(r.ApprovalSeconds * float64(time.Second))
}

func (r Request) validate() error {
	for _, field := range [][2]string{{"id", r.ID}, {"truck", r.Truck}, {"card", r.Card}, {"dock", r.Dock}} {
		if size := len(field[1]); size == 0 || size > maxNameBytes {
			return fmt.Errorf("%w: %s has %d bytes; it needs 1 to %d", ErrInvalid, field[0], size, maxNameBytes)
		}
		if !utf8.ValidString(field[1]) {
			return fmt.Errorf("%w: %s is not valid UTF-8", ErrInvalid, field[0])
		}
	}
	if r.Pallets < 1 || r.Pallets > trucks.Capacity {
		return fmt.Errorf("%w: pallets is %d; it must be 1 to %d", ErrInvalid, r.Pallets, trucks.Capacity)
	}
	if r.ApprovalSeconds < 0 || r.ApprovalSeconds > timeout.Seconds() {
		return fmt.Errorf("%w: approval_seconds is %g; it must be 0 to %g", ErrInvalid, r.ApprovalSeconds, timeout.Seconds())
	}
	return nil
}

// State is the state of a booking.
type State string

// The states of a booking. A confirmed booking can still be cancelled.
const (
	StateOpen       State = "open"
	StateCancelling State = "cancelling"
	StateConfirmed  State = "confirmed"
	StateFailed     State = "failed"
	StateCancelled  State = "cancelled"
)

// IsFinished reports whether the booking's call has ended.
func (s State) IsFinished() bool {
	return s == StateConfirmed || s == StateFailed || s == StateCancelled
}

// Status is what a customer sees while waiting.
type Status struct {
	State State `json:"state"`
	// Stage is set in StateOpen, once the booking has started.
	Stage string `json:"stage,omitzero"`
	// Error is the code of a failure or of the timeout.
	Error callkernel.Code `json:"error,omitzero"`
}

// Booking is a request and its outcome.
type Booking struct {
	Status
	Request      Request           `json:"request"`
	CallID       callkernel.CallID `json:"call_id"`
	Confirmation *Confirmation     `json:"confirmation,omitzero"`
}

// Create saves a booking and its call in one transaction, so neither exists without the other.
func Create(ctx context.Context, k *callkernel.Kernel, request Request) error {
	if err := request.validate(); err != nil {
		return err
	}
	return k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		existing, err := loadBooking(ctx, tx, request.ID)
		if err == nil && existing.Request != request {
			return ErrConflict
		}
		if !errors.Is(err, ErrNotFound) {
			return err
		}
		callID, err := book.Call(ctx, tx, request, callkernel.WithTimeout(timeout))
		if err != nil {
			return err
		}
		return saveBooking(ctx, tx, Booking{Status: Status{State: StateOpen}, Request: request, CallID: callID})
	})
}

// Get returns a booking with its current stage.
func Get(ctx context.Context, k *callkernel.Kernel, id string) (booking Booking, err error) {
	err = k.View(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
		if booking, err = loadBooking(ctx, tx, id); err != nil || booking.State != StateOpen {
			return err
		}
		status, err := tx.GetStatus(ctx, booking.CallID)
		booking.Stage = status.Progress
		return err
	})
	return booking, err
}

// Cancel stops an open booking or undoes a confirmed one.
func Cancel(ctx context.Context, k *callkernel.Kernel, id string) error {
	return k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		booking, err := loadBooking(ctx, tx, id)
		if booking.State == StateConfirmed {
			return undoBooking(ctx, tx, booking)
		}
		if booking.State != StateOpen {
			return err
		}
		if _, err := tx.Cancel(ctx, booking.CallID); err != nil {
			return err
		}
		booking.State = StateCancelling
		return saveBooking(ctx, tx, booking)
	})
}

// finishBooking commits together with the final state of the booking's call.
func finishBooking(ctx context.Context, tx *callkernel.Tx, result callkernel.Result[Request, Confirmation]) error {
	booking, err := loadBooking(ctx, tx, result.Request.ID)
	if err != nil {
		return err
	}
	switch code := callkernel.GetCode(result.Err); {
	case result.State == callkernel.StateDone:
		booking.Confirmation = &result.Response
		if booking.State == StateCancelling { // The call was done before the cancel arrived.
			return undoBooking(ctx, tx, booking)
		}
		booking.State = StateConfirmed
	case code == callkernel.CodeCancelled:
		booking.State = StateCancelled
	default:
		booking.State, booking.Error = StateFailed, code
	}
	return saveBooking(ctx, tx, booking)
}

func undoBooking(ctx context.Context, tx *callkernel.Tx, booking Booking) error {
	booking.State = StateCancelled
	return errors.Join(
		releaseSpace(ctx, tx, booking.Confirmation.Space),
		refundDeposit(ctx, tx, booking.Confirmation.Receipt),
		releaseSlot(ctx, tx, booking.Confirmation.Slot),
		saveBooking(ctx, tx, booking))
}

func loadBooking(ctx context.Context, tx *callkernel.Tx, id string) (booking Booking, err error) {
	var document []byte
	switch err = tx.QueryRowContext(ctx, "SELECT document FROM bookings WHERE id = ?", id).Scan(&document); {
	case errors.Is(err, sql.ErrNoRows):
		err = ErrNotFound
	case err == nil:
		err = json.Unmarshal(document, &booking)
	}
	return booking, err
}

func saveBooking(ctx context.Context, tx *callkernel.Tx, booking Booking) error {
	document, err := json.Marshal(booking)
	if err == nil {
		_, err = tx.ExecContext(ctx, "INSERT INTO bookings VALUES (?1, ?2) ON CONFLICT DO UPDATE SET document = ?2", booking.Request.ID, string(document))
	}
	return err
}
