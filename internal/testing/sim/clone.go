package sim

import (
	"fmt"

	"github.com/gulmarfreight/callkernel/internal/testing/netfault"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/disk"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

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
	if len(informed) == 0 {
		target.HandleFence = target.Stop
	}
	o.clonedInstances = append(o.clonedInstances, target.Name)
	o.allowFencesOfMoves() // The clone is a copy too.
	files, err := o.ExtractDatabase(source.files)
	if err != nil {
		return err
	}
	clone, hasTakenOver := o.newClone(target, files), false
	clone.onAvailable = func() { hasTakenOver = true }
	if err := o.runBesideOriginal(clone); err != nil {
		return err
	}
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

func (o *operator) newClone(original *node, files disk.Snapshot) *node {
	clone := &node{simulation: o.simulation}
	clone.Instance = original.NewClone(clone.newApplication(original.Name))
	clone.FileIdentity, clone.Clock, clone.HandleFence = o.drawFileIdentity(), original.Clock, clone.Stop
	clone.Disk.RestoreSnapshot(files)
	return clone
}

// runBesideOriginal starts clone, and kills it after a random time.
func (o *operator) runBesideOriginal(clone *node) error {
	clone.Start()
	if o.Random().IntN(3) > 0 { // The clone cannot reach its original.
		clone.MessageFaults.SetPartitioned(clone.Name, netfault.Inbound, true)
		o.Sleep(o.limits.PeerTimeout)
		if err := o.scheduleLoad(workload.Mix{}, len(o.nodes), o.duration); err != nil {
			return err
		}
	}
	o.Sleep(o.drawOffset(o.duration))
	clone.Stop()
	clone.Kill()
	return nil
}
