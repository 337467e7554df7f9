package sim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/netfault"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/disk"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

// machineFault makes a member forget something.
type machineFault func(*replicatedService, *node) error

var machineFaults = []machineFault{
	(*replicatedService).destroyMachine, (*replicatedService).destroyMachine, (*replicatedService).rollBackMachine,
	(*replicatedService).rollBackInPartition, (*replicatedService).cloneMachine, (*replicatedService).damageMachine,
	(*replicatedService).damageMachine, (*replicatedService).loseMajority, (*replicatedService).causeDoubleFault,
}

// loseMachine makes one member forget something, once the service has all its copies, and waits until it has them again.
func (r *replicatedService) loseMachine(faults []machineFault) error {
	if err := r.waitForCopies(); err != nil {
		return err
	}
	if err := world.DrawElement(r.Random(), faults...)(r, world.DrawElement(r.Random(), r.members...)); err != nil {
		return err
	}
	return r.waitForCopies()
}

func (r *replicatedService) announceLoss(target *node, name string) {
	target.Tracef("inject %s", name)
	r.Counters[name]++
	r.lostMember = target
}

// runLoad gives the next fault commits to lose, and returns in the middle of them.
func (r *replicatedService) runLoad() error {
	duration := world.DrawLogUniform(r.Random(), 10*time.Millisecond, 2*time.Second)
	err := r.scheduleLoad(r.mix, 4*len(r.members), duration*3/2)
	r.Sleep(duration)
	return err
}

// replaceDisk keeps the machine down for a while, which may be longer than the demotion of its replicas takes.
func (r *replicatedService) replaceDisk(target *node, files disk.Snapshot) {
	target.Kill()
	target.Disk.RestoreSnapshot(files)
	endOutage := target.BeginOutage()
	r.Controller().AfterFunc(world.DrawLogUniform(r.Random(), 10*time.Millisecond, 12*time.Second), endOutage)
}

// watchForDoubleFault reports a restart of another member, from now until the service has all its copies again.
func (r *replicatedService) watchForDoubleFault(target *node) {
	restorationCount := r.restorationCount
	noteRestart := func() {
		if r.restorationCount == restorationCount && !r.hasDoubleFault {
			r.hasDoubleFault = true
			r.announceLoss(target, "machines_double_fault")
		}
	}
	for index, member := range r.members {
		switch {
		case member == target:
		case member.Process != r.confirmedProcesses[index]:
			noteRestart()
		default:
			member.Process.OnKill(noteRestart)
		}
	}
}

func (r *replicatedService) destroyMachine(target *node) error {
	err := r.runLoad()
	r.announceLoss(target, "machine_destroyed")
	r.watchForDoubleFault(target)
	r.replaceDisk(target, nil)
	return err
}

func (r *replicatedService) causeDoubleFault(target *node) error {
	err := r.destroyMachine(target)
	restarted := world.DrawElement(r.Random(), r.members...)
	restarted.Kill()
	restarted.Disk.LosePower()
	return err
}

// watchRollback covers a service with spare nodes, in which an old disk can lack a group that the node has joined since.
func (r *replicatedService) watchRollback(target *node) {
	if len(r.members) > r.Services[0].Replicas {
		r.watchForDoubleFault(target)
	}
}

func (r *replicatedService) rollBackMachine(target *node) error {
	files := target.Disk.TakeDurableSnapshot()
	err := r.runLoad()
	r.announceLoss(target, "machine_rolled_back")
	r.watchRollback(target)
	r.replaceDisk(target, files)
	return err
}

