package main

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel"
)

type (
	callKind    string
	failureMode string
	// exitMode is how a transaction function fails. The zero value returns an error.
	exitMode string
)

const (
	shortCall callKind = "short"
	longCall  callKind = "long"
	timerCall callKind = "timer"
	// The first attempt of a timedCall outlasts its attempt timeout.
	timedCall callKind = "timed"
	// The method of a limitedCall has a concurrency limit.
	limitedCall callKind = "limited"

	failTwice       failureMode = "twice"
	failAlways      failureMode = "always"
	failPermanently failureMode = "permanently"

	exitByPanic  exitMode = "panic"
	exitByGoexit exitMode = "goexit"
)

// overdueSleep outlasts every fault, so the deadline must stop a call that sleeps for it. It is
// finite because a deadline is lost with its caller's disk.
const overdueSleep = 40 * time.Second

// sameInstanceTimeout ends a call to an instance that was removed, for which its caller's drain would wait.
const sameInstanceTimeout = 5 * time.Second

const tokenMetadataKey = "token"

// plan says what the client and the handler do with one call or timer.
type plan struct {
	Token   string
	Kind    callKind
	Parent  string      `json:",omitzero"`
	Failure failureMode `json:",omitzero"`

	RequestPaddingBytes  int `json:",omitzero"`
	ResponsePaddingBytes int `json:",omitzero"`

	RoutingKey   string        `json:",omitzero"`
	OrderingKey  string        `json:",omitzero"`
	IsIdempotent bool          `json:",omitzero"`
	Delay        time.Duration `json:",omitzero"`
	Timeout      time.Duration `json:",omitzero"`
	RollsBack    bool          `json:",omitzero"`
	CancelCount  int           `json:",omitzero"`
	CancelDelay  time.Duration `json:",omitzero"`
	// RollsBackCancel precedes each cancel by one that is rolled back.
	RollsBackCancel bool `json:",omitzero"`
	// IsPolled adds lookups and waits whose contexts end early.
	IsPolled bool `json:",omitzero"`
	// Exit applies to the planned rollbacks, and to the handler's failures that are retried.
	Exit exitMode `json:",omitzero"`
	// IsSubmitted marks a call that every node submits with Method.Submit.
	IsSubmitted bool `json:",omitzero"`
	// HasFollowUp makes another call a part of the effect.
	HasFollowUp bool `json:",omitzero"`

	Sleep          time.Duration `json:",omitzero"`
	ChildCount     int           `json:",omitzero"`
	DisablesCancel bool          `json:",omitzero"`
	// UsesMethodWait makes the run wait for its children with Method.Wait before Child.Wait.
	UsesMethodWait bool `json:",omitzero"`
	// HasDetachedChild adds a child after the others have ended, for which the run does not wait.
	HasDetachedChild bool `json:",omitzero"`
	IsDetached       bool `json:",omitzero"`
	// SameInstanceAs is the token of the sibling whose instance must run this child.
	SameInstanceAs string `json:",omitzero"`
	// ChainDepth is the number of generations of descendants. They take their ordering keys from Keys.
	ChainDepth int      `json:",omitzero"`
	Keys       keyGroup `json:",omitzero"`
}

// keyGroup is the ordering keys that some chains share. Chains with two keys can deadlock.
type keyGroup struct {
	Prefix string
	Count  int
}

func (g keyGroup) drawKey(random *rand.Rand) string {
	return fmt.Sprintf("%s/%d", g.Prefix, random.IntN(g.Count))
}

type request struct {
	Plan    plan
	Padding string
}

func (r request) computeHash() uint32 { return crc32.ChecksumIEEE(fmt.Append(nil, r)) }

