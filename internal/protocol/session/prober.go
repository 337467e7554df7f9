package session

import (
	"fmt"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/wire"
)

// ProbeResult is what a reply has shown about an overdue message.
type ProbeResult uint8

// The probe results.
const (
	// Unanswered says that the message or its answer was lost, unless that answer has arrived by now.
	Unanswered ProbeResult = iota
	// Missing says that the call has not reached the callee.
	Missing
	// Held says that the callee has the call, and takes over the delivery of its status.
	Held
)

// ProbeItem is the state of one message that awaits an answer. Its owner embeds it. The zero value is not overdue.
type ProbeItem[T any] struct {
	// prober is nil unless the message is overdue.
	prober *Prober[T]
	owner  T
	// sequence is the call to ask about, or 0 for a message that any reply proves lost.
	sequence wire.Sequence
	// probeNumber is the probe that covers the message, or 0 while it waits for the next.
	probeNumber uint64
}

// Reset withdraws the item, after its message was answered or sent again. It reports whether that was overdue.
func (i *ProbeItem[T]) Reset() (wasOverdue bool) {
	if wasOverdue = i.prober != nil; wasOverdue {
		i.prober.overdueCount--
		*i = ProbeItem[T]{}
	}
	return wasOverdue
}

// Prober finds the lost messages of one connection. The peer handles messages in order, so the reply to a probe
// follows the answers to everything that was sent before it. What is unanswered by then was lost.
//
// Invariants:
//   - At most one probe is in flight. Its repetitions have the same number, so a reply counts however late it is.
//   - A probe covers only messages that were overdue before it was first sent.
type Prober[T any] struct {
	// covered belongs to the probe in flight, and waiting to the next. Both can hold items that were reset since.
	covered, waiting []*ProbeItem[T]
	overdueCount     int
	number           uint64
	repeatCount      int
}

// Add reports that the answer to the message of item is overdue.
func (p *Prober[T]) Add(item *ProbeItem[T], owner T, sequence wire.Sequence) {
	if item.prober != p {
		item.Reset()
		p.overdueCount++
		*item = ProbeItem[T]{prober: p, owner: owner, sequence: sequence}
		p.waiting = append(p.waiting, item)
	}
}

// CountOverdue returns the number of messages that are overdue.
func (p *Prober[T]) CountOverdue() int { return p.overdueCount }

// NextProbe returns the probe to send and how often it was sent before, or nil if nothing is overdue. The caller
// must first await the reply to the previous one, or its timeout.
func (p *Prober[T]) NextProbe() (probe *wire.BatchProbe, repeatCount int) {
	p.covered = slices.DeleteFunc(p.covered, func(item *ProbeItem[T]) bool { return !p.covers(item) })
	if p.repeatCount++; len(p.covered) == 0 {
		p.startProbe()
	}
	if len(p.covered) == 0 {
		return nil, 0
	}
	probe = &wire.BatchProbe{Number: p.number}
	for _, item := range p.covered {
		if item.sequence != 0 {
			probe.Sequences = append(probe.Sequences, item.sequence)
		}
	}
	return probe, p.repeatCount
}

func (p *Prober[T]) covers(item *ProbeItem[T]) bool {
	return item.prober == p && item.probeNumber == p.number
}

func (p *Prober[T]) startProbe() {
	for len(p.waiting) > 0 && len(p.covered) < wire.MaxProbedCalls {
		if item := p.waiting[0]; item.prober == p && item.probeNumber == 0 {
			item.probeNumber, p.covered = p.number+1, append(p.covered, item)
		}
		p.waiting = p.waiting[1:]
	}
	if len(p.covered) > 0 {
		p.number, p.repeatCount = p.number+1, 0
	}
	if len(p.waiting) == 0 {
		p.waiting = nil
	}
}

// ReceiveReply passes the owner and the result of each covered item to notify. It ignores a reply to any but
// the probe in flight, and then returns false.
func (p *Prober[T]) ReceiveReply(reply *wire.BatchProbeReply, notify func(T, ProbeResult)) bool {
	if reply.Number != p.number || len(p.covered) == 0 {
		return false
	}
	results := make(map[wire.Sequence]ProbeResult, len(reply.Missing)+len(reply.Held))
	for _, sequence := range reply.Held {
		results[sequence] = Held
	}
	for _, sequence := range reply.Missing {
		results[sequence] = Missing
	}
	for _, item := range p.covered {
		if p.covers(item) {
			owner, result := item.owner, results[item.sequence]
			item.Reset()
			notify(owner, result)
		}
	}
	p.covered = nil
	return true
}

// CheckInvariants takes whether the caller awaits a reply or the time of a probe.
func (p *Prober[T]) CheckInvariants(isWaiting bool) error {
	overdueItems := map[*ProbeItem[T]]bool{}
	for _, item := range slices.Concat(p.covered, p.waiting) {
		if item.prober == p {
			overdueItems[item] = true
		}
	}
	switch {
	case len(p.covered) > wire.MaxProbedCalls:
		return fmt.Errorf("probe %d covers %d messages", p.number, len(p.covered))
	case len(overdueItems) != p.overdueCount || p.overdueCount > 0 && !isWaiting:
		return fmt.Errorf("after probe %d, %d of %d overdue messages are listed; waiting: %t", p.number, len(overdueItems), p.overdueCount, isWaiting)
	}
	return nil
}
