package groups

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/replication"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/disk"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

// injectFaults runs two sequences of faults beside each other: any number that lose nothing, and one at a time
// that makes a node forget something. It returns when all have ended.
func (r *run) injectFaults(duration time.Duration) {
	random, end := r.Random(), r.Elapsed()+duration
	var faults []func(*host)
	for _, fault := range []func(*host){
		r.killNode, r.stopNode, r.cutPower, r.cutAllPower, r.pauseNode, r.isolateNode, r.isolateNode, r.blockLink, r.resetConnections,
		r.disturbFrames, r.stallDisk, r.fillDisk, r.failSync, r.changePlacement,
	} {
		if random.IntN(2) == 0 {
			faults = append(faults, fault)
		}
	}
	maxGap := r.drawDuration(2*time.Second, 30*time.Second)
	var injectNext func()
	injectNext = func() {
		if r.isHealed {
			return
		}
		if h := r.drawHost(); len(faults) > 0 {
			world.DrawElement(random, faults...)(h)
		}
		if h := r.drawHost(); h.backup == nil || random.IntN(2) == 0 {
			r.takeBackup(h)
		}
		r.scheduleAction(r.drawDuration(10*time.Millisecond, maxGap), injectNext)
	}
	r.scheduleAction(r.drawDuration(10*time.Millisecond, maxGap), injectNext)
	for losesData := random.IntN(4) > 0; r.Elapsed() < end && !r.mayNeedOperator; {
		r.Sleep(r.drawDuration(10*time.Millisecond, 5*time.Second))
		if losesData && r.checkHealth() == nil {
			world.DrawElement(random, r.destroyNode, r.rollBackNode, r.rollBackNode, r.rollBackLeadersFollower, r.cloneNode, r.damageNode)(r.drawHost())
		}
	}
	if i := world.DrawElement(random, r.instances...); random.IntN(6) == 0 && r.WaitUntil(10*time.Second, r.checkHealth) == nil &&
		len(r.listReplicaHosts(i)) == i.placement.ReplicaCount && (len(r.instances) == 1 || len(r.hosts) == i.placement.ReplicaCount) {
		world.DrawElement(random, r.causeDoubleFault, r.destroyMajority, r.destroyAndRollBack)(i)
	}
	r.heal()
}

func (r *run) heal() {
	r.Tracef(world.TopicFault, "all", "the faults end")
	r.isHealed, r.frameFaultRate = true, 0
	clear(r.blockedLinks)
	for _, h := range r.hosts {
		h.disk.FreeBytes, h.disk.FailNextSync, h.disk.BeforeSync = disk.Unlimited, false, nil
		if h.process != nil {
			h.process.Resume()
		}
		h.start()
		h.process.publishPlacements()
	}
}

// checkHealth returns nil if every instance has all its copies, so that it can lose one.
func (r *run) checkHealth() error {
	for _, i := range r.instances {
		hasLeader := false
		for _, h := range r.hosts {
			status, _ := h.getStatus(i.name)
			if h.process == nil || h.process.node == nil || status.Problem != "" {
				return errors.New("a replica has a problem")
			}
			hasLeader = hasLeader || status.IsLeader && status.Copies == len(status.Members) && r.haveAllMembersData(i, status)
			if d := h.process.databases[i.name]; d != nil {
				if d.isRecovering || d.isTorn {
					return errors.New("a replica is recovering")
				}
				if _, err := d.readContent(); err != nil {
					return err
				}
			}
		}
		if !hasLeader || i.commitCount == 0 {
			return errors.New("an instance has no leader")
		}
	}
	return nil
}

func (r *run) haveAllMembersData(i *instance, leader replication.Status) bool {
	return !slices.ContainsFunc(leader.Members, func(member replication.MemberStatus) bool {
		status, _ := r.findHost(member.Node).getStatus(i.name)
		return !status.HasData || status.Term != leader.Term
	})
}

func (r *run) drawHost() *host { return world.DrawElement(r.Random(), r.hosts...) }

// beginFault schedules repair, which heal makes unnecessary.
func (r *run) beginFault(h *host, name string, repair func()) {
	duration := r.drawDuration(5*time.Millisecond, 20*time.Second)
	r.counters["fault_"+name]++
	r.Tracef(world.TopicFault, h.address, "%s for %s", name, duration)
	r.scheduleAction(duration, func() {
		if !r.isHealed {
			repair()
		}
	})
}

// restartLater starts the present host of h's node.
func (r *run) restartLater(h *host, name string) {
	r.beginFault(h, name, func() { r.findHost(h.name).start() })
}

func (r *run) killNode(h *host) {
	if !r.isStable {
		h.kill()
		r.restartLater(h, "kill")
	}
}

func (r *run) stopNode(h *host) {
	if p := h.process; p != nil && !r.isStable {
		p.stop()
		r.restartLater(h, "shutdown")
	}
}

