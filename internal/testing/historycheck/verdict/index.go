package verdict

import (
	"fmt"
	"math"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/testing/historycheck/history"
)

const never = history.Time(math.MaxInt64)

// The error codes of the library that the checker interprets.
const (
	cancelledCode = "cancelled"
	conflictCode  = "idempotency_conflict"
	deadlineCode  = "deadline_exceeded"
	expiredCode   = "expired"
	fencedCode    = "fenced"
	inDoubtCode   = "in_doubt"
	unknownCode   = "unknown_call"
)

// observation is a status that was current at some time between operation.Start and ReturnedAt.
type observation struct {
	history.Status
	operation *history.Operation
}

func (o observation) String() string {
	return fmt.Sprintf("%s at %s from %d to %d: %s, revision %d",
		o.operation.Request.Kind, o.operation.Node, o.operation.Start, o.ReturnedAt, o.State, o.Revision)
}

// call is a saved call of a client: the first one of an order, or a re-drive.
type call struct {
	id        string
	order     *order
	isRedrive bool
	// confirmedAt is the first time at which a client knew that the call was saved.
	confirmedAt  history.Time
	operations   []*history.Operation
	observations []observation
	// finalState is the first one that a client has seen, or "".
	finalState history.State
}

// order holds what the record has of one token and of the tokens of its children.
type order struct {
	// request is the first one that tried to make the call.
	request    history.Request
	operations []*history.Operation
	calls      []*call
	rows       []history.Row
	events     []history.Event
}

type index struct {
	record *history.Record
	orders map[string]*order
	calls  map[string]*call
}

func (o *order) selectRows(kind history.RowKind, isSelected func(history.Row) bool) (rows []history.Row) {
	for _, row := range o.rows {
		if row.Kind == kind && (isSelected == nil || isSelected(row)) {
			rows = append(rows, row)
		}
	}
	return rows
}

func (o *order) listEffects(method history.Method) []history.Row {
	return o.selectRows(history.EffectRow, func(row history.Row) bool { return row.Order.Method == method })
}

func (c *call) listRows(kind history.RowKind) []history.Row {
	return c.order.selectRows(kind, func(row history.Row) bool { return row.CallID == c.id })
}

func (c *call) listEvents(kind history.EventKind) (events []history.Event) {
	for _, event := range c.order.events {
		if event.Kind == kind && event.CallID == c.id {
			events = append(events, event)
		}
	}
	return events
}

func buildIndex(record *history.Record) *index {
	x := &index{record: record, orders: map[string]*order{}, calls: map[string]*call{}}
	for position := range record.Operations {
		operation := &record.Operations[position]
		o, kind := x.getOrder(operation.Request.Order.Token), operation.Request.Kind
		o.operations = append(o.operations, operation)
		isCreation := kind == history.Call || kind == history.Submit || kind == history.SubmitAndWait
		if isCreation && o.request.Kind == "" {
			o.request = operation.Request
		}
		if response := operation.Response; response.CallID != "" && response.ErrorCode == "" {
			x.addCall(o, response.CallID, kind == history.Redrive, operation.End)
		}
	}
	for _, row := range record.Rows {
		o := x.getOrder(row.Order.Token)
		o.rows = append(o.rows, row)
		if row.Kind == history.CallRow {
			x.addCall(o, row.CallID, false, never)
		}
	}
	for _, event := range record.Events {
		o := x.getOrder(event.Token)
		o.events = append(o.events, event)
	}
	for _, o := range x.orders {
		for _, operation := range o.operations {
			x.addOperation(o, operation)
		}
	}
	return x
}

func (x *index) getOrder(token string) *order {
	token, _, _ = strings.Cut(token, "/")
	if x.orders[token] == nil {
		x.orders[token] = &order{}
	}
	return x.orders[token]
}

// addCall lists the call under o even if another order has its id, which checkOrder reports.
func (x *index) addCall(o *order, id string, isRedrive bool, confirmedAt history.Time) {
	if x.calls[id] == nil {
		x.calls[id] = &call{id: id, order: o, isRedrive: isRedrive, confirmedAt: never}
	}
	added := x.calls[id]
	added.confirmedAt = min(added.confirmedAt, confirmedAt)
	if o.findCall(id) == nil {
		o.calls = append(o.calls, added)
	}
}

func (o *order) findCall(id string) *call {
	for _, candidate := range o.calls {
		if candidate.id == id {
			return candidate
		}
	}
	return nil
}

func (x *index) addOperation(o *order, operation *history.Operation) {
	subject := o.findCall(operation.Request.CallID)
	if operation.Request.Kind == history.SubmitAndWait && len(o.calls) > 0 {
		subject = o.calls[0]
	}
	if subject == nil {
		return
	}
	subject.operations = append(subject.operations, operation)
	for _, status := range operation.Response.Statuses {
		subject.observations = append(subject.observations, observation{status, operation})
		if subject.finalState == "" && status.State.IsFinal() {
			subject.finalState = status.State
		}
	}
}

// mayHaveCommitted reports whether the response to a write leaves it possible that the write has committed.
func mayHaveCommitted(operation *history.Operation) bool {
	response := operation.Response
	isForwarded := operation.Request.Kind == history.Cancel
	return response.ErrorCode == "" || response.ErrorCode == history.NoResponse || response.IsCommitUnknown ||
		isForwarded && response.ErrorCode == history.ContextEnded
}
