package main

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel"
)

type (
	callKind    string
	failureMode string
)

const (
	shortCall callKind = "short"
	longCall  callKind = "long"
	timerCall callKind = "timer"

	failTwice       failureMode = "twice"
	failAlways      failureMode = "always"
	failPermanently failureMode = "permanently"
)

// overdueSleep outlasts every fault, so the deadline must stop a call that sleeps for it. It is
// finite because a deadline is lost with its caller's disk.
const overdueSleep = 40 * time.Second

// plan says what the client and the handler do with one call or timer.
type plan struct {
	Token   string
	Kind    callKind
	Parent  string      `json:",omitzero"`
	Failure failureMode `json:",omitzero"`
	// PaddingCount is the number of copies of Token in the request.
	PaddingCount int           `json:",omitzero"`
	RoutingKey   string        `json:",omitzero"`
	OrderingKey  string        `json:",omitzero"`
	IsIdempotent bool          `json:",omitzero"`
	Delay        time.Duration `json:",omitzero"`
	Timeout      time.Duration `json:",omitzero"`
	RollsBack    bool          `json:",omitzero"`
	CancelCount  int           `json:",omitzero"`
	CancelDelay  time.Duration `json:",omitzero"`

	Sleep          time.Duration `json:",omitzero"`
	ChildCount     int           `json:",omitzero"`
	DisablesCancel bool          `json:",omitzero"`
}

type request struct {
	Plan    plan
	Padding string
}

func drawPlan(random *rand.Rand, client string, index int) plan {
	drawChance := func(percent int) bool { return random.IntN(100) < percent }
	drawDuration := func(limit time.Duration) time.Duration {
		return 1 + time.Duration(random.Int64N(int64(limit)))>>random.IntN(6)
	}
	p := plan{Token: fmt.Sprintf("%s.%d", client, index), Kind: shortCall, RollsBack: drawChance(5)}
	if drawChance(25) {
		p.CancelCount, p.CancelDelay = 1+random.IntN(2), drawDuration(100*time.Millisecond)
	}
	if drawChance(8) {
		p.Kind, p.Delay = timerCall, drawDuration(time.Second)
		return p
	}
	p.IsIdempotent = drawChance(10)
	if drawChance(20) {
		p.Failure = []failureMode{failTwice, failAlways, failPermanently}[random.IntN(3)]
	}
	if drawChance(3) {
		p.PaddingCount = random.IntN(1000)
	}
	if drawChance(60) {
		p.RoutingKey = fmt.Sprint("customer-", random.IntN(1+random.IntN(100)))
	}
	if drawChance(10) {
		p.OrderingKey = fmt.Sprintf("%s/%d", client, index/100)
	}
	if drawChance(5) {
		p.Delay = drawDuration(time.Second)
	}
	if drawChance(10) {
		p.Timeout = drawDuration(300 * time.Millisecond)
	}
	if drawChance(35) {
		p.Kind, p.Sleep = longCall, drawDuration(time.Second)
		p.ChildCount = max(0, random.IntN(8)-4)
		p.DisablesCancel = p.Failure != failAlways && drawChance(25)
		if p.Timeout > 0 && !p.DisablesCancel && drawChance(50) {
			p.Sleep, p.ChildCount = overdueSleep, 0
		}
	}
	return p
}

// planChild is deterministic, so that every attempt of the parent plans the same child.
func (p *plan) planChild(index int) plan {
	child := plan{Token: fmt.Sprintf("%s/%d", p.Token, index), Kind: shortCall, Parent: p.Token}
	if index == 1 {
		child.Kind, child.Sleep, child.DisablesCancel = longCall, p.Sleep/4, p.ChildCount == 3
	}
	return child
}

func (p *plan) buildRequest() request {
	return request{Plan: *p, Padding: strings.Repeat(p.Token, p.PaddingCount)}
}

func (p *plan) buildOptions() (options []callkernel.CallOption) {
	addOption := func(applies bool, option callkernel.CallOption) {
		if applies {
			options = append(options, option)
		}
	}
	addOption(p.RoutingKey != "", callkernel.WithRoutingKey(p.RoutingKey))
	addOption(p.OrderingKey != "", callkernel.WithOrderingKey(p.OrderingKey))
	addOption(p.IsIdempotent, callkernel.WithIdempotencyKey(p.Token))
	addOption(p.Delay > 0, callkernel.WithDelay(p.Delay))
	addOption(p.Timeout > 0, callkernel.WithTimeout(p.Timeout))
	return options
}
