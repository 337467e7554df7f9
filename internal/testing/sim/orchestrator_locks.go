package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/disk"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

// lockEffectTimeout is the time in which a node must have stopped its instances after it has read a foreign lock.
const lockEffectTimeout = 5 * time.Second

// forbidKernels fails the run if one of nodes sets an instance up although reason holds. An empty reason ends that.
func (f *fleet) forbidKernels(reason string, nodes ...*machine) {
	for _, m := range nodes {
		m.kernelBan = reason
	}
}

// checkHoldsNoDatabase returns an error if the disk of one of nodes has a database of the service.
func (f *fleet) checkHoldsNoDatabase(nodes ...*machine) error {
	for _, m := range nodes {
		for _, name := range f.instanceNames[1:] {
			if holdsDatabase(m.Instance, name) {
				return fmt.Errorf("%s has got a database of %s, although %s", m.Name, name, m.kernelBan)
			}
		}
	}
	return nil
}

// drawForeignLock returns the lock that another deployment of the service would have.
func (o *orchestrator) drawForeignLock() *directory.Lock {
	o.Counters["lock_foreign"]++
	foreign := *o.GetLock(o.trucks.Name)
	foreign.ID = directory.NewServiceID(o.Random().Uint64())
	return &foreign
}

// hideLock takes the lock file of the service from m, or gives it the first one, which lacks all later changes. An empty node
// refuses to open with a lock that lacks a removal, since its directory then omits an instance.
func (o *orchestrator) hideLock(m *machine) {
	latest, isEmpty := o.GetLock(o.trucks.Name), !m.Disk.HasFile(func(string) bool { return true })
	if !o.firstLock.Equals(latest) && (!isEmpty || len(latest.Removed) == 0) && o.Random().IntN(3) > 0 {
		o.Counters["lock_stale"]++
		m.Tracef("gets the first lock")
		m.OverrideLock(o.trucks.Name, o.firstLock)
		return
	}
	o.Counters["lock_missing"]++
	m.Tracef("loses its lock file")
	m.OverrideLock(o.trucks.Name, nil)
}

func (o *orchestrator) restoreLocks() {
	for _, m := range append([]*machine{o.caller}, o.machines...) {
		m.kernelBan = ""
		m.RestoreLock(o.trucks.Name)
	}
}

// restartWithoutLocks rolls out a configuration with missing or stale lock files. Each node has accepted the lock, so nothing may change.
func (o *orchestrator) restartWithoutLocks() error {
	defer o.restoreLocks()
	for _, m := range append(o.listNodes(), o.caller) {
		o.hideLock(m)
	}
	o.caller.Kill()
	o.startInitScript(o.drawNode())
	if err := cmp.Or(o.restartNodesInTurn(), o.waitForAllCopies(), o.WaitUntil(repairTimeout, o.checkHealthy)); err != nil {
		return err
	}
	return o.callEachInstance()
}

func (o *orchestrator) callEachInstance() error {
	for _, name := range o.instanceNames[1:] {
		if slices.ContainsFunc(o.machines, func(m *machine) bool { return m.Name == name && m.OwnsNoShards }) {
			continue
		}
		if err := o.callInstance(name, time.Minute); err != nil {
			return fmt.Errorf("%s: %w: %s", name, err, describeReplicas(o.Instances, name))
		}
	}
	return nil
}

// startEmptyNodeWithWrongLock starts a destroyed node with a missing, stale or foreign lock, and a script that runs init.
func (o *orchestrator) startEmptyNodeWithWrongLock() error {
	defer o.restoreLocks()
	m := o.drawNode()
	o.destroyMachine(m)
	isForeign := o.Random().IntN(3) == 0
	if isForeign {
		m.OverrideLock(m.Service, o.drawForeignLock())
		o.forbidKernels("it has a foreign lock", m)
	} else if o.hideLock(m); m.GetLock(m.Service) == nil {
		o.forbidKernels("it has no lock", m)
	}
	defer o.monitor.beginFault(m.Instance)()
	m.Host.IsPoweredOff = false
	m.Start()
	o.Counters["empty_node_runs_init"]++
	o.startInitScript(m)
	o.Sleep(o.drawOffset(20 * time.Second))
	if err := o.waitForTasks(); err != nil || !isForeign {
		return err
	}
	return o.checkHoldsNoDatabase(m)
}

// giveNodeForeignLock requires that the node stops its instances, that the others take them over, and that its replicas stay.
func (o *orchestrator) giveNodeForeignLock() error {
	defer o.restoreLocks()
	m := o.drawNode()
	defer o.monitor.beginFault(m.Instance)()
	m.Tracef("gets a foreign lock")
	m.OverrideLock(m.Service, o.drawForeignLock())
	if o.Random().IntN(2) == 0 {
		m.Kill()
	}
	o.Sleep(lockEffectTimeout)
	o.forbidKernels("it has a foreign lock", m)
	if err := o.WaitUntil(time.Minute, m.CheckNodeOpen); err != nil {
		return err
	}
	o.Sleep(o.drawOffset(20 * time.Second))
	if kernels := m.Process.Node.ListKernels(); len(kernels) > 0 && o.Controller().IsAlive() {
		return fmt.Errorf("%s still runs %s, although it has a foreign lock", m.Name, kernels[0].Instance().Name)
	}
	if checkReady(m) == nil {
		return fmt.Errorf("%s is ready, although it has a foreign lock", m.Name)
	}
	return nil
}