func (r *run) cutPower(h *host) {
	if !r.isStable {
		h.losePower()
		r.restartLater(h, "power_loss")
	}
}

func (r *run) cutAllPower(*host) {
	for _, h := range r.hosts {
		r.cutPower(h)
	}
}

func (r *run) pauseNode(h *host) {
	if p := h.process; p != nil {
		p.Pause()
		r.beginFault(h, "pause", p.Resume)
	}
}

// blockLinks returns the function that ends the partition.
func (r *run) blockLinks(links ...[2]string) (unblock func()) {
	for _, link := range links {
		r.blockedLinks[link]++
	}
	return func() {
		for _, link := range links {
			r.blockedLinks[link]--
		}
	}
}

func (r *run) blockNode(h *host) (unblock func()) {
	var links [][2]string
	for _, other := range r.hosts {
		links = append(links, [2]string{h.name, other.name}, [2]string{other.name, h.name})
	}
	return r.blockLinks(links...)
}

func (r *run) isolateNode(h *host) { r.beginFault(h, "partition", r.blockNode(h)) }

func (r *run) blockLink(h *host) {
	r.beginFault(h, "one_way_partition", r.blockLinks([2]string{h.name, r.drawHost().name}))
}

func (r *run) resetConnections(h *host) {
	h.network.ResetConnections()
	r.beginFault(h, "connection_reset", func() {})
}

func (r *run) disturbFrames(h *host) {
	r.frameFaultRate = world.DrawElement(r.Random(), 0.01, 0.1, 0.3)
	r.beginFault(h, "frames", func() { r.frameFaultRate = 0 })
}

func (r *run) stallDisk(h *host) {
	isStalled := true
	h.disk.BeforeSync = func() {
		for isStalled && !r.isHealed && r.CurrentProcess().IsAlive() {
			r.Sleep(100 * time.Millisecond)
		}
	}
	r.beginFault(h, "stalled_disk", func() { isStalled = false })
}

func (r *run) fillDisk(h *host) {
	h.disk.FreeBytes = world.DrawElement(r.Random(), 0, 1000, disk.NoOverwrites)
	r.beginFault(h, "full_disk", func() {
		h.disk.FreeBytes = disk.Unlimited
		r.findHost(h.name).start()
	})
}

func (r *run) failSync(h *host) {
	h.disk.FailNextSync = true
	r.restartLater(h, "failed_sync")
}

// changePlacement tells each node at another time.
func (r *run) changePlacement(*host) {
	i := world.DrawElement(r.Random(), r.instances...)
	r.shufflePlacement(i, r.isPinned || i.commitCount == 0)
	r.counters["fault_placement"]++
	for _, h := range r.hosts {
		r.scheduleAction(r.drawDuration(time.Millisecond, 5*time.Second), func() {
			if h.process != nil {
				h.process.publishPlacements()
			}
		})
	}
}

// takeBackup waits until the groups have formed. An earlier copy of a disk is that of a single replica.
func (r *run) takeBackup(h *host) {
	if r.checkHealth() == nil {
		h.backup = h.disk.TakeDurableSnapshot()
	}
}

// replaceDisk returns when the node has restarted.
func (r *run) replaceDisk(h *host, name string, content disk.Snapshot) {
	r.counters["fault_"+name]++
	r.Tracef(world.TopicFault, h.address, "%s", name)
	h.network.IsPoweredOff = r.Random().IntN(2) == 0
	h.kill()
	h.disk.RestoreSnapshot(content)
	r.Sleep(r.drawDuration(time.Millisecond, 15*time.Second))
	h.start()
}

// loseLog restarts no other node until h is confirmed again, since that would be the double fault.
func (r *run) loseLog(h *host, name string, content disk.Snapshot) {
	r.isStable = true
	r.Sleep(time.Second) // A shutdown may be under way.
	if r.checkHealth() == nil {
		r.replaceDisk(h, name, content)
		r.isStable = r.WaitUntil(time.Minute, r.checkHealth) != nil
	} else {
		r.isStable = false
	}
}

func (r *run) destroyNode(h *host) { r.loseLog(h, "destroy", nil) }

func (r *run) rollBackNode(h *host) {
	if h.backup != nil && len(r.hosts) > r.instances[0].placement.ReplicaCount {
		r.loseLog(h, "rollback", h.backup) // The node may have joined a group since.
	} else if h.backup != nil {
		r.replaceDisk(h, "rollback", h.backup)
	}
}

