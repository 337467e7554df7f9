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

// The errors of Create, Get, Cancel and Decide. They have codes, so they reach a caller on another node.
var (
	ErrInvalid  = callkernel.NewError("invalid_booking", "the request is not valid")
	ErrNotFound = callkernel.NewError("booking_not_found", "no booking has this id")
	ErrConflict = callkernel.NewError("booking_conflict", "a booking with this id and other values exists")
)

// The methods and the query that work on a booking's row. Their routing key is the booking's id, so they reach the instance that has
// the row, whichever node runs it. Each returns the booking as it is afterwards, and can safely be repeated.
var (
	Create = callkernel.NewMethod[Request, Booking]("booking", "create")
	Get    = callkernel.NewQuery[string, Booking]("booking", "get")
	Cancel = callkernel.NewMethod[string, Booking]("booking", "cancel")
)

// Request is what a customer asks for. The customer chooses ID, so a repeated request is harmless.
type Request struct {
	ID      string `json:"id"`
	Truck   string `json:"truck"`
	Pallets int64  `json:"pallets"`
	Card    string `json:"card"`
	Dock    string `json:"dock"`
	// Customer, if set, keeps the booking from waiting behind another customer's. IsExpress puts it before all others.
	Customer  string `json:"customer,omitzero"`
	IsExpress bool   `json:"express,omitzero"`
	// NeedsCustoms makes the booking wait for a Decision.
	NeedsCustoms bool `json:"customs,omitzero"`
	// ApprovalSeconds is how long the simulated dock takes to answer.
	ApprovalSeconds float64 `json:"approval_seconds,omitzero"`
}

// GetApprovalDelay returns ApprovalSeconds as a duration.
func (r Request) GetApprovalDelay() time.Duration {
	return time.Duration(r.ApprovalSeconds * float64(time.Second))
}

func (r Request) validate() error {
	for _, field := range [][2]string{{"id", r.ID}, {"truck", r.Truck}, {"card", r.Card}, {"dock", r.Dock}} {
		if err := validateName(field[0], field[1]); err != nil {
			return err
		}
	}
	if err := validateName("customer", r.Customer); err != nil && r.Customer != "" {
		return err
	}
	if r.Pallets < 1 || r.Pallets > trucks.Capacity {
		return fmt.Errorf("%w: pallets is %d; it must be 1 to %d", ErrInvalid, r.Pallets, trucks.Capacity)
	}
	if r.ApprovalSeconds < 0 || r.ApprovalSeconds > timeout.Seconds() {
		return fmt.Errorf("%w: approval_seconds is %g; it must be 0 to %g", ErrInvalid, r.ApprovalSeconds, timeout.Seconds())
	}
	return nil
}

func validateName(field, value string) error {
	if len(value) == 0 || len(value) > maxNameBytes {
		return fmt.Errorf("%w: %s has %d bytes; it needs 1 to %d", ErrInvalid, field, len(value), maxNameBytes)
	}
	if !utf8.ValidString(value) {
		return fmt.Errorf("%w: %s is not valid UTF-8", ErrInvalid, field)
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
	Decision     *Decision         `json:"decision,omitzero"`
	Confirmation *Confirmation     `json:"confirmation,omitzero"`
}

// createBooking saves a booking and its call in one transaction, so neither exists without the other.
func createBooking(ctx context.Context, tx *callkernel.Tx, request Request) (Booking, error) {
	if err := request.validate(); err != nil {
		return Booking{}, callkernel.Permanent(err)
	}
	existing, err := loadBooking(ctx, tx, request.ID)
	if err == nil && existing.Request != request {
		return Booking{}, callkernel.Permanent(ErrConflict)
	}
	if !errors.Is(err, ErrNotFound) {
		return existing, err
	}
	callID, err := book.Call(ctx, tx, request, request.listCallOptions()...)
	if err != nil {
		return Booking{}, err
	}
	booking := Booking{Status: Status{State: StateOpen}, Request: request, CallID: callID}
	return booking, saveBooking(ctx, tx, booking)
}

// listCallOptions returns the options of the workflow. Its children, such as the charge, inherit the priority and the fairness key.
func (r Request) listCallOptions() []callkernel.CallOption {
	options := []callkernel.CallOption{callkernel.WithTimeout(timeout), callkernel.WithLabel("booking", r.ID)}
	if r.Customer != "" {
		options = append(options, callkernel.WithFairnessKey(r.Customer))
	}
	if r.IsExpress {
		options = append(options, callkernel.WithPriority(1))
	}
	return options
}

// getBooking returns a booking with its current stage.
func getBooking(ctx context.Context, tx *callkernel.Tx, id string) (Booking, error) {
	booking, err := loadBooking(ctx, tx, id)
	if errors.Is(err, ErrNotFound) {
		return booking, callkernel.Permanent(err)
	}
	if err != nil || booking.State != StateOpen && booking.State != StateFailed {
		return booking, err
	}
	status, err := tx.GetStatus(ctx, booking.CallID)
	if err == nil && !status.RedrivenAs.IsZero() { // An operator has re-driven the failed booking.
		booking.Status, booking.CallID = Status{State: StateOpen}, status.RedrivenAs
		status, err = tx.GetStatus(ctx, booking.CallID)
	}
	if booking.State == StateFailed && (err == nil || errors.Is(err, callkernel.ErrExpired)) {
		return booking, nil
	}
	booking.Stage = status.Progress
	return booking, err
}

// cancelBooking stops an open booking or undoes a confirmed one.
func cancelBooking(ctx context.Context, tx *callkernel.Tx, id string) (Booking, error) {
	booking, err := getBooking(ctx, tx, id)
	switch {
	case err != nil:
	case booking.State == StateConfirmed:
		err = undoBooking(ctx, tx, &booking)
	case booking.State == StateOpen:
		booking.Status = Status{State: StateCancelling}
		if _, err = tx.Cancel(ctx, booking.CallID); err == nil {
			err = saveBooking(ctx, tx, booking)
		}
	case booking.State == StateFailed: // The cancel prevents a re-drive.
		if _, err = tx.Cancel(ctx, booking.CallID); errors.Is(err, callkernel.ErrExpired) {
			err = nil
		}
	}
	return booking, err
}

// finishBooking commits together with the final state of the booking's call.
func finishBooking(ctx context.Context, tx *callkernel.Tx, result callkernel.Result[Request, Confirmation]) error {
	booking, err := loadBooking(ctx, tx, result.Request.ID)
	if err != nil {
		return err
	}
	booking.CallID, booking.Error = result.CallID, "" // The call may be a re-drive.
	switch code := callkernel.GetCode(result.Err); {
	case result.State == callkernel.StateDone:
		booking.Confirmation = &result.Response
		if booking.State == StateCancelling { // The call was done before the cancel arrived.
			return undoBooking(ctx, tx, &booking)
		}
		booking.State = StateConfirmed
	case code == callkernel.CodeCancelled:
		booking.State = StateCancelled
	default:
		booking.State, booking.Error = StateFailed, code
	}
	return saveBooking(ctx, tx, booking)
}

func undoBooking(ctx context.Context, tx *callkernel.Tx, booking *Booking) error {
	booking.State = StateCancelled
	return errors.Join(
		releaseSpace(ctx, tx, booking.Confirmation.Space),
		refundDeposit(ctx, tx, booking.Confirmation.Receipt),
		releaseSlot(ctx, tx, booking.Confirmation.Slot),
		saveBooking(ctx, tx, *booking))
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
