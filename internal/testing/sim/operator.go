package sim

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/store"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/disk"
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
	// lostInstances and clonedInstances name the instances that have had an openLoss or a clone.
	lostInstances, clonedInstances []string
	// replacementTimes has the latest time at which a recovery or retirement may have replaced each instance's database.
	replacementTimes map[string]base.WallTime
}

// noteReplacement records that the database of target may be replaced until end.
func (o *operator) noteReplacement(target *node, end base.WallTime) {
	if o.replacementTimes == nil {
		o.replacementTimes = map[string]base.WallTime{}
	}
	o.replacementTimes[target.Name] = end
}

type openLoss struct {
	checker.Loss
	target *node
	// incarnation is that of the restored database.
	incarnation string
	// knownPeers have a live channel in the restored database.
	knownPeers []string
	// mayBeUndetected says that the database is an old one that has not been fenced yet.
	mayBeUndetected bool
	// informedPeers have seen a lost commit. Of these, the instance must ask requiredObjectors before it runs anything.
	informedPeers, requiredObjectors []*node
	// injectedAt is in virtual time.
	injectedAt time.Duration
}

func (o *operator) addLoss(source *backup) *openLoss {
	target := source.target
	o.clearObjectors()
	loss := &openLoss{
		Loss: checker.Loss{Instance: target.Name, From: source.takenAt}, target: target, incarnation: source.incarnation, injectedAt: o.Elapsed(),
	}
	o.openLosses, o.lostInstances = append(o.openLosses, loss), append(o.lostInstances, target.Name)
	target.MayBeReplaced = target.MayBeReplaced || source.takenAt != 0 && source.takenAt <= o.replacementTimes[target.Name]
	target.onAvailable = func() { o.noteAvailable(loss) }
	target.onHello = func(peer string) { o.checkFenceAfterHello(loss, target.Process, peer) }
	target.HandleFence = func() {
		o.noteFence(target)
		loss.mayBeUndetected = false
		o.requestRecovery(target)
	}
	o.allowFencesOfMoves()
	return loss
}

// allowFencesOfMoves is for runs with a lost disk or another copy, whose instance can no longer confirm a moved database.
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
	if reason := state.Meta.Fence; reason != "" && !slices.ContainsFunc(o.nodes, func(peer *node) bool { return o.explainsFence(peer, reason) }) {
		return fmt.Errorf("the intact database of %s was fenced: %s", target.Name, reason)
	}
	return err
}

// explainsFence reports whether reason says that peer cannot confirm a copy, for a cause that the run has given that peer.
func (o *operator) explainsFence(peer *node, reason string) bool {
	fenceReason, namesPeer := strings.CutPrefix(reason, "peer "+peer.Name+" ")
	switch {
	case !namesPeer || !strings.Contains(fenceReason, "and so cannot confirm"):
		return false
	case strings.HasPrefix(fenceReason, "runs on a copy too"):
		return strings.HasPrefix(peer.FileIdentity, "copy-") || slices.Contains(o.clonedInstances, peer.Name)
	}
	return slices.Contains(o.lostInstances, peer.Name)
}

