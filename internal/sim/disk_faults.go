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
	"github.com/gulmarfreight/callkernel/internal/netfault"
	"github.com/gulmarfreight/callkernel/internal/sim/disk"
	"github.com/gulmarfreight/callkernel/internal/workload"
)

// backup is a committed state of a target's database. Without files it is the empty database.
type backup struct {
	target      *node
	files       disk.Snapshot
	takenAt     base.WallTime
	rowCount    int64
	incarnation string
}

var diskFaults = []func(*operator, *backup) error{
	(*operator).restoreInPlace, (*operator).restoreAsCopy, (*operator).restoreInPartition,
	(*operator).emptyDisk, (*operator).retireAndReplace, (*operator).moveDatabase, (*operator).runClone,
}

func (o *operator) takeBackup(target *node) (taken backup, err error) {
	stats, err := target.GetStats()
	if err == nil {
		err = target.CheckServing()
	}
	if err != nil {
		return taken, err
	}
	if slices.ContainsFunc(stats.Methods, func(method callkernel.MethodStats) bool { return method.BacklogCalls > 0 }) {
		o.Counters["disk_copy_had_unbound_calls"]++
	}
	// A simulated View runs between transactions, so the files hold no unsynced commit.
	process := target.Process
	err = process.Kernel.View(process.Context(), func(ctx context.Context, tx *callkernel.Tx) (err error) {
		target.Tracef("take a backup")
		taken = backup{target: target, files: target.Disk.TakeSnapshot(), takenAt: base.NewWallTime(o.getTrueTime()), incarnation: stats.Incarnation}
		taken.rowCount, err = workload.CountRows(ctx, tx)
		return err
	})
	return taken, err
}

func (o *operator) announceFault(target *node, name string) {
	target.Tracef("inject %s", name)
	o.Counters[name]++
}

func (o *operator) drawFileIdentity() string { return fmt.Sprint("copy-", o.Random().Uint64()) }

// replaceFiles kills the target, records the rows that source lacks, and gives its disk files.
func (o *operator) replaceFiles(source *backup, files disk.Snapshot) error {
	target, ctx := source.target, o.Controller().Context()
	target.Kill()
	for _, loss := range o.openLosses {
		// A copy notices that a peer lost its evidence only if that peer changed an incarnation that it knows.
		if loss.Instance != target.Name && !loss.Undetected && (source.files != nil || !slices.Contains(loss.knownPeers, target.Name)) {
			loss.PeersWithoutEvidence = append(loss.PeersWithoutEvidence, target.Name)
		}
	}
	for _, member := range o.nodes {
		member.MessageFaults.ForgetCaptures(target.Name)
	}
	target.MessageFaults.ForgetCaptures(netfault.AllPeers)
	defer target.Disk.RestoreSnapshot(files)
	return target.inspectDatabase(func(db *database.DB) error {
		return db.View(ctx, func(tx *database.Tx) error { return workload.ReadLostRows(ctx, tx, source.rowCount, o) })
	})
}

func (o *operator) restoreInPlace(source *backup) error {
	o.announceFault(source.target, "disk_restored_in_place")
	informed, err := o.listInformedPeers(source)
	if err != nil {
		return err
	}
	loss := o.addLoss(source)
	loss.mayBeUndetected = true
	knownPeers, err := o.listKnownPeers(source)
	if err != nil {
		return err
	}
	if !o.hasOtherFaults {
		// Open asks its witnesses and its recent peers, which answer even while they are opening.
		loss.requiredObjectors = slices.DeleteFunc(informed, func(peer *node) bool {
			return peer.Process == nil || !o.isWitness(peer, source.target) && !slices.Contains(knownPeers, peer.Name)
		})
	}
	return o.replaceFiles(source, source.files)
}

// restoreInPartition lets an old database advance, often past its lost position, before a peer sees it.
func (o *operator) restoreInPartition(source *backup) error {
	o.announceFault(source.target, "disk_advanced_in_partition")
	o.addLoss(source).mayBeUndetected = true
	source.target.MessageFaults.SetPartitioned(netfault.AllPeers, netfault.Inbound, true)
	defer source.target.MessageFaults.SetPartitioned(netfault.AllPeers, netfault.Inbound, false)
	if err := o.replaceFiles(source, source.files); err != nil {
		return err
	}
	o.Sleep(o.limits.VerifyTimeout + time.Second)
	err := o.scheduleLoad(workload.Mix{}, 8*len(o.nodes), time.Second)
	o.Sleep(time.Second)
	return err
}

