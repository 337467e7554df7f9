package base

import "time"

// HoldRequest asks a callee instance to hold the runs of some calls.
type HoldRequest struct {
	// Name identifies the hold for its release. Several requests can share it.
	Name  string     `json:"name"`
	Calls []HeldCall `json:"calls"`
	// Duration is the running time of the instance after which the hold expires.
	Duration time.Duration `json:"duration_ns"`
	// Interrupts also ends the current attempts, as a deploy does. Otherwise those continue until they wait.
	Interrupts bool `json:"interrupts,omitzero"`
}

// The limits of a HoldRequest.
const (
	MaxHeldCalls    = 2000
	MaxHoldDuration = 24 * time.Hour
)

// Validate checks the fields.
func (r *HoldRequest) Validate() error {
	switch {
	case r.Name == "" || len(r.Name) > MaxNameBytes:
		return Errorf(CodeInvalidArgument, "the name of a hold has %d bytes; it needs 1 to %d", len(r.Name), MaxNameBytes)
	case len(r.Calls) > MaxHeldCalls:
		return Errorf(CodeInvalidArgument, "the hold has %d calls; the limit of one request is %d", len(r.Calls), MaxHeldCalls)
	case r.Duration <= 0 || r.Duration > MaxHoldDuration:
		return Errorf(CodeInvalidArgument, "the duration %s of a hold is not positive, or exceeds %s", r.Duration, MaxHoldDuration)
	}
	return nil
}

// HeldCall identifies a call, and says where its run is.
type HeldCall struct {
	CallID CallID `json:"call_id"`
	// RunID is the id of the callee's record, or 0 if the caller does not know it. A HoldReport needs it to cover a run that waits on disk.
	RunID RecordID `json:"run_id,omitzero"`
	// Service and Callee say which instances need the request. Callee is empty if any instance of Service can get the call.
	Service string `json:"service,omitzero"`
	Callee  string `json:"callee,omitzero"`
}

// HoldReport describes the open runs that an instance has of the calls in a HoldRequest.
type HoldReport struct {
	// CancelDisabled lists the runs that are past DisableCancel, which are not held.
	CancelDisabled []CallID `json:"cancel_disabled,omitzero"`
	// Children are the open calls that a cancel of the other runs would cancel too.
	Children []HeldCall `json:"children,omitzero"`
}