func (o *operator) requestRecovery(target *node) {
	o.noteReplacement(target, math.MaxInt64)
	target.RequestRecovery(func(report callkernel.RecoveryReport) {
		o.noteReplacement(target, base.NewWallTime(o.getTrueTime()))
		o.Counters["recovery_calls_recovered"] += uint64(len(report.Recovered))
		o.Counters["recovery_effects_lost"] += uint64(len(report.LostEffects))
		o.Counters["recovery_periods_unaccounted"] += uint64(len(report.Unaccounted))
		o.Counters["recovery_calls_lost"] += uint64(len(report.LostCalls))
		o.Counters["recovery_runs_abandoned"] += uint64(len(report.AbandonedRuns))
		o.Counters["recovery_effects_extra"] += uint64(len(report.ExtraEffects))
		if err := cmp.Or(o.checkLostEffects(report), o.checkExtraEffects(report)); err != nil {
			o.Fail(err)
		}
		for _, loss := range o.openLosses {
			switch {
			case loss.Instance != target.Name: // The report covers only target.
			case loss.incarnation != report.Incarnation:
				loss.mayBeUndetected = false
				for _, lost := range report.LostCalls {
					loss.ReportedCalls = append(loss.ReportedCalls, lost.CallID)
				}
			default: // No peer objected, so the instance continues on this database.
				loss.FencedAt = 0
				if len(report.UnreachablePeers) == 0 {
					o.noteAvailable(loss)
				}
			}
		}
		if len(report.UnreachablePeers) > 0 {
			o.Counters["recovery_with_unreachable_peers"]++
			return
		}
		target.HandleFence, target.onAvailable, target.onHello, target.MayBeReplaced = nil, nil, nil, false
		o.openLosses = slices.DeleteFunc(o.openLosses, func(loss *openLoss) bool {
			if loss.Instance == target.Name {
				loss.To = base.NewWallTime(o.getTrueTime())
				o.losses = append(o.losses, loss.Loss)
			}
			return loss.Instance == target.Name
		})
	})
}

// checkLostEffects checks that the report lists only effects that were lost. After a single loss it must list each of
// them, or cover it by an unaccounted period of its caller. It must name no such period while peers retain their records.
func (o *operator) checkLostEffects(report callkernel.RecoveryReport) error {
	defaults := base.NewDefaultLimits()
	mustBeComplete := !o.hasOtherFaults && len(o.losses)+len(o.openLosses) == 1 && len(report.UnreachablePeers) == 0 && !o.openLosses[0].Undetected
	if mustBeComplete && o.limits.Retention == defaults.Retention && o.limits.RetentionBytes == defaults.RetentionBytes && len(report.Unaccounted) > 0 {
		return fmt.Errorf("the recovery report has the unaccounted period %+v, although every record is retained", report.Unaccounted[0])
	}
	unexplained, omittedCounts := slices.Clone(report.LostEffects), map[string]uint64{}
	for _, row := range o.history {
		if row.Kind != checker.KindEffectRow || !row.HasFlag(checker.FlagLost) {
			continue
		}
		isRow := func(entry callkernel.RecoveryEntry) bool { return entry.CallID == row.CallID }
		if mustBeComplete && row.Peer != row.Instance && !slices.ContainsFunc(slices.Concat(report.LostEffects, report.InDoubt), isRow) {
			omittedCounts[row.Peer]++
			if !slices.ContainsFunc(report.Unaccounted, func(period callkernel.UnaccountedPeriod) bool {
				isWithinCount := period.MaxCalls == 0 || omittedCounts[row.Peer] <= period.MaxCalls
				return period.Peer == row.Peer && isWithinCount && !row.Time.Time().Before(period.From) && !row.Time.Time().After(period.Until)
			}) {
				return fmt.Errorf("the recovery report omits call %s, whose effect at %s was lost, and has the unaccounted periods %+v",
					row.CallID, row.Time.Time(), report.Unaccounted)
			}
		}
		unexplained = slices.DeleteFunc(unexplained, isRow)
	}
	if len(unexplained) > 0 {
		return fmt.Errorf("the recovery report lists call %s, whose effect was not lost", unexplained[0].CallID)
	}
	return nil
}

// checkExtraEffects checks that the report lists extra effects only if some database has run although it had lost commits.
func (o *operator) checkExtraEffects(report callkernel.RecoveryReport) error {
	if len(report.ExtraEffects) > 0 && o.Counters["loss_undetected"]+o.Counters["disk_cloned"] == 0 {
		return fmt.Errorf("the recovery report lists an extra effect of call %s, although every loss was detected", report.ExtraEffects[0].CallID)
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

// readKernelState returns the channels and resident records of the database in files.
func (o *operator) readKernelState(files disk.Snapshot) (state record.Snapshot, err error) {
	err = o.InspectSnapshot(files, func(db *database.DB) error {
		_, hasTables, err := store.NewReader(db).ReadMeta()
		if hasTables {
			state, err = store.NewReader(db).ReadSnapshot()
		}
		return err
	})
	return state, err
}
