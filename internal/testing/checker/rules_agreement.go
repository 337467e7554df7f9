package checker

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// side is the caller or the callee. The values are the weights of their claims in a sketch.
type side int64

const (
	callerSide side = 1
	calleeSide side = -1
)

// claim is what one side says about the end of a call. The only rule that spans two instances is
// that each claim has an equal claim on the other side.
type claim struct {
	callID base.CallID
	state  base.State
	// fingerprint covers the callee's name and, for a done call, the request and the response.
	fingerprint uint64
}

// isRejection reports whether code says that the call never started, in which case the callee
// keeps no final state.
func isRejection(code base.Code) bool {
	return code == base.CodeUnknownMethod || code == base.CodeWrongShard || code == base.CodePermissionDenied || code == base.CodeDraining ||
		code == base.CodeUnknownService || code == base.CodeInvalidPayload
}

func (e *evaluator) buildClaim(callee string, state base.State, digest uint64) claim {
	if e.isAffectedByLoss {
		return claim{callID: e.subject.id, state: state} // An operator's resolution has only a state.
	}
	return claim{e.subject.id, state, HashWords(xxhash.Sum64String(callee), digest)}
}

// findCalleeClaim returns the claim of the call's callee and the event behind it, or nil.
// checkEffects and checkRuns report any further event that contradicts it.
func (e *evaluator) findCalleeClaim() (claim, *Event) {
	if effect := e.findEvent(KindEffectRow); effect != nil {
		return e.buildClaim(effect.Instance, base.StateDone, effect.Digest), effect
	}
	if run := e.findEvent(KindRunEnded); run != nil && run.State != base.StateDone && !isRejection(run.Code) {
		return e.buildClaim(run.Instance, run.State, 0), run
	}
	return claim{}, nil
}

func (e *evaluator) checkAgreement(commit, final *Event) {
	if effect := e.findEvent(KindEffectRow); effect != nil && final.Digest == 0 && e.options.InProgress {
		final.Digest = effect.Digest // The caller has seen the state but not yet the response.
	}
	calleeClaim, calleeEvent := e.findCalleeClaim()
	if e.isAffectedByLoss && calleeEvent != nil && final.State != 0 {
		final.Peer = calleeEvent.Instance // The commit that bound the call may be lost.
	}
	var callerClaim claim
	if final.State == base.StateDone || final.Peer != "" && !isRejection(final.Code) {
		callerClaim = e.buildClaim(final.Peer, final.State, final.Digest)
	}
	e.countCheck(G2, final.State != 0)
	// If its caller died before it saw the commit, a child call leaves no evidence until it is final.
	mayBeUnseenChild := (e.options.InProgress || e.isAffectedByLoss && e.hasCallerLostCommits(calleeEvent)) &&
		e.findEvent(KindRolledBack, KindRefused) == nil
	isUnfinished := final.State == 0 && (commit != nil || mayBeUnseenChild)
	// The result of a call to the caller's own instance is never seen on the network.
	mayLackRunState := e.options.PartialRunStates || e.isAffectedByLoss || final.Peer == final.Instance || e.isPartlyObserved(final.Peer)
	isRunUnobserved := calleeEvent == nil && final.State != base.StateDone && mayLackRunState
	isComparedByCaller := calleeEvent != nil && calleeClaim.state != base.StateDone && e.isPartlyObserved(calleeEvent.Instance) &&
		!e.isLocal(calleeEvent.Peer)
	if callerClaim == calleeClaim || isUnfinished || isRunUnobserved || isComparedByCaller {
		return
	}
	var unmatched []sidedClaim
	if callerClaim.state != 0 {
		unmatched = e.routeClaim(unmatched, sidedClaim{callerClaim, callerSide}, final.Peer)
	}
	if calleeEvent != nil {
		unmatched = e.routeClaim(unmatched, sidedClaim{calleeClaim, calleeSide}, calleeEvent.Peer)
	}
	if len(unmatched) > 0 {
		property, message := describeDisagreement(unmatched)
		e.reportViolation(property, "%s", message)
		// With a KindRunEnded event, checkRuns has counted the loss.
		if isEffectLost(unmatched) && e.findEvent(KindRunEnded) == nil && !e.isLossUndetected {
			e.summary.LostCommits++
		}
	}
}

type sidedClaim struct {
	claim
	side side
}

// routeClaim defers a claim to Merge if peer is on another machine, or else appends it to unmatched.
func (e *evaluator) routeClaim(unmatched []sidedClaim, candidate sidedClaim, peer string) []sidedClaim {
	if e.isLocal(peer) {
		return append(unmatched, candidate)
	}
	e.summary.RemoteClaims.addClaim(candidate)
	e.summary.Links.addClaim(e.options.Hosts.Planned[peer], candidate)
	return unmatched
}

// isLocal reports whether this history holds the events of instance, or instance is unknown.
func (e *evaluator) isLocal(instance string) bool {
	return instance == "" || e.options.Hosts == nil || e.options.Hosts.Local[instance]
}

func (e *evaluator) isPartlyObserved(instance string) bool {
	return e.options.Hosts != nil && e.options.Hosts.PartlyObserved[instance]
}

// isEffectLost reports whether the unmatched claims on one call say that it is done and has no effect.
func isEffectLost(unmatched []sidedClaim) bool {
	return len(unmatched) == 1 && unmatched[0].side == callerSide && unmatched[0].state == base.StateDone
}

// describeDisagreement explains the claims on one call that the other side does not match.
func describeDisagreement(unmatched []sidedClaim) (Property, string) {
	descriptions := map[side]string{callerSide: "no such call", calleeSide: "no effect and no final state"}
	for _, entry := range unmatched {
		descriptions[entry.side] = "state " + entry.state.String()
	}
	if descriptions[callerSide] == descriptions[calleeSide] {
		return G2, "both sides have " + descriptions[callerSide] + ", but differ in the callee, the request or the response"
	}
	property := G2
	if slices.ContainsFunc(unmatched, func(entry sidedClaim) bool { return entry.state == base.StateDone }) {
		property = G1
	}
	return property, fmt.Sprintf("the caller has %s, but the callee has %s", descriptions[callerSide], descriptions[calleeSide])
}