// rollBackLeadersFollower builds the case for which a restarted voter is confirmed: the latest commits are on the
// leader and one follower only, the follower is rolled back, and the leader is cut off.
func (r *run) rollBackLeadersFollower(follower *host) {
	i := world.DrawElement(r.Random(), r.instances...)
	status, _ := follower.getStatus(i.name)
	if status.Leader == "" || status.IsLeader {
		return
	}
	leader, backup := r.findHost(status.Leader), follower.disk.TakeDurableSnapshot()
	third := r.findHost(world.DrawElement(r.Random(), status.Members...).Node)
	unblockThird := r.blockNode(third)
	r.Sleep(r.drawDuration(100*time.Millisecond, 3*time.Second))
	r.beginFault(leader, "partition", r.blockNode(leader))
	unblockThird()
	r.replaceDisk(follower, "rollback", backup)
}

// cloneNode runs a copy of the disk beside the original, and later keeps the one that has the node's address.
func (r *run) cloneNode(h *host) {
	r.counters["fault_clone"]++
	clone := r.addHost(h.name)
	clone.disk.RestoreSnapshot(h.disk.TakeSnapshot())
	r.isStable = len(r.hosts) > r.instances[0].placement.ReplicaCount // The original may join a group that the clone lacks.
	r.Sleep(r.drawDuration(time.Millisecond, 3*time.Second))
	r.Tracef(world.TopicFault, h.address, "is cloned to %s", clone.address)
	clone.start()
	for range 1 + r.Random().IntN(3) {
		r.Sleep(r.drawDuration(time.Millisecond, 5*time.Second))
		r.addresses[h.name] = world.DrawElement(r.Random(), h.address, clone.address)
		r.drawHost().network.ResetConnections()
		r.isolateNode(r.drawHost())
	}
	r.Sleep(r.drawDuration(time.Millisecond, 5*time.Second))
	if r.addresses[h.name] == clone.address {
		r.hosts[slices.Index(r.hosts, h)] = clone
		h, clone = clone, h
	}
	r.Tracef(world.TopicFault, clone.address, "is switched off for good")
	clone.losePower()
	h.start()
	if r.isStable {
		r.Sleep(5 * time.Second)
		r.isStable = r.WaitUntil(time.Minute, r.checkHealth) != nil
	}
}

// damageNode flips a bit in one of the node's files, or deletes the file.
func (r *run) damageNode(h *host) {
	files := h.disk.TakeSnapshot()
	name := world.DrawElement(r.Random(), slices.Sorted(maps.Keys(files))...)
	if len(files[name]) == 0 {
		return
	}
	r.hasDamage = true
	r.Tracef(world.TopicFault, h.address, "%s is damaged", name)
	offset := world.DrawLogUniform(r.Random(), 1, len(files[name])) - 1
	if d := h.process.databases[name]; d != nil && r.Random().IntN(2) == 0 {
		r.counters["fault_damage"]++
		_, _ = d.file.WriteAt([]byte{files[name][offset] ^ 1}, int64(offset)) // A full disk prevents the fault.
		return
	}
	if files[name][offset] ^= 1; r.Random().IntN(4) == 0 {
		delete(files, name)
	}
	r.loseLog(h, "damage", files)
}

func (r *run) listReplicaHosts(i *instance) []*host {
	hosts := slices.DeleteFunc(slices.Clone(r.hosts), func(h *host) bool {
		status, _ := h.getStatus(i.name)
		return !status.HasData
	})
	r.Random().Shuffle(len(hosts), func(a, b int) { hosts[a], hosts[b] = hosts[b], hosts[a] })
	return hosts
}

// causeDoubleFault destroys one node while the others restart.
func (r *run) causeDoubleFault(i *instance) {
	r.mayNeedOperator = true
	hosts := r.listReplicaHosts(i)
	for _, h := range hosts[1:] {
		if r.Random().IntN(3) > 0 {
			h.losePower()
		}
	}
	r.replaceDisk(hosts[0], "double", nil)
}

func (r *run) allowLoss() {
	r.mayNeedOperator = true
	for _, i := range r.instances {
		i.mayLoseCommits = true
	}
}

func (r *run) destroyMajority(i *instance) {
	r.allowLoss()
	hosts := r.listReplicaHosts(i)[:i.placement.ReplicaCount/2+1]
	for _, h := range hosts {
		h.losePower()
		h.disk.RestoreSnapshot(nil)
	}
	r.replaceDisk(hosts[0], "lost_majority", nil)
}

// destroyAndRollBack loses a majority of three replicas, and only one of them can know.
func (r *run) destroyAndRollBack(i *instance) {
	r.allowLoss()
	hosts := r.listReplicaHosts(i)
	backup, unblock := hosts[1].disk.TakeDurableSnapshot(), r.blockNode(hosts[2])
	r.Sleep(r.drawDuration(100*time.Millisecond, 3*time.Second))
	hosts[0].losePower()
	hosts[0].disk.RestoreSnapshot(nil)
	unblock()
	r.replaceDisk(hosts[1], "lost_majority", backup)
}
