package history

import (
	"syscall"
	"time"
)

// Method is a method that each of the two services has.
type Method string

// The methods. Each adds one to the sequence number of its account, and stores a row with that number.
const (
	// Post has a short handler.
	Post Method = "post"
	// PostWithHook is Post with an OnResult hook.
	PostWithHook Method = "post_with_hook"
	// Work has a long handler without steps.
	Work Method = "work"
	// Book has a long handler with a Post child, a Do step, two Hold children, a sleep, signals and an OnAbort hook.
	Book Method = "book"
	// Hold is a child whose OnCompensate hook calls Release.
	Hold Method = "hold"
	// Release undoes the Hold that has the nonce Order.HoldNonce.
	Release Method = "release"
)

// The services, which run the same program and call each other and themselves.
const (
	East = "east"
	West = "west"
)

// GetOtherService returns West for East, and East for West.
func GetOtherService(service string) string {
	if service == East {
		return West
	}
	return East
}

// DeclinedCode is the code of the permanent error of an order with Fails.
const DeclinedCode = "declined"

// Order is the request of every method.
type Order struct {
	// Token is unique to the order. It is the idempotency key, and the prefix of the tokens of its children.
	Token   string
	Callee  string
	Method  Method
	Account string
	// Fails makes the handler return a permanent error after its writes, until the driver has repaired the order.
	Fails bool `json:",omitzero"`
	// IsFlaky makes one in three executions return a transient error after its writes.
	IsFlaky        bool          `json:",omitzero"`
	Duration       time.Duration `json:",omitzero"`
	DisablesCancel bool          `json:",omitzero"`
	SignalCount    int           `json:",omitzero"`
	HoldNonce      uint64        `json:",omitzero"`
}

// Receipt is the response of every method and of the query. Each execution draws its own Nonce, so a receipt identifies one execution.
type Receipt struct {
	CallID   string
	Sequence int64
	Nonce    uint64
}

// Kind is an operation of the public API.
type Kind string

// The operations that work at any node.
const (
	Submit        Kind = "Submit"
	SubmitAndWait Kind = "SubmitAndWait"
	WaitAt        Kind = "WaitAt"
	GetStatus     Kind = "Node.GetStatus"
	WatchStatus   Kind = "Node.WatchStatus"
	Cancel        Kind = "Node.Cancel"
	WaitCancel    Kind = "Node.WaitCancel"
	SubmitSignal  Kind = "Signal.Submit"
	Query         Kind = "Query.RunAt"
	CheckReady    Kind = "CheckReady"
)

// The operations on the kernel of Request.Instance, or on any kernel of the node if that is empty.
const (
	Call            Kind = "Call"
	LocalWait       Kind = "Wait"
	LocalGetStatus  Kind = "Kernel.GetStatus"
	ViewStatus      Kind = "View.GetStatus"
	ViewResult      Kind = "View.GetResult"
	UpdateStatus    Kind = "Update.GetStatus"
	FindCalls       Kind = "FindCalls"
	SendSignal      Kind = "Signal.Send"
	LocalCancel     Kind = "Tx.Cancel"
	LocalWaitCancel Kind = "Kernel.WaitCancel"
	Redrive         Kind = "Tx.Redrive"
	ListRows        Kind = "ListRows"
)

// CancelID has the fields of callkernel.CancelID.
type CancelID struct {
	CallID        string
	Number, Token uint64
}

// Request is what a client sends to a node.
type Request struct {
	Kind     Kind
	Order    Order
	Timeout  time.Duration
	Instance string   `json:",omitzero"`
	CallID   string   `json:",omitzero"`
	CancelID CancelID `json:",omitzero"`
	// CallTimeout is the argument of WithTimeout, or 0.
	CallTimeout time.Duration `json:",omitzero"`
	IsOrdered   bool          `json:",omitzero"`
	SetsTimer   bool          `json:",omitzero"`
	// RollsBack makes the transaction function return an error after its work.
	RollsBack bool `json:",omitzero"`
	// IsConflicting marks a resubmission whose Order differs from the first one with its token.
	IsConflicting bool `json:",omitzero"`
	SignalIndex   int  `json:",omitzero"`
	// ProcessSignal is sent by the node to its own process as soon as it has written a response with a final state.
	ProcessSignal syscall.Signal `json:",omitzero"`
}

// State is the text of a callkernel.State.
type State string

// The states that the checker tells apart. Open stands for pending or running, if an operation does not say which.
const (
	Open      State = "open"
	InDoubt   State = "in_doubt"
	Done      State = "done"
	Failed    State = "failed"
	Cancelled State = "cancelled"
)

// IsFinal reports whether s is Done, Failed or Cancelled.
func (s State) IsFinal() bool { return s == Done || s == Failed || s == Cancelled }

// Status is what one operation has shown of a call.
type Status struct {
	State State
	// Revision is 0 if the operation shows none. The three fields after it are then zero too.
	Revision        uint64 `json:",omitzero"`
	Attempt         int    `json:",omitzero"`
	Progress        string `json:",omitzero"`
	CancelRequested bool   `json:",omitzero"`
	ErrorCode       string `json:",omitzero"`
	// ReturnedAt is the time at which the library returned the status to the program.
	ReturnedAt Time
}

// The values of Response.ErrorCode that are not codes of the library.
const (
	// NoResponse means that the connection to the node has failed, so the operation may have taken effect.
	NoResponse = "no_response"
	// NotLocal means that the node does not run the instance, and has done nothing.
	NotLocal = "not_local"
	// RolledBack answers a request with RollsBack.
	RolledBack = "rolled_back"
	// ContextEnded means that Request.Timeout has passed.
	ContextEnded = "context_ended"
	// NotFound means that FindCalls has omitted the call.
	NotFound = "not_found"
	// Uncoded is any other error without a code.
	Uncoded = "uncoded"
)

// Response is what a client gets back.
type Response struct {
	// ErrorCode is empty if the operation has succeeded. The error of a call is in its Status.
	ErrorCode string `json:",omitzero"`
	ErrorText string `json:",omitzero"`
	// IsCommitUnknown says that the error matches ErrSyncFailed.
	IsCommitUnknown bool     `json:",omitzero"`
	Instance        string   `json:",omitzero"`
	CallID          string   `json:",omitzero"`
	CancelID        CancelID `json:",omitzero"`
	Stopped         bool     `json:",omitzero"`
	Statuses        []Status `json:",omitzero"`
	Receipt         Receipt  `json:",omitzero"`
	Rows            []Row    `json:",omitzero"`
}

// GetFinalState returns the final state that r shows, or "".
func (r *Response) GetFinalState() State {
	if count := len(r.Statuses); count > 0 && r.Statuses[count-1].State.IsFinal() {
		return r.Statuses[count-1].State
	}
	return ""
}
