package main

import (
	"time"

	"github.com/gulmarfreight/callkernel"
)

// The clients use the nodes of callerService, which calls calleeService.
const (
	callerService = "front"
	calleeService = "ledger"
	accountLabel  = "account"
)

// request is the request of every method.
type request struct {
	// Key is unique per call, and Account is its routing key.
	Key, Account string
	// Text is stored only by the kernel. PaddingBytes is the size of a random value in the call's row.
	Text         string
	PaddingBytes int
	// Count is the number of calls that the handler makes.
	Count int
	// Delay is the duration of the handler's wait.
	Delay time.Duration
	// FailsUntil is the time before which the handler returns an error.
	FailsUntil time.Time
}

func (r request) getCallOptions() []callkernel.CallOption {
	return []callkernel.CallOption{callkernel.WithRoutingKey(r.Account), callkernel.WithLabel(accountLabel, r.Account)}
}

// receipt is the response of every method. It identifies the row that the handler has inserted.
type receipt struct {
	Instance string
	Sequence int64
	Value    string
}

type method = callkernel.Method[request, receipt]

// keyedMethods has the methods that clients can call with a routing key, by their full names.
var keyedMethods = map[string]*method{}

func newKeyedMethod(service, name string) *method {
	m := callkernel.NewMethod[request, receipt](service, name)
	keyedMethods[m.String()] = m
	return m
}

var (
	depositMethod = newKeyedMethod(calleeService, "deposit")
	chargeMethod  = newKeyedMethod(calleeService, "charge")
	refundMethod  = newKeyedMethod(calleeService, "refund")
	exportMethod  = newKeyedMethod(calleeService, "export")
	payoutMethod  = newKeyedMethod(calleeService, "payout")
	settleMethod  = newKeyedMethod(calleeService, "settle")
	batchMethod   = newKeyedMethod(calleeService, "batch")
	bookMethod    = newKeyedMethod(calleeService, "book")
	notifyMethod  = newKeyedMethod(callerService, "notify")
	reserveMethod = newKeyedMethod(callerService, "reserve")

	enqueueChargesMethod = newKeyedMethod(callerService, "enqueue-charges")
	enqueueExportsMethod = newKeyedMethod(callerService, "enqueue-exports")

	broadcastMethod      = callkernel.NewMethod[request, receipt](calleeService, "broadcast")
	deleteBookingsMethod = callkernel.NewMethod[request, receipt](calleeService, "delete-bookings")
	tickMethod           = callkernel.NewMethod[callkernel.Tick, receipt](calleeService, "tick")
	listQuery            = callkernel.NewQuery[int64, []effect](calleeService, "list")
	settledCallback      = callkernel.NewCallback[string]("settled")
)

// The kinds of effects that hooks and schedules commit. That of any other handler is the name of its method.
const (
	kindAbort        = "abort"
	kindCompensation = "compensation"
	kindResult       = "result"
	kindServiceTick  = "service-tick"
	kindInstanceTick = "instance-tick"
)

const pageSize = 50

func getNextPage(after int64, page []effect) (next int64, hasMore bool) {
	if len(page) < pageSize {
		return after, false
	}
	return page[len(page)-1].Sequence, true
}