// giveCallerForeignLock requires that a node which has met the service ignores the file, also after a restart.
func (o *orchestrator) giveCallerForeignLock() error {
	defer o.restoreLocks()
	if err := cmp.Or(o.WaitUntil(repairTimeout, o.checkHealthy), o.callEachInstance()); err != nil {
		return err
	}
	o.caller.OverrideLock(o.trucks.Name, o.drawForeignLock())
	if o.Sleep(o.drawOffset(2 * time.Second)); o.Random().IntN(2) == 0 {
		o.stopOrKillNode(o.caller)
		o.caller.Start()
	}
	if err := o.WaitUntil(repairTimeout, o.checkHealthy); err != nil {
		return err
	}
	return o.callEachInstance()
}

func (o *orchestrator) canAddInstance() bool {
	return o.trucks.Instances == 0 && o.hasThreeNodes() && len(o.machines) < maxNodeCount
}

// addInstance lists a further node, and adds its instance to the lock by init.
func (o *orchestrator) addInstance() error {
	added := o.addMachine()
	added.OwnsNoShards, added.kernelBan = true, "no distributed lock has its instance"
	o.equipMachine(added)
	o.PublishDirectory(append(o.Directory(), added.Entry))
	o.reloadDirectories()
	added.Start()
	var lock *directory.Lock
	if err := o.WaitUntil(repairTimeout, func() (err error) { // A node with the earlier directory returns the earlier lock.
		if lock, err = o.fetchLock(o.drawNode(), callkernel.InitOptions{}, initTimeout); err == nil && !lock.HasInstance(added.Name) {
			err = fmt.Errorf("init returns a lock without %s", added.Name)
		}
		return err
	}); err != nil {
		return fmt.Errorf("liveness: %w", err)
	}
	o.Sleep(o.drawOffset(5 * time.Second))
	added.kernelBan, o.instanceNames = "", append(o.instanceNames, added.Name)
	o.monitor.instances = append(o.monitor.instances, &monitoredInstance{name: added.Name})
	return o.distributeLock(lock)
}

// listStagingNodes creates a second deployment with the same certificates, and lets each one's DNS list the nodes of the other.
// A call that ran there would lack its effect in the final history.
func (o *orchestrator) listStagingNodes() error {
	var staging []*machine
	var stagingHosts []string
	for range o.monitor.replicaCount {
		o.Counters["staging_node"]++
		m := o.newMachine(fmt.Sprint("staging-", o.Counters["staging_node"]), o.trucks.Name)
		o.Instances = o.Instances[:len(o.Instances)-1] // Neither the monitor nor the published locks concern it.
		m.isForeign, m.Host.Identity = true, base.FormatServicePeer(o.trucks.Name)
		m.OverrideLock(m.Service, nil)
		staging, stagingHosts = append(staging, m), append(stagingHosts, m.Name)
	}
	var repairs []func()
	for _, m := range staging {
		m.staleAnswer, repairs = stagingHosts, append(repairs, cutHosts(m, o.caller))
		m.Start()
		defer killNode(m)
	}
	lock, err := o.repeatInit(func() *machine { return staging[0] }, callkernel.InitOptions{})
	if err != nil {
		return fmt.Errorf("staging: %w", err)
	}
	for index, m := range staging {
		m.OverrideLock(m.Service, lock)
		m.staleAnswer = slices.Concat(stagingHosts, o.listDNSHosts()[:o.Random().IntN(len(o.listDNSHosts())+1)])
		repairs[index]()
	}
	duration := world.DrawLogUniform(o.Random(), time.Second, 30*time.Second)
	for _, m := range append(o.listNodes(), o.caller) {
		hosts := slices.Concat(stagingHosts[:1+o.Random().IntN(len(stagingHosts))], o.listDNSHosts())
		if m == o.caller && o.Random().IntN(2) == 0 {
			hosts = stagingHosts
			m.Kill()
		}
		o.overrideDNS(m, hosts, duration)
	}
	err = o.scheduleCalls(duration)
	o.Sleep(duration)
	return err
}

// detachAllDisks runs every node on an empty disk for a while, with a script that runs init. Nothing may be created, since the nodes
// or the caller have the lock.
func (o *orchestrator) detachAllDisks() error {
	if err := o.waitForTasks(); err != nil {
		return err
	}
	nodes, disks := o.listNodes(), map[*machine]disk.Snapshot{}
	isLockMissing := o.Random().IntN(2) == 0
	for _, m := range nodes {
		defer o.monitor.beginFault(m.Instance)()
		m.Tracef("starts without its volume")
		m.Kill()
		disks[m] = m.Disk.TakeSnapshot()
		if m.Disk.RestoreSnapshot(nil); isLockMissing {
			o.Counters["lock_missing"]++
			m.OverrideLock(m.Service, nil)
		} else if o.Random().IntN(3) == 0 {
			o.hideLock(m)
		}
	}
	o.forbidKernels("all disks are empty", nodes...)
	for _, m := range nodes[:1+o.Random().IntN(len(nodes))] {
		o.startInitScript(m)
	}
	o.Sleep(o.drawOffset(20 * time.Second))
	if err := cmp.Or(o.waitForTasks(), o.checkHoldsNoDatabase(nodes...)); err != nil {
		return err
	}
	for _, m := range nodes {
		m.Kill()
		m.Disk.RestoreSnapshot(disks[m])
	}
	o.restoreLocks()
	return o.monitor.waitForProbes(repairTimeout)
}
