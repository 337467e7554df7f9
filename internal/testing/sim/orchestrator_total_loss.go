package sim

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/disk"
)

// loseAllDisks follows docs/init.md after the loss of every disk of an idle service. No instance may run before its recovery, and
// each must serve afterwards. It must be the last step of a run, since the history then lacks rows.
func (o *orchestrator) loseAllDisks() error {
	if err := o.waitForTasks(); err != nil {
		return err
	}
	nodes, lostDisks := o.listNodes(), map[*machine]disk.Snapshot{}
	// A node without a replica would rightly join a new id.
	holder := nodes[slices.IndexFunc(nodes, func(m *machine) bool { return holdsDatabase(m.Instance, o.instanceNames[1]) })]
	for _, m := range nodes {
		m.Tracef("loses its disk for good")
		killNode(m)
		lostDisks[m] = m.Disk.TakeDurableSnapshot()
		m.Disk.LosePower()
		m.Disk.RestoreSnapshot(nil)
	}
	clear(o.submissions.ids) // The idempotency keys are lost, and a repetition of an earlier load can still be scheduled.
	o.forbidKernels("its instance has not been recovered", nodes...)
	isReplaced := o.Random().IntN(2) == 0
	continueService := o.restoreEmptyFiles
	if isReplaced {
		continueService = o.replaceService
	}
	if err := continueService(nodes); err != nil {
		return fmt.Errorf("after the loss of all disks: %w", err)
	}
	o.Sleep(o.drawOffset(10 * time.Second))
	if err := o.recoverAllInstances(); err != nil {
		return fmt.Errorf("liveness: after the loss of all disks: %w", err)
	}
	o.monitor = o.startCommitMonitor(o.trucks, func() bool { return false })
	o.monitor.instances = nil
	for _, name := range o.instanceNames[1:] {
		o.monitor.instances = append(o.monitor.instances, &monitoredInstance{name: name})
	}
	if err := cmp.Or(o.waitForAllCopies(), o.callEachInstance()); err != nil {
		return fmt.Errorf("after the recovery from the loss of all disks: %w", err)
	}
	if isReplaced && o.hasThreeNodes() {
		if err := o.returnReplacedDisk(holder, lostDisks[holder]); err != nil {
			return fmt.Errorf("after the return of a replaced disk: %w", err)
		}
	}
	return o.monitor.stop()
}

// restoreEmptyFiles starts nodes under the same lock, with an empty file in place of each instance's backup.
func (o *orchestrator) restoreEmptyFiles(nodes []*machine) error {
	o.Counters["all_disks_lost_restored"]++
	for index, m := range nodes {
		files, ownPath := disk.Snapshot{}, path.Join(cluster.DataDirectory, m.Name+".db")
		for _, name := range o.instanceNames[1:] {
			if name == m.Name {
				files[ownPath] = []byte{}
			} else if o.trucks.Instances > 0 && index == 0 {
				files[path.Join(ownPath+".replicas", name+".db")] = []byte{}
			}
		}
		m.Disk.RestoreSnapshot(files)
		o.startTask(o.drawOffset(3*time.Second), m.Start)
	}
	return o.waitForTasks()
}

// replaceService starts nodes empty, and runs "init --replace", whose first attempt a crash may interrupt.
func (o *orchestrator) replaceService(nodes []*machine) error {
	o.Counters["all_disks_lost_replaced"]++
	for _, m := range nodes {
		m.Start()
	}
	previous := o.GetLock(o.trucks.Name)
	options := callkernel.InitOptions{Replace: previous.ID.String()}
	if o.Random().IntN(2) == 0 {
		o.Sleep(2 * time.Second)
		o.startTask(0, func() { _, _ = o.fetchLock(o.drawNode(), options, 5*time.Second) }) // Its result is lost.
		o.waitForInitStep()
		o.crashFounders(o.Random().IntN(2) == 0)
		if err := o.waitForTasks(); err != nil {
			return err
		}
	}
	lock, err := o.repeatInit(o.drawNode, options)
	if err != nil {
		return err
	} else if lock.ID == previous.ID {
		return fmt.Errorf(`"init --replace" returns the replaced id %s`, lock.ID)
	}
	o.firstLock = previous
	return cmp.Or(o.distributeLock(lock), o.waitForTasks())
}

// recoverAllInstances tries each node in turn, as "callkernel recover" follows the leader.
func (o *orchestrator) recoverAllInstances() error {
	o.forbidKernels("", o.machines...)
	for _, name := range o.instanceNames[1:] {
		o.unrecoveredInstances[name] = true
	}
	for _, name := range o.instanceNames[1:] {
		delete(o.unrecoveredInstances, name)
		if err := o.WaitUntil(repairTimeout, func() (err error) {
			for _, m := range o.listNodes() {
				if err = o.recoverOnNode(m, name); err == nil {
					break
				}
			}
			return err
		}); err != nil {
			return fmt.Errorf("%w: %s", err, describeReplicas(o.Instances, name))
		}
	}
	return nil
}

func (o *orchestrator) recoverOnNode(m *machine, instance string) (err error) {
	if err := m.CheckNodeOpen(); err != nil {
		return err
	}
	process, done := m.Process, make(chan struct{})
	process.Go(func() {
		defer close(done)
		_, err = process.Node.RecoverInstance(process.Context(), instance, callkernel.RecoverOptions{})
		m.Tracef("the recovery of %s returns %v", instance, err)
	})
	if o.WaitClosed(done); callkernel.GetCode(err) == callkernel.CodeUnaccounted { // Its peers have lost their records too.
		return nil
	}
	return err
}

// returnReplacedDisk starts m on its disk from before "init --replace", while the caller restarts with the replaced lock.
func (o *orchestrator) returnReplacedDisk(m *machine, files disk.Snapshot) error {
	o.Counters["replaced_disks_returned"]++
	o.Counters["lock_replaced"]++
	o.destroyMachine(m)
	endFault := o.monitor.beginFault(m.Instance)
	m.Disk.RestoreSnapshot(files)
	o.forbidKernels(`"init --replace" has declared its disk lost`, m)
	m.Host.IsPoweredOff = false
	m.Start()
	o.caller.OverrideLock(m.Service, o.firstLock)
	o.caller.Kill()
	o.Sleep(5*time.Second + o.drawOffset(10*time.Second))
	if err := cmp.Or(o.WaitUntil(repairTimeout, o.checkCallerRuns), o.callEachInstance()); err != nil {
		return err
	}
	m.Kill()
	m.Disk.RestoreSnapshot(nil)
	o.restoreLocks()
	endFault()
	return o.waitForAllCopies()
}