func drawPlan(random *rand.Rand, client string, index int) plan {
	drawChance := func(percent int) bool { return random.IntN(100) < percent }
	drawDuration := func(limit time.Duration) time.Duration {
		return 1 + time.Duration(random.Int64N(int64(limit)))>>random.IntN(6)
	}
	p := plan{Token: fmt.Sprintf("%s.%d", client, index), Kind: shortCall, RollsBack: drawChance(5)}
	if drawChance(10) {
		p.Exit = []exitMode{exitByPanic, exitByGoexit}[random.IntN(2)]
	}
	if drawChance(25) {
		p.RollsBackCancel = drawChance(30)
		p.CancelCount, p.CancelDelay = 1+random.IntN(2), drawDuration(100*time.Millisecond)
	}
	if drawChance(8) {
		p.Kind, p.Delay = timerCall, drawDuration(time.Second)
		return p
	}
	p.IsIdempotent, p.IsPolled, p.HasFollowUp = drawChance(10), drawChance(15), drawChance(5)
	if drawChance(20) {
		p.Failure = []failureMode{failTwice, failAlways, failPermanently}[random.IntN(3)]
	}
	p.RequestPaddingBytes, p.ResponsePaddingBytes = drawPaddingBytes(random), drawPaddingBytes(random)
	if drawChance(60) {
		p.RoutingKey = drawRoutingKey(random)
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
	switch {
	case drawChance(4):
		p.Kind, p.Sleep, p.ChildCount, p.ChainDepth = longCall, drawDuration(100*time.Millisecond), 2, 1+random.IntN(3)
		p.Keys = keyGroup{Prefix: fmt.Sprintf("%s/%d", client, index/100), Count: 1 + index/100%2}
		p.OrderingKey, p.UsesMethodWait = p.Keys.drawKey(random), drawChance(20)
	case drawChance(2):
		p.Kind, p.Failure, p.Sleep = timedCall, "", drawDuration(100*time.Millisecond)
	case drawChance(3):
		p.Kind, p.Sleep = limitedCall, drawDuration(100*time.Millisecond)
	case drawChance(35):
		p.Kind, p.Sleep, p.HasDetachedChild = longCall, drawDuration(time.Second), drawChance(15)
		p.ChildCount, p.UsesMethodWait = max(0, random.IntN(8)-4), drawChance(20)
		p.DisablesCancel = p.Failure != failAlways && drawChance(25)
		if p.Timeout > 0 && !p.DisablesCancel && drawChance(50) {
			p.Sleep, p.ChildCount = overdueSleep, 0
		}
	}
	return p
}

func drawRoutingKey(random *rand.Rand) string {
	return fmt.Sprint("customer-", random.IntN(1+random.IntN(100)))
}

func newRandom(seed uint64, name string) *rand.Rand {
	return rand.New(rand.NewPCG(seed, uint64(crc32.ChecksumIEEE([]byte(name)))))
}

// planChild is deterministic, so that every attempt of the parent plans the same child.
func (p *plan) planChild(index int) plan {
	child := plan{Token: fmt.Sprintf("%s/%d", p.Token, index), Kind: shortCall, Parent: p.Token}
	if index == 1 {
		child.Kind, child.Sleep, child.DisablesCancel = longCall, p.Sleep/4, p.ChildCount == 3
	}
	if p.ChainDepth == 0 {
		return child
	}
	random := newRandom(0, child.Token)
	if random.IntN(4) > 0 {
		child.RoutingKey = drawRoutingKey(random)
	}
	if random.IntN(4) > 0 {
		child.OrderingKey = p.Keys.drawKey(random)
	}
	if index == 1 && p.ChainDepth > 1 {
		child.ChildCount, child.ChainDepth, child.Keys = 2, p.ChainDepth-1, p.Keys
		child.UsesMethodWait = random.IntN(5) == 0
	}
	return child
}

func (p *plan) planDetachedChild() plan {
	child := plan{Token: p.Token + "/detached", Kind: longCall, Parent: p.Token, IsDetached: true, Sleep: min(2*p.Sleep, time.Second)}
	if p.ChildCount > 0 {
		child.SameInstanceAs, child.Timeout = p.planChild(0).Token, sameInstanceTimeout
	}
	return child
}

const followUpSuffix = "/follow-up"

func (p *plan) isMadeByHandler() bool {
	return p.Parent != "" || strings.HasSuffix(p.Token, followUpSuffix)
}

func (p *plan) planFollowUp() plan { return plan{Token: p.Token + followUpSuffix, Kind: shortCall} }

func (p *plan) buildRequest() request {
	return request{Plan: *p, Padding: buildPadding(p.Token, p.RequestPaddingBytes)}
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
	return append(options, callkernel.WithMetadata(tokenMetadataKey, p.Token))
}
