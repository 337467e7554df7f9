package verdict

import (
	"slices"
	"testing"

	"github.com/gulmarfreight/callkernel/internal/testing/historycheck/history"
)

// sample is a valid record, with names for the parts that the test corrupts.
type sample struct {
	history.Record
	operations map[string]*history.Operation
	rows       map[string]*history.Row
}

// addOperation adds an operation at node east-1 that starts after the previous one has ended.
func (s *sample) addOperation(name string, request history.Request, response history.Response) *history.Operation {
	start := history.Time(10 * len(s.Operations))
	for index := range response.Statuses {
		response.Statuses[index].ReturnedAt = start + 4
	}
	s.Operations = append(s.Operations, history.Operation{Node: "east-1", Start: start, End: start + 5, Request: request, Response: response})
	s.operations[name] = &s.Operations[len(s.Operations)-1]
	return s.operations[name]
}

func (s *sample) addStatus(name string, kind history.Kind, order history.Order, id string, status history.Status) *history.Operation {
	return s.addOperation(name, history.Request{Kind: kind, Order: order, CallID: id}, history.Response{Statuses: []history.Status{status}})
}

func (s *sample) addRow(name string, kind history.RowKind, order history.Order, id string) *history.Row {
	s.Rows = append(s.Rows, history.Row{Kind: kind, Instance: "west-1", Order: order, CallID: id})
	s.rows[name] = &s.Rows[len(s.Rows)-1]
	return s.rows[name]
}

// addEffect gives the effect the next sequence number of the only account, and that number as its nonce.
func (s *sample) addEffect(name string, order history.Order, id string) *history.Row {
	sequence := int64(1)
	for _, row := range s.Rows {
		sequence += int64(countIf(row.Kind == history.EffectRow))
	}
	row := s.addRow(name, history.EffectRow, order, id)
	row.Receipt = history.Receipt{CallID: id, Sequence: sequence, Nonce: uint64(sequence)}
	return row
}

func newOrder(token string, method history.Method) history.Order {
	return history.Order{Token: token, Callee: history.West, Method: method}
}

func (s *sample) addPosts() {
	first, second := newOrder("first", history.PostWithHook), newOrder("second", history.Post)
	s.addOperation("call", history.Request{Kind: history.Call, Order: first, IsOrdered: true, SetsTimer: true}, history.Response{CallID: "a"})
	s.addOperation("ordered", history.Request{Kind: history.Call, Order: second, IsOrdered: true}, history.Response{CallID: "b"})
	s.addRow("call", history.CallRow, first, "a")
	s.addRow("ordered", history.CallRow, second, "b")
	s.addRow("timer", history.TimerRow, first, "")
	receipt := s.addEffect("effect", first, "a").Receipt
	s.addEffect("ordered effect", second, "b")
	result := s.addRow("result", history.ResultRow, first, "a")
	result.State, result.Receipt = history.Done, receipt
	s.addStatus("pending", history.GetStatus, first, "a", history.Status{State: "pending", Revision: 2})
	s.addStatus("pending again", history.GetStatus, first, "a", history.Status{State: "pending", Revision: 2})
	wait := s.addStatus("wait", history.LocalWait, first, "a", history.Status{State: history.Done})
	wait.Response.Instance, wait.Response.Receipt = "east.0", receipt
	s.Outages = []history.Outage{{Nodes: []string{"east-1"}, Start: wait.Start, End: wait.End}}
	s.addStatus("read", history.ViewStatus, first, "a", history.Status{State: history.Done, Revision: 3})
	s.addStatus("read elsewhere", history.ViewStatus, first, "a", history.Status{State: history.Done, Revision: 3}).Node = "east-2"
	s.addOperation("query", history.Request{Kind: history.Query, Order: first}, history.Response{Receipt: receipt})
	s.addOperation("expired", history.Request{Kind: history.GetStatus, Order: second, CallID: "b"}, history.Response{ErrorCode: expiredCode})
}

func (s *sample) addCancel() {
	order, id := newOrder("cancelled", history.Work), history.CancelID{CallID: "c", Number: 1}
	s.addOperation("submit", history.Request{Kind: history.Submit, Order: order}, history.Response{CallID: "c"})
	s.addOperation("resubmit", history.Request{Kind: history.Submit, Order: order}, history.Response{CallID: "c"})
	s.addOperation("cancel", history.Request{Kind: history.LocalCancel, Order: order, CallID: "c"}, history.Response{CancelID: id})
	s.addRow("cancel", history.CancelRow, order, "c")
	outcome := s.addStatus("outcome", history.WaitCancel, order, "c", history.Status{State: history.Cancelled})
	outcome.Request.CancelID, outcome.Response.Stopped = id, true
	s.addStatus("cancelled", history.WaitAt, order, "c", history.Status{State: history.Cancelled, ErrorCode: cancelledCode})
}

