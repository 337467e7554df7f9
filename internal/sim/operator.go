package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/checker"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/sim/disk"
	"github.com/gulmarfreight/callkernel/internal/store"
)

// operator loses disks, recovers the instances that are fenced, and resolves the calls in doubt.
type operator struct {
	*simulation
	duration       time.Duration
	hasOtherFaults bool
	// openLosses have not had a recovery that reached every peer.
	openLosses []*openLoss
	// moves hold the intact databases that are still in quarantine.
	moves []backup
}

type openLoss struct {
	checker.Loss
	// incarnation is that of the restored database.
	incarnation string
	// knownPeers have a live channel in the restored database.
	knownPeers []string
	// mayBeUndetected says that the database is an old one that has not been fenced yet.
	mayBeUndetected bool
	// requiredObjectors are peers whose proof must reach the instance before it runs anything.
	requiredObjectors []*node
}

// clearRequiredObjectors precedes a further fault, which can stop an objector or destroy its proof.
func (o *operator) clearRequiredObjectors() {
	for _, earlier := range o.openLosses {
		earlier.requiredObjectors = nil
	}
}

func (o *operator) addLoss(source *backup) *openLoss {
	target := source.target
	o.clearRequiredObjectors()
	loss := &openLoss{Loss: checker.Loss{Instance: target.Name, From: source.takenAt}, incarnation: source.incarnation}
	o.openLosses = append(o.openLosses, loss)
	target.onAvailable = func() { o.noteAvailable(loss) }
	target.HandleFence = func() {
		o.Counters["loss_fenced"]++
		loss.mayBeUndetected = false
		o.requestRecovery(target)
	}
	o.allowFencesOfMoves()
	return loss
}

// allowFencesOfMoves is for runs with a lost disk, whose instance can no longer confirm a moved database.
func (o *operator) allowFencesOfMoves() {
	moves := o.moves
	o.moves = nil
	for _, move := range moves {
		if move.target.HandleFence != nil {
			continue
		}
		o.addLoss(&move)
		startRecovery := move.target.HandleFence
		move.target.HandleFence = func() {
			files := move.target.Disk.TakeSnapshot()
			o.scheduleAction(0, func() error { return o.checkFenceOfMove(move.target, files) })
			startRecovery()
		}
	}
}

// checkFenceOfMove accepts only the fence of a peer that cannot confirm the intact database in files.
func (o *operator) checkFenceOfMove(target *node, files disk.Snapshot) error {
	o.Counters["move_fenced"]++
	state, err := o.readKernelState(files)
	// A full disk can prevent the fence from being saved.
	if reason := state.Meta.Fence; reason != "" && !strings.Contains(reason, "has lost its own database") {
		return fmt.Errorf("the intact database of %s was fenced: %s", target.Name, reason)
	}
	return err
}

func (o *operator) noteAvailable(loss *openLoss) {
	if !loss.mayBeUndetected || loss.Undetected || loss.From == 0 {
		return
	}
	// A handler that kills its process can make a witness unreachable.
	if len(loss.requiredObjectors) > 0 && (loss.Confirmed || o.Counters["fault_handler_exit"] == 0) {
		o.Fail(fmt.Errorf("%s became active on an old database although %s had seen later commits", loss.Instance, loss.requiredObjectors[0].Name))
	}
	o.Counters["loss_undetected"]++
	loss.Undetected = true
}

func (o *operator) requestRecovery(target *node) {
	target.RequestRecovery(func(report callkernel.RecoveryReport) {
		o.Counters["recovery_calls_recovered"] += uint64(len(report.Recovered))
		o.Counters["recovery_effects_lost"] += uint64(len(report.LostEffects))
		o.Counters["recovery_calls_lost"] += uint64(len(report.LostCalls))
		o.Counters["recovery_runs_abandoned"] += uint64(len(report.AbandonedRuns))
		if err := o.checkLostEffects(report); err != nil {
			o.Fail(err)
		}
		for _, loss := range o.openLosses {
			switch {
			case loss.Instance != target.Name: // The report covers only target.
			case loss.incarnation != report.Incarnation:
				loss.mayBeUndetected = false
			case len(report.UnreachablePeers) == 0:
				o.noteAvailable(loss)
			}
		}
		if len(report.UnreachablePeers) > 0 {
			o.Counters["recovery_with_unreachable_peers"]++
			return
		}
		target.HandleFence, target.onAvailable = nil, nil
		o.openLosses = slices.DeleteFunc(o.openLosses, func(loss *openLoss) bool {
			if loss.Instance == target.Name {
				loss.To = base.NewWallTime(o.getTrueTime())
				o.losses = append(o.losses, loss.Loss)
			}
			return loss.Instance == target.Name
		})
	})
}

