package base

import (
	"cmp"
	"time"
	"unicode/utf8"
)

// MaxReasonBytes bounds the reason of a pause or a termination, and the name of its operator.
const MaxReasonBytes = 1024

// PauseRequest asks a callee instance to start no attempt of a method.
type PauseRequest struct {
	// Method is "SERVICE.NAME", or empty for every method of the instance.
	Method string `json:"method,omitzero"`
	Reason string `json:"reason,omitzero"`
	// Force accepts a Method for which the instance has no handler.
	Force bool `json:"force,omitzero"`
	// Operator is set by the admin server.
	Operator string `json:"-"`
}

// Validate checks the texts.
func (r *PauseRequest) Validate() error { return validateAttribution(r.Reason, r.Operator) }

// Pause describes a stored pause.
type Pause struct {
	// Method is that of the PauseRequest.
	Method   string    `json:"method,omitzero"`
	Reason   string    `json:"reason,omitzero"`
	Operator string    `json:"operator,omitzero"`
	PausedAt time.Time `json:"paused_at"`
	// RunningAttempts counts the attempts that started earlier, and have neither returned nor reached a durable wait.
	// An earlier leader of the instance counts as one while it may still run an attempt of any method.
	RunningAttempts int `json:"running_attempts"`
}

// Covers reports whether the pause applies to method, which belongs to the service of its instance.
func (p *Pause) Covers(method string) bool { return p.Method == "" || p.Method == method }

// DescribeOrigin says who has paused, when and why.
func (p *Pause) DescribeOrigin() string {
	return "since " + p.PausedAt.UTC().Format(time.RFC3339) + DescribeAttribution(p.Reason, p.Operator)
}

// TerminateRequest asks a callee instance to fail the open run of a call.
type TerminateRequest struct {
	CallID CallID `json:"call_id"`
	// RunID is the id of the callee's record, or 0. It saves a search if the run waits on disk.
	RunID  RecordID `json:"run_id,omitzero"`
	Reason string   `json:"reason,omitzero"`
	// Operator is set by the admin server.
	Operator string `json:"-"`
}

// Validate checks the fields.
func (r *TerminateRequest) Validate() error {
	if r.CallID.IsZero() {
		return Errorf(CodeInvalidArgument, "the call id of the run to terminate is missing")
	}
	return validateAttribution(r.Reason, r.Operator)
}

// DescribeAttribution returns " by OPERATOR: REASON", without the parts that are empty.
func DescribeAttribution(reason, operator string) (text string) {
	if operator != "" {
		text = " by " + operator
	}
	if reason != "" {
		text += ": " + reason
	}
	return text
}

func validateAttribution(reason, operator string) error {
	validateText := func(name, text string) error {
		if len(text) > MaxReasonBytes || !utf8.ValidString(text) {
			return Errorf(CodeInvalidArgument, "the %s has %d bytes; it must be valid UTF-8 of at most %d", name, len(text), MaxReasonBytes)
		}
		return nil
	}
	return cmp.Or(validateText("reason", reason), validateText("operator", operator))
}
