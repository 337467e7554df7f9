// Package history defines the messages between the clients and the nodes of historycheck, and the record of a run.
package history

import "golang.org/x/sys/unix"

// Time is a reading of CLOCK_MONOTONIC in nanoseconds, which all processes of a machine share.
type Time int64

// Now returns the current Time.
func Now() Time {
	var reading unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &reading); err != nil {
		panic(err)
	}
	return Time(reading.Nano())
}

// Operation is one request of a client and its response.
type Operation struct {
	Node, Service string
	Start, End    Time
	Request       Request
	Response      Response
}

// RowKind says which transaction function has inserted a row.
type RowKind string

// The kinds of rows.
const (
	// CallRow commits with a Call, and CancelRow with a Tx.Cancel.
	CallRow   RowKind = "call"
	CancelRow RowKind = "cancel"
	// EffectRow is the effect of any handler.
	EffectRow RowKind = "effect"
	ResultRow RowKind = "result"
	AbortRow  RowKind = "abort"
	TimerRow  RowKind = "timer"
)

// Row is a row of the services' table, which has no unique constraint and is never updated.
type Row struct {
	Kind RowKind
	// Instance and Index say where the row is stored.
	Instance string
	Index    int64
	Order    Order
	CallID   string
	// Receipt is the response of an EffectRow, or the one that the hook of a ResultRow has got.
	Receipt Receipt `json:",omitzero"`
	// State is the one that the hook of a ResultRow or an AbortRow has got.
	State State `json:",omitzero"`
	// StepNonce, ChildNonces and Signals are what the steps of Book have returned to the attempt that committed.
	StepNonce   uint64   `json:",omitzero"`
	ChildNonces []uint64 `json:",omitzero"`
	Signals     []int    `json:",omitzero"`
}

// EventKind is a point that a long handler or its hook has reached.
type EventKind string

// The kinds of events.
const (
	StepExecuted   EventKind = "step_executed"
	StepReturned   EventKind = "step_returned"
	CancelDisabled EventKind = "cancel_disabled"
	AbortExecuted  EventKind = "abort_executed"
)

// Event is outside work of a handler. It is stored apart from the node's disk, so no fault loses it.
type Event struct {
	Kind           EventKind
	Token, CallID  string
	IdempotencyKey string `json:",omitzero"`
	Nonce          uint64 `json:",omitzero"`
}

// Fault is one injected fault.
type Fault struct {
	Name, Service string
	Start, End    Time
}

// Outage is a period in which Nodes of Service must commit nothing, because they lack a majority or their lock.
type Outage struct {
	Service string
	Nodes   []string
	// IsServiceWide says that no other node of Service may answer either.
	IsServiceWide bool
	Start, End    Time
}

// Record is everything that the checker knows of a run.
type Record struct {
	// HasShortRetention says that finished calls may expire during the run.
	HasShortRetention bool
	Operations        []Operation
	Events            []Event
	Faults            []Fault
	Outages           []Outage
	// Kills are the periods in which exactly one process of a service was down.
	Kills []Fault
	// UnexpectedExits describes each process that has ended without a signal from the driver.
	UnexpectedExits []string
	// Rows are read after the load, and RowsAfterPowerLoss once more after a power loss of all hosts.
	Rows, RowsAfterPowerLoss []Row
}
