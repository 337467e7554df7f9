package booking

import (
	"context"
	"fmt"
	"time"

	"github.com/gulmarfreight/callkernel"
)

// customsTimeout is how long a booking waits for a customs officer.
const customsTimeout = 20 * time.Minute

// The errors of a booking that needs customs.
var (
	ErrCustomsRefused = callkernel.NewError("customs_refused", "a customs officer has refused the booking")
	ErrCustomsTimeout = callkernel.NewError("customs_timeout", "no customs officer has decided in time")
)

// Decision is a customs officer's answer to a booking.
type Decision struct {
	Booking    string `json:"booking"`
	Officer    string `json:"officer"`
	IsApproved bool   `json:"approved"`
}

// Decide is routed like Create, and can safely be repeated. It changes nothing once the booking is no longer open.
var Decide = callkernel.NewMethod[Decision, Booking]("booking", "decide")

var customsDecision = callkernel.NewSignal[Decision]("customs-decision")

// decideBooking saves the decision and signals it in one transaction. The booking need not have reached its wait yet.
func decideBooking(ctx context.Context, tx *callkernel.Tx, decision Decision) (Booking, error) {
	booking, err := getBooking(ctx, tx, decision.Booking)
	switch {
	case err != nil:
		return booking, err
	case !booking.Request.NeedsCustoms:
		return booking, callkernel.Permanent(fmt.Errorf("%w: the booking needs no customs decision", ErrInvalid))
	case booking.Decision != nil && *booking.Decision != decision:
		return booking, callkernel.Permanent(ErrConflict)
	case booking.Decision != nil || booking.State != StateOpen:
		return booking, nil
	}
	if err := customsDecision.Send(ctx, tx, booking.CallID, decision); err != nil {
		return booking, err
	}
	booking.Decision, booking.Stage = &decision, ""
	return booking, saveBooking(ctx, tx, booking)
}

// waitForCustoms returns the officer who has approved the booking. The run waits on disk meanwhile.
func waitForCustoms(ctx context.Context, run *callkernel.Run) (officer string, _ error) {
	if err := run.ReportProgress(ctx, StageCustoms); err != nil {
		return "", err
	}
	var decision Decision
	switch index, err := run.Select(ctx, "customs", customsDecision.Receive(&decision), callkernel.After(customsTimeout)); {
	case err != nil:
		return "", err
	case index == 1:
		return "", callkernel.Permanent(ErrCustomsTimeout)
	case !decision.IsApproved:
		return "", callkernel.Permanent(ErrCustomsRefused)
	}
	return decision.Officer, nil
}
