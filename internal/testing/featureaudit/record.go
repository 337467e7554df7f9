package main

import "time"

// record holds what the clients, the provider and the operator of one scenario have sent and received. All times are of one machine's clock.
type record struct {
	// Instances are those of calleeService.
	Instances        []string
	Faults           []fault
	Calls            []*call
	ProviderRequests []providerRequest
	Expectations     []expectation
	Snapshots        []snapshot
	// Gaps are those of the archive that no load has caused.
	Gaps    []period
	Repairs []repair
	// Bookings and AppliedRepairs are the final rows of the tables bookings and repairs.
	Bookings, AppliedRepairs []namedRow
	ServiceRestores          []serviceRestore
	Broadcasts               []broadcast
	// Schedules is a period in which every tick must have fired.
	Schedules  period
	Pauses     []pause
	RatePhases []ratePhase
	// HasHotInstance says that the whole backlog waits for one instance.
	HasHotInstance bool
	Webhooks       []webhook
	// Effects are the final rows of both services.
	Effects []effect
}

type period struct{ Start, End time.Time }

func (p period) containsTime(t time.Time) bool { return !t.Before(p.Start) && !t.After(p.End) }

// call is a call as its client sees it.
type call struct {
	ID, Method         string
	Request            request
	SentAt, AcceptedAt time.Time
	IsCancelRequested  bool
	Outcome            outcome
	// Termination is what "callkernel terminate" has printed as its outcome.
	Termination string
	// Redrive is the outcome of the call's re-drive.
	Redrive outcome
	// Probe is set if the call competes with a backlog.
	Probe probeKind
}

// getLastOutcome returns the outcome of the re-drive, if there is one.
func (c *call) getLastOutcome() outcome {
	if c.Redrive.ID != "" {
		return c.Redrive
	}
	return c.Outcome
}

type outcome struct {
	ID, State, ErrorCode string
	Receipt              receipt
	SeenAt               time.Time
	WasInDoubt           bool
}

func (o outcome) isFinal() bool {
	return o.State == stateDone || o.State == stateFailed || o.State == stateCancelled
}

// expectation is a single answer whose expected value follows from the manual alone.
type expectation struct {
	Promise                   promiseName
	Subject, Expected, Actual string
}