func (s *sample) addRedrivenBooking() {
	order := newOrder("booking", history.Book)
	order.Fails, order.SignalCount = true, 2
	s.addOperation("book", history.Request{Kind: history.Submit, Order: order}, history.Response{CallID: "d"})
	s.addStatus("failed", history.WaitAt, order, "d", history.Status{State: history.Failed, ErrorCode: history.DeclinedCode})
	for _, name := range []string{"redrive", "redrive again"} {
		s.addOperation(name, history.Request{Kind: history.Redrive, Order: order, CallID: "d"}, history.Response{CallID: "e"})
	}
	s.addStatus("booked", history.GetStatus, order, "e", history.Status{State: history.Done, Revision: 9})
	for nonce, id := range []string{"d", "e"} {
		for _, kind := range []history.EventKind{history.StepExecuted, history.StepReturned} {
			s.Events = append(s.Events, history.Event{Kind: kind, Token: order.Token, CallID: id, IdempotencyKey: id, Nonce: uint64(nonce)})
		}
	}
	hold, release := newOrder("booking/hold", history.Hold), newOrder("booking/hold", history.Release)
	release.HoldNonce = s.addEffect("released hold", hold, "f").Receipt.Nonce
	s.addEffect("release", release, "g")
	s.addRow("abort", history.AbortRow, order, "d").State = history.Failed
	holdNonce := s.addEffect("hold", hold, "h").Receipt.Nonce
	booking := s.addEffect("booking", order, "e")
	booking.StepNonce, booking.ChildNonces, booking.Signals = 1, []uint64{holdNonce}, []int{0, 1}
}

func checkSample(corrupt func(*sample)) *Report {
	const capacity = 100 // No append moves the elements that the maps point to.
	s := &sample{operations: map[string]*history.Operation{}, rows: map[string]*history.Row{}}
	s.HasShortRetention, s.Operations, s.Rows = true, make([]history.Operation, 0, capacity), make([]history.Row, 0, capacity)
	s.addPosts()
	s.addCancel()
	s.addRedrivenBooking()
	s.RowsAfterPowerLoss = s.Rows
	corrupt(s)
	report := NewReport()
	report.CheckRecord(&s.Record)
	return report
}

func (s *sample) getStatus(name string) *history.Status {
	return &s.operations[name].Response.Statuses[0]
}

func TestValidRecordHasNoViolation(t *testing.T) {
	if report := checkSample(func(*sample) {}); report.CountViolations() > 0 {
		t.Fatal(report.Violations)
	}
}

func TestEachPromiseDetectsItsCorruption(t *testing.T) {
	corruptions := map[Promise]func(*sample){
		OneEffect:            func(s *sample) { s.addEffect("", s.operations["submit"].Request.Order, "c") },
		SavedIfCommitted:     func(s *sample) { s.operations["call"].Response.ErrorCode = "moved" },
		ResponseIsCommitted:  func(s *sample) { s.operations["wait"].Response.Receipt.Nonce++ },
		CallEnds:             func(s *sample) { s.getStatus("booked").State = "running" },
		OneFinalState:        func(s *sample) { s.getStatus("read").State = history.Failed },
		StateHasCause:        func(s *sample) { s.getStatus("cancelled").ErrorCode = deadlineCode },
		CancelOutcomeIsTrue:  func(s *sample) { s.operations["outcome"].Response.Stopped = false },
		CancelIsSaved:        func(s *sample) { s.rows["cancel"].Kind = "" },
		RevisionsIncrease:    func(s *sample) { s.getStatus("pending again").Revision-- },
		RevisionIsImmutable:  func(s *sample) { s.getStatus("pending again").Attempt++ },
		OutcomeIsFinal:       func(s *sample) { s.getStatus("read").State = history.Open },
		EarlyResultIsFinal:   func(s *sample) { s.getStatus("read elsewhere").State = history.Open },
		KeyGivesOneCall:      func(s *sample) { s.operations["resubmit"].Response.CallID = "z" },
		ExpiredCallStaysOnce: func(s *sample) { s.addEffect("", s.rows["ordered"].Order, "b") },
		OutageCommitsNothing: func(s *sample) { s.Outages[0].Start = 0 },
		ReadIsCommitted:      func(s *sample) { s.operations["query"].Response.Receipt = history.Receipt{} },
		NoDoubt:              func(s *sample) { s.getStatus("pending").State = history.InDoubt },
		SavedCallIsKnown:     func(s *sample) { s.operations["expired"].Response.ErrorCode = unknownCode },
		RowsSurvive:          func(s *sample) { s.RowsAfterPowerLoss = s.Rows[1:] },
		NoUnexpectedExit:     func(s *sample) { s.UnexpectedExits = []string{"east-1"} },
		OrderIsKept:          func(s *sample) { *s.rows["call"], *s.rows["ordered"] = *s.rows["ordered"], *s.rows["call"] },
		ResultHookCommits:    func(s *sample) { s.Rows = append(s.Rows, *s.rows["result"]) },
		TimerFiresOnce:       func(s *sample) { s.rows["timer"].Kind = "" },
		StepIsSaved:          func(s *sample) { s.rows["booking"].StepNonce++ },
		SignalsArriveOnce:    func(s *sample) { slices.Reverse(s.rows["booking"].Signals) },
		ChildrenStandOnce:    func(s *sample) { s.rows["release"].Kind = "" },
		ChildIsCompensated:   func(s *sample) { s.addEffect("", s.rows["release"].Order, "i") },
		AbortCommitsOnce:     func(s *sample) { s.rows["abort"].Kind = "" },
		RedriveIsUnique:      func(s *sample) { s.operations["redrive again"].Response.CallID = "z" },
		DisabledCancel: func(s *sample) {
			s.Events = append(s.Events, history.Event{Kind: history.CancelDisabled, Token: "cancelled", CallID: "c"})
		},
	}
	for _, promise := range Promises {
		corrupt, isListed := corruptions[promise]
		if !isListed {
			t.Errorf("no corruption for %q", promise)
		} else if report := checkSample(corrupt); len(report.Violations[promise]) == 0 {
			t.Errorf("no violation of %q; got %v", promise, report.Violations)
		}
	}
}
