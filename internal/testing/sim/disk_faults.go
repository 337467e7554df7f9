package sim

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/testing/netfault"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/disk"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

// backup is a committed state of a target's database. Without files it is the empty database.
type backup struct {
	target      *node
	files       disk.Snapshot
	takenAt     base.WallTime
	rowCount    int64
	incarnation string
	// fileIdentity is that of the target's files at takenAt.
	fileIdentity string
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
	process := target.Process
	err = process.Kernel.View(process.Context(), func(ctx context.Context, tx *callkernel.Tx) (err error) {
		target.Tracef("take a backup")
		taken = backup{target: target, files: target.Disk.TakeSnapshot(), takenAt: base.NewWallTime(o.getTrueTime()), incarnation: stats.Incarnation}
		taken.fileIdentity = target.FileIdentity
		taken.rowCount, err = workload.CountRows(ctx, tx)
		return err
	})
	if err != nil {
		return taken, err
	}
	return taken, checkBetweenTransactions(process, &taken)
}

// checkBetweenTransactions returns an error if a transaction had written a row when the backup was taken. The row would
// be older than the backup without being counted in it.
func checkBetweenTransactions(process *cluster.Process, taken *backup) error {
	if stats, err := process.Kernel.GetStats(process.Context()); err != nil { // It returns after that transaction has ended, unless that takes long.
		return err
	} else if stats.Mode == callkernel.ModeWaiting {
		return fmt.Errorf("%s is in a slow commit", taken.target.Name)
	}
	var laterRows checker.History
	err := process.Kernel.View(process.Context(), func(ctx context.Context, tx *callkernel.Tx) error {
		return workload.ReadLostRows(ctx, tx, taken.rowCount, &laterRows)
	})
	if err == nil && slices.ContainsFunc(laterRows, func(row checker.Event) bool { return row.Time <= taken.takenAt }) {
		err = fmt.Errorf("%s was in a transaction", taken.target.Name)
	}
	return err
}

func (o *operator) announceFault(target *node, name string) {
	target.Tracef("inject %s", name)
	o.Counters[name]++
}

func (o *operator) drawFileIdentity() string { return fmt.Sprint("copy-", o.Random().Uint64()) }

// replaceFiles kills the target, records the rows that source lacks, and gives its disk files. For nil, that is the empty file
// which an operator without a backup restores.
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
	if files == nil {
		files = disk.Snapshot{cluster.DatabasePath: {}}
	}
	defer target.Disk.RestoreSnapshot(files)
	return target.inspectDatabase(func(db *database.DB) error {
		return db.View(ctx, func(tx *database.Tx) error { return workload.ReadLostRows(ctx, tx, source.rowCount, o) })
	})
}

// rollBackFiles gives the target the files of source. If their identity has changed since, they are a copy, of which a node accepts
// only the database.
func (o *operator) rollBackFiles(source *backup) (err error) {
	files := source.files
	if files != nil && source.fileIdentity != source.target.FileIdentity {
		if files, err = o.ExtractDatabase(files); err != nil {
			return err
		}
	}
	return o.replaceFiles(source, files)
}

// addRollback adds the loss of a restore under the same file identity.
func (o *operator) addRollback(source *backup) (*openLoss, error) {
	informed, err := o.listInformedPeers(source)
	loss := o.addLoss(source)
	loss.mayBeUndetected, loss.informedPeers = true, informed
	return loss, err
}

func (o *operator) restoreInPlace(source *backup) error {
	o.announceFault(source.target, "disk_restored_in_place")
	loss, err := o.addRollback(source)
	if err != nil {
		return err
	}
	knownPeers, err := o.listKnownPeers(source)
	if err != nil {
		return err
	}
	// Open asks its witnesses and its recent peers, which answer even while they are opening.
	loss.requiredObjectors = slices.DeleteFunc(slices.Clone(loss.informedPeers), func(peer *node) bool {
		return peer.Process == nil || !o.isWitness(peer, source.target) && !slices.Contains(knownPeers, peer.Name)
	})
	return o.rollBackFiles(source)
}

// forceConfirmation acts as an operator who wrongly overrides the wait for unresponsive peers.
func (n *node) forceConfirmation() {
	if process := n.Process; process != nil && process.Kernel != nil {
		process.Go(func() { _ = process.Kernel.ConfirmInstance(process.Context(), n.Name) }) // A fence or a crash can end it.
	}
}

// restoreInPartition lets an old database advance, often past its lost position, before a peer sees it.
func (o *operator) restoreInPartition(source *backup) error {
	o.announceFault(source.target, "disk_advanced_in_partition")
	if _, err := o.addRollback(source); err != nil {
		return err
	}
	source.target.MessageFaults.SetPartitioned(netfault.AllPeers, netfault.Inbound, true)
	defer source.target.MessageFaults.SetPartitioned(netfault.AllPeers, netfault.Inbound, false)
	if err := o.rollBackFiles(source); err != nil {
		return err
	}
	o.Sleep(o.limits.VerifyTimeout + time.Second)
	source.target.forceConfirmation()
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
	return o.rollBackFiles(source)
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
	o.noteReplacement(source.target, base.NewWallTime(o.getTrueTime()))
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
	o.clearObjectors()
	source.target.Kill()
	files, err := o.ExtractDatabase(source.target.Disk.TakeSnapshot())
	if err != nil {
		return err
	}
	source.target.Disk.RestoreSnapshot(files)
	source.target.FileIdentity = o.drawFileIdentity()
	if target := source.target; target.HandleFence == nil {
		o.moves = append(o.moves, backup{target: target, takenAt: base.NewWallTime(o.getTrueTime())})
		target.onAvailable = func() { o.moves = slices.DeleteFunc(o.moves, func(move backup) bool { return move.target == target }) }
	}
	if len(o.openLosses) > 0 || len(o.moves) > 1 { // Two copies do not confirm each other.
		o.allowFencesOfMoves()
	}
	return nil
}