// rollBackInPartition rolls back one of the two machines that have the latest commits, and cuts off the other.
func (r *replicatedService) rollBackInPartition(target *node) error {
	others := slices.DeleteFunc(slices.Clone(r.members), func(member *node) bool { return member == target })
	r.Random().Shuffle(len(others), func(a, b int) { others[a], others[b] = others[b], others[a] })
	setPartitioned := func(member *node, isPartitioned bool) {
		for _, other := range r.members {
			member.MessageFaults.SetPartitioned(other.Name, netfault.Inbound, isPartitioned)
			member.MessageFaults.SetPartitioned(other.Name, netfault.Outbound, isPartitioned)
		}
	}
	files := target.Disk.TakeDurableSnapshot()
	setPartitioned(others[0], true)
	err := r.runLoad()
	r.announceLoss(target, "machine_rolled_back_in_partition")
	setPartitioned(others[1], true)
	setPartitioned(others[0], false)
	r.watchRollback(target)
	r.replaceDisk(target, files)
	r.Sleep(r.drawOffset(15 * time.Second))
	setPartitioned(others[1], false)
	return err
}

// cloneMachine runs a copy of the disk at another address, beside the original or while that is down.
func (r *replicatedService) cloneMachine(target *node) error {
	clone := &node{simulation: r.simulation, isReplicated: true}
	clone.Instance = target.NewClone(clone.newApplication(target.Name))
	clone.Clock = target.Clock
	clone.Disk.RestoreSnapshot(target.Disk.TakeSnapshot())
	err := r.runLoad()
	r.announceLoss(target, "machine_cloned")
	r.watchRollback(target)
	clone.Start()
	if r.Random().IntN(2) == 0 {
		r.replaceDisk(target, target.Disk.TakeSnapshot())
	}
	r.Sleep(r.drawOffset(8 * time.Second))
	clone.Stop()
	clone.Kill()
	target.Clock.IncludeSteps(&clone.Clock)
	target.Clock.UndoBackwardSteps()
	return err
}

// damageMachine flips a bit in a database, its WAL or the log, or deletes that file.
func (r *replicatedService) damageMachine(target *node) error {
	err := r.runLoad()
	random, files := r.Random(), target.Disk.TakeSnapshot()
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(files)), func(name string) bool { return len(files[name]) == 0 })
	name := world.DrawElement(random, names...)
	r.announceLoss(target, "machine_damaged")
	if random.IntN(4) == 0 {
		target.Tracef("delete %s", name)
		delete(files, name)
	} else {
		offset := world.DrawElement(random, random.IntN(len(files[name])), world.DrawLogUniform(random, 1, len(files[name]))-1)
		target.Tracef("flip a bit of %s at offset %d", name, offset)
		files[name][offset] ^= 1 << random.IntN(8)
	}
	target.wasDamaged, r.hasDamagedPart = true, strings.Contains(name, "/parts-")
	if strings.Contains(name, "/log-") || r.hasDamagedPart {
		r.watchForDoubleFault(target)
	}
	r.replaceDisk(target, files)
	// The damage stays latent until a verification has read it.
	err = cmp.Or(err, r.waitForCopies())
	r.Sleep(r.limits.Replication.VerifyInterval + time.Second)
	return err
}

// loseMajority empties the disks of all members but one or two. Their instances must then wait and say why. The disks
// return afterwards, so that the checker sees whether anything was decided without them.
func (r *replicatedService) loseMajority(*node) error {
	if len(r.members) > r.Services[0].Replicas {
		return nil
	}
	// A voter that is left with only one other has every commit, and rightly continues.
	if err := r.runLoad(); err != nil || r.checkCopies() != nil {
		return err
	}
	lost := slices.Clone(r.members)
	r.Random().Shuffle(len(lost), func(a, b int) { lost[a], lost[b] = lost[b], lost[a] })
	lost = lost[:len(lost)/2+1]
	var disks []disk.Snapshot
	for _, member := range lost {
		r.announceLoss(member, "machines_lost_majority")
		member.Kill()
		disks = append(disks, member.Disk.TakeSnapshot())
		member.Disk.RestoreSnapshot(nil)
	}
	r.Sleep(r.drawOffset(20 * time.Second))
	for index, member := range lost {
		if member.CheckServing() == nil {
			return fmt.Errorf("%s serves on an empty disk, although the majority of its replicas is lost", member.Name)
		}
		member.Kill()
		member.Disk.RestoreSnapshot(disks[index])
	}
	return nil
}
