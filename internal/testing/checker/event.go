// Package checker checks a history against the guarantees G1 to G8. It imports no kernel logic.
//
// A history has two independent sources. Rows are what the application committed, read from the
// databases after the run. Observations are what clients, handlers and the network saw, recorded
// outside the databases while it ran. A [Checker] groups both by call and applies every rule to
// each group.
package checker

import (
	"fmt"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/binenc"
)

// Kind says what an Event records.
type Kind uint8

// The kinds of observations, and then of rows.
const (
	// KindCommitted: the caller was told that the call is saved.
	KindCommitted Kind = iota
	// KindRolledBack: the client rolled back the transaction that made the call.
	KindRolledBack
	// KindRefused: the kernel refused the call or its transaction with Code.
	KindRefused
	// KindStatus: the caller saw State, at Revision if that is not 0.
	KindStatus
	// KindLookupFailed: a lookup of the call returned Code.
	KindLookupFailed
	// KindCancelCommitted: the caller was told that cancel request Number is saved.
	KindCancelCommitted
	// KindCancelOutcome: cancel request Number reported State, and FlagStopped if it stopped the call.
	KindCancelOutcome
	// KindAttemptStarted: attempt Number of a long handler started.
	KindAttemptStarted
	// KindStepSaved: step Number returned the saved result Digest.
	KindStepSaved
	// KindCancelDisabled: DisableCancel succeeded.
	KindCancelDisabled
	// KindRunEnded: the callee sent or stored the final State of the run with id Number.
	KindRunEnded

	// KindCallRow is the business row of the transaction that made the call.
	KindCallRow
	// KindCancelRow is the business row of the transaction that made cancel request Number.
	KindCancelRow
	// KindResultRow is the row of the OnResult hook.
	KindResultRow
	// KindCompensationRow is the row of the OnCompensate hook.
	KindCompensationRow
	// KindEffectRow is the handler's effect.
	KindEffectRow
	// KindAbortRow is the row of the OnAbort hook.
	KindAbortRow
	// KindTimerSetRow is the row of the transaction that set a timer.
	KindTimerSetRow
	// KindTimerStoppedRow is the row of a transaction in which Timer.Cancel returned true.
	KindTimerStoppedRow
	// KindTimerFiredRow is the row of the OnFire hook.
	KindTimerFiredRow

	kindCount
)

var kindNames = [kindCount]string{
	"committed", "rolled_back", "refused", "status", "lookup_failed", "cancel_committed", "cancel_outcome",
	"attempt_started", "step_saved", "cancel_disabled", "run_ended",
	"call_row", "cancel_row", "result_row", "compensation_row", "effect_row", "abort_row",
	"timer_set_row", "timer_stopped_row", "timer_fired_row",
}

func (k Kind) String() string { return kindNames[k] }

// Flags is a set of boolean properties of an Event.
type Flags uint16

// The flags.
const (
	// FlagStopped marks the outcome of a cancel request that stopped its call.
	FlagStopped Flags = 1 << iota
	// FlagDeadline marks a call that has a deadline.
	FlagDeadline
	// FlagIdempotent marks a call that has an idempotency key, which is derived from its Token.
	FlagIdempotent
	// FlagDetached marks a detached child.
	FlagDetached
	// FlagResultHook marks a call whose method has an OnResult hook.
	FlagResultHook
	// FlagMayFail marks a call whose request allows it to end failed.
	FlagMayFail
	// FlagMustFail marks a call whose handler never succeeds.
	FlagMustFail
	// FlagHookFails marks a call whose hooks fail at first, and so commit after its final state.
	FlagHookFails
	// FlagDelayed marks a call that its plan makes wait, for example for a retry or an ordering key.
	FlagDelayed
	// FlagLost marks a row that was committed and then lost in a [Loss].
	FlagLost
	// FlagHasChildren marks a call whose handler makes child calls, and returns their errors.
	FlagHasChildren
	// FlagMayDeadlock marks a child that has an ordering key, and each ancestor that waits for it.
	FlagMayDeadlock
)

