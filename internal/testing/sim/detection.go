package sim

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"
)

// longVerifyTimeout exceeds any simulated handshake between instances without a fault.
const longVerifyTimeout = 5 * time.Second

// clearObjectors precedes a further fault, which can stop an objector or destroy its proof.
func (o *operator) clearObjectors() {
	for _, earlier := range o.openLosses {
		earlier.informedPeers, earlier.requiredObjectors = nil, nil
	}
}

func (o *operator) noteFence(target *node) {
	o.Counters["loss_fenced"]++
	for _, loss := range o.openLosses {
		if loss.target == target {
			loss.FencedAt = base.NewWallTime(o.getTrueTime())
		}
	}
}

// noteAvailable fails the run unless the limit of G8 allows the instance to run on its old database.
func (o *operator) noteAvailable(loss *openLoss) {
	if !loss.mayBeUndetected || loss.Undetected || loss.From == 0 {
		return
	}
	for _, objector := range loss.requiredObjectors {
		if loss.Confirmed || o.couldAnswerInTime(objector, loss) {
			o.Fail(fmt.Errorf("%s became active on an old database although %s had seen later commits", loss.Instance, objector.Name))
		}
	}
	o.Counters["loss_undetected"]++
	loss.Undetected = true
}

// couldAnswerInTime reports whether nothing kept peer from answering the Open that followed loss.
func (o *operator) couldAnswerInTime(peer *node, loss *openLoss) bool {
	return o.limits.VerifyTimeout >= longVerifyTimeout && o.Counters["fault_handler_exit"] == 0 &&
		!peer.HasFaultSince(loss.injectedAt) && !loss.target.HasFaultSince(loss.injectedAt)
}

// checkFenceAfterHello checks, under any fault, that a rollback stays undetected only until process meets an
// informed peer: a transaction that is submitted after the Hello of that peer must not commit.
func (o *operator) checkFenceAfterHello(loss *openLoss, process *cluster.Process, peer string) {
	if !loss.mayBeUndetected || !slices.ContainsFunc(loss.informedPeers, func(informed *node) bool { return informed.Name == peer }) {
		return
	}
	refusedCount, isOpening := loss.target.MessageFaults.CountRefusedStreams(), process.Kernel == nil
	process.Go(func() {
		if isOpening && loss.target.MessageFaults.CountRefusedStreams() > refusedCount {
			return // No engine has got the Hello, as if the process had not listened yet.
		}
		for process.Kernel == nil { // Open has yet to return.
			if o.SleepContext(process.Context(), time.Millisecond) != nil {
				return
			}
		}
		o.Counters["objection_after_open"]++
		if process.Kernel.Update(process.Context(), func(context.Context, *callkernel.Tx) error { return nil }) == nil && process.IsAlive() {
			o.Fail(fmt.Errorf("%s committed on an old database after a Hello from %s, which had seen later commits", loss.Instance, peer))
		}
	})
}

// listKnownPeers returns the peers that have a live channel in source.
func (o *operator) listKnownPeers(source *backup) (names []string, err error) {
	state, err := o.readKernelState(source.files)
	for _, channel := range state.Channels {
		if !channel.Retired {
			names = append(names, channel.Peer)
		}
	}
	return names, err
}

// listInformedPeers returns the peers that have stored a position of the target that source lacks.
func (o *operator) listInformedPeers(source *backup) (informed []*node, err error) {
	lastCommits := map[base.Epoch]base.RecordID{}
	if source.files == nil {
		return nil, nil
	}
	if err := o.InspectSnapshot(source.files, func(db *database.DB) error {
		const query = "SELECT epoch, coalesce(last_commit, (SELECT max(id) FROM callkernel_records)) FROM callkernel_epochs"
		return db.Query(query, func(row database.Row) error {
			lastCommits[base.Epoch(row.Int(0))] = base.RecordID(row.Int(1))
			return nil
		})
	}); err != nil {
		return nil, err
	}
	for _, peer := range o.nodes {
		if peer == source.target || peer.HandleFence != nil {
			continue
		}
		state, err := o.readKernelState(peer.Disk.TakeDurableSnapshot())
		if err != nil {
			return nil, err
		}
		for _, channel := range state.Channels {
			if channel.Incarnation.String() == source.incarnation && channel.Position.Commit > lastCommits[channel.Position.Epoch] {
				informed = append(informed, peer)
			}
		}
	}
	return informed, nil
}

func (o *operator) isWitness(peer, subject *node) bool {
	var names []string
	for _, member := range o.nodes {
		if member != subject {
			names = append(names, member.Name)
		}
	}
	return slices.Index(directory.Rank(subject.Name, names), peer.Name) < o.limits.WitnessCount
}