func (o *operator) restoreAsCopy(source *backup) (err error) {
	o.announceFault(source.target, "disk_restored_as_copy")
	loss := o.addLoss(source)
	loss.mayBeUndetected, loss.Confirmed, source.target.FileIdentity = true, true, o.drawFileIdentity()
	if loss.knownPeers, err = o.listKnownPeers(source); err != nil {
		return err
	}
	if loss.requiredObjectors, err = o.listInformedPeers(source); err != nil {
		return err
	}
	return o.replaceFiles(source, source.files)
}

// emptyDisk has no case within the limit, because an empty database has nothing to execute again.
func (o *operator) emptyDisk(source *backup) error {
	o.announceFault(source.target, "disk_emptied")
	*source = backup{target: source.target}
	o.addLoss(source)
	return o.replaceFiles(source, nil)
}

func (o *operator) retireAndReplace(source *backup) error {
	defer source.target.BeginOutage()()
	if err := o.emptyDisk(source); err != nil {
		return err
	}
	o.Sleep(o.drawOffset(o.duration))
	o.announceFault(source.target, "disk_retired")
	for _, peer := range o.nodes {
		if peer.CheckServing() == nil { // The others miss the retirement.
			_, err := peer.Process.Kernel.RetirePeer(peer.Process.Context(), source.target.Name)
			peer.Tracef("retire %s: error=%v", source.target.Name, err)
		}
	}
	return nil
}

func (o *operator) moveDatabase(source *backup) error {
	o.announceFault(source.target, "disk_moved")
	o.clearRequiredObjectors()
	source.target.Kill()
	source.target.FileIdentity = o.drawFileIdentity()
	if target := source.target; target.HandleFence == nil {
		o.moves = append(o.moves, backup{target: target, takenAt: base.NewWallTime(o.getTrueTime())})
		target.onAvailable = func() { o.moves = slices.DeleteFunc(o.moves, func(move backup) bool { return move.target == target }) }
	}
	if len(o.openLosses) > 0 {
		o.allowFencesOfMoves()
	}
	return nil
}

// runClone starts a copy beside its running original for a while. If the copy takes over, it
// replaces the original.
func (o *operator) runClone(source *backup) error {
	target := source.target
	if target.HandleFence != nil {
		return nil // An earlier loss is still open, so a fence would not be the clone's doing.
	}
	o.announceFault(target, "disk_cloned")
	informed, err := o.listInformedPeers(source)
	if err != nil {
		return err
	}
	hasTakenOver := false
	clone := &node{simulation: o.simulation, onAvailable: func() { hasTakenOver = true }}
	clone.Instance = target.NewClone(clone.newApplication(target.Name))
	clone.FileIdentity, clone.Clock, clone.HandleFence = o.drawFileIdentity(), target.Clock, clone.Stop
	clone.Disk.RestoreSnapshot(source.files)
	if len(informed) == 0 {
		target.HandleFence = target.Stop
	}
	clone.Start()
	if o.Random().IntN(3) > 0 { // The clone cannot reach its original.
		clone.MessageFaults.SetPartitioned(target.Name, netfault.Inbound, true)
		o.Sleep(o.limits.PeerTimeout)
		if err := o.scheduleLoad(workload.Mix{}, len(o.nodes), o.duration); err != nil {
			return err
		}
	}
	o.Sleep(o.drawOffset(o.duration))
	clone.Stop()
	clone.Kill()
	defer target.Start()
	switch {
	case len(informed) > 0 && hasTakenOver:
		return fmt.Errorf("a clone of %s became active although %s had seen later commits", target.Name, informed[0].Name)
	case hasTakenOver:
		o.announceFault(target, "disk_clone_took_over")
		loss := o.addLoss(source)
		loss.Undetected, loss.Confirmed = true, true
		target.FileIdentity, target.Clock = clone.FileIdentity, clone.Clock
		return o.replaceFiles(source, clone.Disk.TakeSnapshot())
	case len(informed) == 0:
		o.addLoss(source) // Some peers may have stored the clone's epoch.
	}
	return nil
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
