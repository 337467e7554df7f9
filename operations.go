package callkernel

import (
	"cmp"
	"context"
	"strconv"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// Mode is a string that says how far an instance trusts its database: [ModeActive], [ModeUnconfirmed]
// or [ModeQuarantined].
type Mode = base.Mode

// The modes of an open kernel.
const (
	// ModeActive is normal operation.
	ModeActive = base.ModeActive
	// ModeUnconfirmed is a single copy after a reboot, until its peers have confirmed that it was not rolled back, or
	// [Kernel.ConfirmInstance] declares that. Transactions and lookups wait, except for [Kernel.Migrate], those of
	// NodeConfig.Setup, and an Update before [Kernel.Start] that only changes the schema.
	ModeUnconfirmed = base.ModeUnconfirmed
	// ModeQuarantined is a copied or moved database. Transactions and lookups return [ErrFenced]
	// until every peer has confirmed that it lost nothing.
	ModeQuarantined = base.ModeQuarantined
)

// IsUnconfirmed reports whether the instance is in [ModeUnconfirmed]. It never waits.
func (k *Kernel) IsUnconfirmed() bool { return k.engine.IsUnconfirmed() }

// WaitActive returns once the instance is in [ModeActive].
func (k *Kernel) WaitActive(ctx context.Context) error {
	return k.engine.WaitUntil(ctx, (*protocol.Machine).CheckActive)
}

// Drain prepares the removal of the instance. It returns once its runs, calls, timers and hooks have
// ended and every peer that it has exchanged messages with has confirmed that nothing is open. That
// includes the parents on peers whose [Method.OnCompensate] hook may yet call the instance. If
// ctx ends first, the error says what is left.
//
// It returns the error of [Kernel.CheckRemovable] without starting. After the drain, [Kernel.RemoveInstance] returns the lock that
// lets a directory omit the instance.
//
// Peers send the instance no new call, except one from [WithSameInstanceAs], or one that a drain
// waits for through child calls and that no other instance can run.
//
// The removal deletes the failed calls that can still be re-driven, and the steps of the failed runs that their callers can re-drive. So
// Drain returns [ErrDraining] if any is left at its end.
// Re-drive them, or use [Kernel.DrainAndAbandonFailedCalls]. [CallFilter].Redrivable finds all but the compensations that a hook may have
// replaced, and the error names one.
//
// The removal also deletes the instance's idempotency keys, so that a repeated [Method.Submit] would make a second call. For the only
// listed instance of a service, or a former owner of shards, Drain therefore returns [ErrDraining] without starting while a key is stored,
// and checks again at its end. At the end of any drain, the keys of ended callbacks and of signals count too. Wait for the keys to expire, or use
// [Kernel.DrainAndAbandonKeys]. A key that only [Config].FailureRetention keeps does not count, unless its call has been re-driven.
//
// The instance keeps draining, across restarts too, until [Kernel.CancelDrain]. A restart or a deploy needs no drain.
func (k *Kernel) Drain(ctx context.Context) error {
	if err := k.DrainAndAbandonFailedCalls(ctx); err != nil {
		return err
	}
	return k.checkNoFailedCalls(ctx)
}

// CheckRemovable returns [ErrInvalidArgument] if the instance's service cannot continue without it: if it owns shards or the
// schedules, or belongs to a service that sets [Service.Instances]. The only instance of a service is removed with that service.
func (k *Kernel) CheckRemovable(ctx context.Context) error {
	return k.engine.Apply(ctx, (*protocol.Machine).CheckRemovable)
}

// RemoveInstance makes the complete drain of this instance final: it can no longer be cancelled, and the instance makes no call.
// It returns the lock of the service without the instance. Pass that to [Directory.SetLock], after which a directory must omit the
// name for good. "callkernel drain" does both. In development mode, and for the only instance of a service, it does nothing and returns nil.
func (k *Kernel) RemoveInstance(ctx context.Context) (lock []byte, err error) {
	err = k.engine.Apply(ctx, func(machine *protocol.Machine) error {
		changed, err := machine.RemoveInstance()
		if changed != nil {
			lock = changed.Marshal()
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return lock, nil
}

func (k *Kernel) checkNoFailedCalls(ctx context.Context) error {
	search := &engine.CallSearch{IncludesState: (&CallFilter{Redrivable: true}).matchesState, Matches: (*record.CallRecord).AwaitsRedrive}
	for failed, err := range k.searchCalls(ctx, search) {
		if err != nil {
			return err
		}
		return base.Errorf(CodeDraining, "%w, such as %s", base.ErrFailedCalls, failed.CallID)
	}
	return k.engine.View(ctx, func(_ context.Context, tx *engine.Tx) error {
		id, err := tx.FindRedrivableRun()
		if err != nil || id.IsZero() {
			return err
		}
		return base.Errorf(CodeDraining, "%w, such as %s of another instance, whose steps only this one has", base.ErrFailedCalls, id)
	})
}

// DrainAndAbandonFailedCalls is [Kernel.Drain] for an instance whose failed calls may be deleted with it.
func (k *Kernel) DrainAndAbandonFailedCalls(ctx context.Context) error {
	if err := k.engine.Apply(ctx, func(machine *protocol.Machine) error {
		return cmp.Or(machine.CheckRemovable(), machine.CheckKeysExpired())
	}); err != nil {
		return err
	}
	if err := k.ForceDrain(ctx); err != nil {
		return err
	}
	return cmp.Or(k.engine.Apply(ctx, (*protocol.Machine).CheckKeysExpired), k.checkNoRoutedKeys(ctx))
}

// checkNoRoutedKeys covers the keys that a request finds through a token or a call id, and that any instance can therefore have.
func (k *Kernel) checkNoRoutedKeys(ctx context.Context) error {
	return k.engine.View(ctx, func(_ context.Context, tx *engine.Tx) error {
		if hasKey, err := tx.HasKeyWithoutCall(); !hasKey {
			return err
		}
		return base.Errorf(CodeDraining, "%w, of callbacks or signals", base.ErrStoredKeys)
	})
}

// DrainAndAbandonKeys is [Kernel.Drain] for an instance whose idempotency keys may be deleted with it.
func (k *Kernel) DrainAndAbandonKeys(ctx context.Context) error {
	if err := k.CheckRemovable(ctx); err != nil {
		return err
	}
	if err := k.ForceDrain(ctx); err != nil {
		return err
	}
	return k.checkNoFailedCalls(ctx)
}

// ForceDrain is [Kernel.Drain] for an instance whose failed calls and idempotency keys may be deleted with it. It also drains
// one that is not removable, as for the removal of its whole service. It still waits for open work, and the instance keeps its shards.
func (k *Kernel) ForceDrain(ctx context.Context) error {
	if err := k.engine.Apply(ctx, (*protocol.Machine).StartDrain); err != nil {
		return err
	}
	return k.engine.WaitUntil(ctx, (*protocol.Machine).CheckDrained)
}

// CancelDrain makes a draining instance accept calls again.
func (k *Kernel) CancelDrain(ctx context.Context) error {
	return k.engine.Apply(ctx, (*protocol.Machine).CancelDrain)
}

// RetirePeer declares that the database of the named instance is permanently lost. Open calls to it
// become in doubt, that database is never accepted again, and [Node.CreateSuccessor] can replace it. It
// returns the calls that became in doubt. If this instance may never have met that database, pass the
// PeerStats.Incarnation by which other instances know it.
func (k *Kernel) RetirePeer(ctx context.Context, instance string, incarnations ...string) ([]CallID, error) {
	retired, err := parseIncarnations(incarnations)
	if err != nil {
		return nil, err
	}
	var inDoubt []CallID
	if err := k.engine.Apply(ctx, func(machine *protocol.Machine) (err error) {
		inDoubt, err = machine.RetirePeer(instance, retired...)
		return err
	}); err != nil {
		return nil, err
	}
	return inDoubt, nil
}

func parseIncarnations(texts []string) ([]base.Incarnation, error) {
	var parsed []base.Incarnation
	for _, text := range texts {
		incarnation, err := strconv.ParseUint(text, 16, 64)
		if err != nil || incarnation == 0 {
			return nil, base.Errorf(CodeInvalidArgument, "incarnation %q is not a positive hexadecimal number", text)
		}
		parsed = append(parsed, base.Incarnation(incarnation))
	}
	return parsed, nil
}

// Resolution is an operator's decision on a call that is in doubt.
type Resolution struct {
	// State is the final state that the operator has established, or [StatePending] for a call that
	// never took effect and is to be sent, or a timer that is to fire at its time. A timer that is already due may have
	// fired in lost commits, so the calls of its hook start in doubt, unless Force is set.
	State State
	// Response is the encoded response, for [StateDone].
	Response []byte
	// Reason becomes the error message, for the other states.
	Reason string
	// Force overrides the refusal of a state that risks a second effect: for a call that its callee has received, whose
	// abandoned run has made children, or that lost commits may have made under another id.
	Force bool
}

// ResolveCall gives a call that is in doubt its final state. Its hooks then run as usual. It
// returns [ErrInvalidArgument] for a response that they could not decode, and for a state that needs Resolution.Force.
//
// If a call is sent again without Force although its callee lost commits, any child that its new run makes starts in doubt.
func (k *Kernel) ResolveCall(ctx context.Context, id CallID, resolution Resolution) error {
	if resolution.State == StateDone {
		if err := k.checkResolvedResponse(ctx, id, resolution.Response); err != nil {
			return err
		}
	}
	return k.engine.Apply(ctx, func(machine *protocol.Machine) error {
		return machine.ResolveCall(id, protocol.Resolution(resolution))
	})
}

// responseChecker is a [Method] of any type.
type responseChecker interface{ checkResponse(response []byte) error }

func (m *Method[Req, Resp]) checkResponse(response []byte) error {
	if err := decodeInto(m.options.codec, "response", response, new(Resp)); err != nil {
		return base.Errorf(CodeInvalidArgument, "the response is not of type %T, which %s returns: %w", *new(Resp), m.name, err)
	}
	return nil
}

// checkResolvedResponse keeps a hook from failing for ever, since a final response cannot be replaced.
func (k *Kernel) checkResolvedResponse(ctx context.Context, id CallID, response []byte) error {
	status, err := k.GetStatus(ctx, id)
	if method, hasHook := k.responseCheckers.Load(status.Method); hasHook {
		return method.(responseChecker).checkResponse(response)
	}
	return err
}

// RetryHooks runs every failing hook and suspended run again without waiting for its backoff.
func (k *Kernel) RetryHooks(ctx context.Context) error {
	return k.engine.Apply(ctx, (*protocol.Machine).RetryHooks)
}
