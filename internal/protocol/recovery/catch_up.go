package recovery

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// PrepareCatchUp returns the result of FindLossCause, or a refusal of the recovery. supersedingGeneration is the generation in the
// service's lock if that supersedes this database, and otherwise 0.
func (r *Recovery) PrepareCatchUp(supersedingGeneration uint16) (lossCause string, _ error) {
	cause := r.FindLossCause()
	if err := cmp.Or(r.checkOriginalIsStopped(), r.checkNoSuccessor(supersedingGeneration), r.checkPeerHasAnswered(cause)); err != nil {
		return "", err
	}
	r.loadLocalOutcomes(cause != "")
	return cause, nil
}

// NoteNewIncarnation follows the replacement of the incarnation for lossCause. It returns the reason for the report, which is the first cause.
func (r *Recovery) NoteNewIncarnation(lossCause string) (reason string) {
	r.reason.Set(r.log, cmp.Or(r.reason.Get(), lossCause))
	return r.reason.Get()
}

// GetReason returns the latest result of NoteNewIncarnation, also from an unfinished recovery, or "".
func (r *Recovery) GetReason() string { return r.reason.Get() }

// StartCatchUp begins phase 2, or begins it again. It follows PrepareCatchUp.
func (r *Recovery) StartCatchUp() {
	r.isCatchingUp.Set(r.log, true)
	for _, scan := range r.scans {
		r.moveScan(scan, 0, false)
		scan.ResendAt = 0
	}
}

// FindLossCause returns why the database needs a new incarnation, or "".
func (r *Recovery) FindLossCause() string {
	unconfirmed := slices.DeleteFunc(r.guard.ListMissingPeers(), r.guard.HasConfirmed)
	switch {
	case r.meta.HasLostCommits():
		return r.meta.Fence
	case r.guard.IsCopy() && len(unconfirmed) > 0:
		return fmt.Sprintf("the database is a copy that %s did not confirm", base.DescribePeers(unconfirmed))
	case r.isForced && r.reason.Get() == "":
		return "the operator declared that commits were lost"
	}
	return ""
}

// checkOriginalIsStopped refuses the recovery of a copy while the instance runs on another database, as during a restore drill.
func (r *Recovery) checkOriginalIsStopped() error {
	if r.isForced || !r.guard.HasFoundOriginal() {
		return nil
	}
	return base.Errorf(base.CodeInvalidArgument, "another process runs instance %s at %s, and this recovery would retire its database. "+
		"To replace that with this copy, stop the process first", r.self.Name, r.self.Address)
}

// checkNoSuccessor refuses a group or a single copy that has returned after its replacement. Unlike a restored file, it does not show
// that an operator has given the successor up.
func (r *Recovery) checkNoSuccessor(supersedingGeneration uint16) error {
	if r.guard.IsCopy() || r.isForced {
		return nil
	}
	newRefusal := func(evidence string) error {
		return base.Errorf(base.CodeInvalidArgument, "%w %s, and its recovery would retire the later database of instance %s. Start the nodes "+
			"of that one, and give each node of this one an empty disk. Recover with --force (RecoverOptions.Force) only if the later one is lost, "+
			`was never created (as after "init --replace"), or is to be given up`, base.ErrDatabaseReplaced, evidence, r.self.Name)
	}
	for _, scan := range r.scans {
		if hello := scan.hello; hello != nil && hello.SeenIncarnation != 0 && slices.Contains(hello.Retired, r.meta.Incarnation) {
			return newRefusal(fmt.Sprintf("by incarnation %s, as %s knows", hello.SeenIncarnation, scan.Peer))
		}
	}
	// A restored empty file is no copy, and has generation 0, but has never been active.
	if r.meta.Confirmed && supersedingGeneration != 0 {
		return newRefusal(fmt.Sprintf("by generation %d, as the lock shows", supersedingGeneration))
	}
	return nil
}

// checkPeerHasAnswered refuses to draw a generation for a restored file without any peer, since only a peer can know that the same
// file has been recovered before. Instances of the own service do not count as peers to wait for, as they may be fenced too.
func (r *Recovery) checkPeerHasAnswered(cause string) error {
	snapshot := r.instance.GetDirectory()
	hasOtherService := len(snapshot.ListNames()) > len(snapshot.ListServiceNames(r.self.Service))
	if cause == "" || r.isForced || r.reason.Get() != "" || !hasOtherService || !r.guard.IsCopy() ||
		slices.ContainsFunc(r.scans, r.mayKnowEarlierRecovery) {
		return nil
	}
	return base.Errorf(base.CodeInvalidArgument, "%w, so the recovery of instance %s cannot learn of an earlier one, whose revisions it could "+
		"repeat. Start a peer. If all are lost too, pass --force (RecoverOptions.Force)", base.ErrNoPeerAnswered, r.self.Name)
}

// mayKnowEarlierRecovery reports whether the peer of scan has answered, and is not a sibling that awaits its own recovery.
func (r *Recovery) mayKnowEarlierRecovery(scan *Scan) bool {
	listed, _ := r.instance.GetDirectory().GetInstance(scan.Peer)
	return scan.hasAnswered.Get() && (listed.Service != r.self.Service || scan.hello.Ready)
}
