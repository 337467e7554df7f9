package ratelimit

import (
	"sync"
	"time"
)

type permitState uint8

const (
	// permitIssued belongs to a task whose function has not started.
	permitIssued permitState = iota
	// permitInHandler is used by a handler outside steps. The first step can take it over.
	permitInHandler
	permitInStep
	permitEnded
	permitUnused
)

// Permit allows one start of a function. The function's task calls its methods, while the writer polls it. A nil permit allows none.
type Permit struct {
	grant grantReference
	// accountedAt is the time up to which the use has been subtracted from borrower.useReserve. It belongs to the writer.
	accountedAt time.Duration

	mutex              sync.Mutex
	state              permitState
	startedAt, endedAt time.Duration
}

// StartHandler reports whether a handler may start or continue at now.
func (p *Permit) StartHandler(now time.Duration) bool {
	return p.start(now, permitIssued, permitInHandler)
}

// ContinueHandler is StartHandler for a handler that may still use the permit.
func (p *Permit) ContinueHandler(now time.Duration) bool {
	return p.start(now, permitInHandler, permitInHandler)
}

// StartStep reports whether the function of a step may start at now.
func (p *Permit) StartStep(now time.Duration) bool {
	return p.start(now, permitInHandler, permitInStep)
}

// start gives the permit state, if it is valid and has not passed latestState.
func (p *Permit) start(now time.Duration, latestState, state permitState) bool {
	if p == nil {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.state > latestState || now >= p.grant.expiresAt {
		return false
	}
	p.state, p.startedAt = state, now
	return true
}

// End records that the function has returned by now, or that it never starts.
func (p *Permit) End(now time.Duration) {
	if p != nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.endLocked(now)
	}
}

func (p *Permit) endLocked(now time.Duration) {
	switch p.state {
	case permitIssued:
		p.state = permitUnused
	case permitInHandler, permitInStep:
		p.state, p.endedAt = permitEnded, max(now, p.startedAt)
	case permitEnded, permitUnused:
	}
}

// poll ends the permit if it has expired, or if it has been used for margin and hasReserve is false. It returns
// the state and the duration of use since the previous poll.
func (p *Permit) poll(now, margin time.Duration, hasReserve bool) (state permitState, usedFor time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isExpired := now >= p.grant.expiresAt
	if p.state == permitIssued && isExpired || p.state != permitIssued && now >= p.startedAt+margin && (isExpired || !hasReserve) {
		p.endLocked(now)
	}
	if p.state == permitIssued || p.state == permitUnused {
		return p.state, 0
	}
	until := now
	if p.state == permitEnded {
		until = p.endedAt
	}
	if p.accountedAt == 0 {
		p.accountedAt = p.startedAt
	}
	usedFor = max(until-p.accountedAt, 0)
	p.accountedAt += usedFor
	return p.state, usedFor
}
