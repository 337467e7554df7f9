package base

import "time"

// CallInfo describes the call on whose behalf a handler or hook runs.
type CallInfo struct {
	CallID CallID
	// Method is "SERVICE.NAME", or "timer:NAME".
	Method string
	// Function names the registration: HandleTx, Handle, OnResult, OnCompensate, OnAbort, OnFire or Query.
	Function string
	// Caller is the instance that made the call, or the service that sent the query.
	Caller string
	// Attempt counts the executions of the handler, from 1.
	Attempt int
	// Deadline is when the caller cancels the call, by the caller's clock, or zero.
	Deadline time.Time
	// Metadata is a copy of the call's metadata.
	Metadata map[string]string
	// Priority and FairnessKey are the options of the call, or what it has inherited.
	Priority    int
	FairnessKey string
}