var flagNames = []string{
	"stopped", "deadline", "idempotent", "detached", "result_hook", "may_fail", "must_fail", "hook_fails", "delayed", "lost", "has_children",
	"may_deadlock",
}

// Event is one row or observation. Fields that do not apply to its Kind, or are unknown, are zero.
type Event struct {
	Kind  Kind
	State base.State
	Flags Flags
	// Time is read from a clock that faults do not step. Rules use it only to match calls to a Loss.
	Time base.WallTime
	// Instance is where the event happened, and Peer is the other side of the call.
	Instance, Peer string
	CallID         base.CallID
	// Parent is the call whose run made this child call.
	Parent base.CallID
	// Token identifies the application's request independently of CallID.
	Token    uint64
	Revision uint64
	Number   uint64
	// Digest is a hash of the request and the response of a done call.
	Digest uint64
	// OrderingKey is a hash of the caller, the called service and the ordering key.
	OrderingKey uint64
	Code        base.Code
	// Owner is the instance on which the effect has to be.
	Owner string
	// ScheduledAt is the call's planned start.
	ScheduledAt base.WallTime
	// HandlerNanoseconds is the time that the call spent in its handler.
	HandlerNanoseconds int64
}

// Recorder receives events. The status observations of one call must arrive in the order in which
// they were made.
type Recorder interface {
	Record(event Event)
}

// HasFlag reports whether any of flags is set.
func (e *Event) HasFlag(flags Flags) bool { return e.Flags&flags != 0 }

// AppendEvent appends the encoding of event to buffer.
func AppendEvent(buffer []byte, event *Event) []byte {
	encoder := binenc.NewEncoder(buffer)
	event.codeFields(&encoder)
	return encoder.Buffer()
}

// DecodeEvent overwrites event with the first event in data.
func DecodeEvent(data []byte, event *Event) error {
	decoder := binenc.NewDecoder(data)
	event.codeFields(&decoder)
	if err := decoder.Err(); err != nil {
		return fmt.Errorf("decode event: %w", err)
	}
	if event.Kind >= kindCount {
		return fmt.Errorf("decode event: unknown kind %d", event.Kind)
	}
	return nil
}

func (e *Event) codeFields(c *binenc.Coder) {
	binenc.Uint(c, &e.Kind)
	binenc.Uint(c, &e.State)
	binenc.Uint(c, &e.Flags)
	binenc.Fixed64(c, &e.Time)
	binenc.String(c, &e.Instance)
	binenc.String(c, &e.Peer)
	c.CallID(&e.CallID)
	binenc.Uint(c, &e.Parent.Epoch)
	binenc.Uint(c, &e.Parent.Counter)
	binenc.Uint(c, &e.Token)
	binenc.Uint(c, &e.Revision)
	binenc.Uint(c, &e.Number)
	binenc.Uint(c, &e.Digest)
	binenc.Uint(c, &e.OrderingKey)
	binenc.String(c, &e.Code)
	binenc.String(c, &e.Owner)
	binenc.Int(c, &e.ScheduledAt)
	binenc.Int(c, &e.HandlerNanoseconds)
}

// String returns one line of a timeline.
func (e *Event) String() string {
	var line strings.Builder
	fmt.Fprintf(&line, "%s %-12s %-17s", e.Time.Time().Format("15:04:05.000000"), e.Instance, e.Kind)
	writeField(&line, "call=%s", e.CallID)
	writeField(&line, "state=%s", e.State)
	writeField(&line, "revision=%d", e.Revision)
	writeField(&line, "number=%d", e.Number)
	writeField(&line, "code=%s", e.Code)
	writeField(&line, "peer=%s", e.Peer)
	writeField(&line, "owner=%s", e.Owner)
	writeField(&line, "parent=%s", e.Parent)
	writeField(&line, "token=%x", e.Token)
	writeField(&line, "digest=%x", e.Digest)
	for index, name := range flagNames {
		if e.HasFlag(1 << index) {
			line.WriteString(" " + name)
		}
	}
	return line.String()
}

func writeField[T comparable](line *strings.Builder, format string, value T) {
	if value != *new(T) {
		fmt.Fprintf(line, " "+format, value)
	}
}