// checkLostEffects checks that the report lists only effects that were lost. After a single loss, and
// while callers retain their calls, it must list each of them.
func (o *operator) checkLostEffects(report callkernel.RecoveryReport) error {
	defaults := base.NewDefaultLimits()
	mustBeComplete := !o.hasOtherFaults && len(o.losses)+len(o.openLosses) == 1 && len(report.UnreachablePeers) == 0 &&
		o.limits.Retention == defaults.Retention && o.limits.RetentionBytes == defaults.RetentionBytes && !o.openLosses[0].Undetected
	unexplained := slices.Clone(report.LostEffects)
	for _, row := range o.history {
		if row.Kind != checker.KindEffectRow || !row.HasFlag(checker.FlagLost) {
			continue
		}
		isRow := func(entry callkernel.RecoveryEntry) bool { return entry.CallID == row.CallID }
		if mustBeComplete && row.Peer != row.Instance && !slices.ContainsFunc(slices.Concat(report.LostEffects, report.InDoubt), isRow) {
			return fmt.Errorf("the recovery report omits call %s, whose effect was lost", row.CallID)
		}
		unexplained = slices.DeleteFunc(unexplained, isRow)
	}
	if len(unexplained) > 0 {
		return fmt.Errorf("the recovery report lists call %s, whose effect was not lost", unexplained[0].CallID)
	}
	return nil
}

// finishRecoveries repeats the recovery of each target until one has reached every peer.
func (o *operator) finishRecoveries() error {
	return o.WaitUntil(livenessTimeout, func() error {
		for _, member := range o.nodes {
			if err := member.CheckServing(); err != nil {
				return err
			}
		}
		for _, member := range o.nodes {
			if member.HandleFence != nil {
				o.requestRecovery(member)
				return fmt.Errorf("the recovery of %s has not reached every peer", member.Name)
			}
		}
		return nil
	})
}

// resolveCalls resolves each call in doubt once no callee can still send its result.
func (o *operator) resolveCalls() error {
	return o.WaitUntil(livenessTimeout, func() (err error) {
		callers, ids, hasRun := map[base.CallID]*node{}, []base.CallID(nil), map[base.CallID]bool{}
		resolutions := checker.Resolutions{}
		for _, member := range o.nodes {
			state, err := o.readKernelState(member.Disk.TakeSnapshot())
			if err != nil {
				return err
			}
			for _, call := range state.Calls {
				if call.State == base.StateInDoubt {
					ids, callers[call.ID], resolutions[call.ID] = append(ids, call.ID), member, 0
				}
			}
			for _, run := range state.Runs {
				hasRun[run.CallID] = true
			}
		}
		o.history.Replay(resolutions)
		for _, member := range o.nodes {
			err = errors.Join(err, member.inspectDatabase(func(db *database.DB) error { return o.readRows(db, resolutions) }))
		}
		for _, id := range ids {
			if hasRun[id] {
				err = errors.Join(err, fmt.Errorf("call %s is in doubt and has a run", id))
			} else {
				err = errors.Join(err, o.resolveCall(callers[id], id, resolutions.GetState(id)))
			}
		}
		return err
	})
}

func (o *operator) resolveCall(caller *node, id base.CallID, state base.State) error {
	if err := caller.CheckServing(); err != nil {
		return err
	}
	resolution := callkernel.Resolution{State: state}
	if state == base.StateDone {
		resolution.Response = []byte("{}")
	}
	caller.Tracef("resolve %s as %s", id, state)
	o.Counters["resolved_"+state.String()]++
	return caller.Process.Kernel.ResolveCall(caller.Process.Context(), id, resolution)
}

// readKernelState returns the channels and resident records of the database in files.
func (o *operator) readKernelState(files disk.Snapshot) (state protocol.Snapshot, err error) {
	err = o.InspectSnapshot(files, func(db *database.DB) error {
		_, hasTables, err := store.NewReader(db).ReadMeta()
		if hasTables {
			state, err = store.NewReader(db).ReadSnapshot()
		}
		return err
	})
	return state, err
}
