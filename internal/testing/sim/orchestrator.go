package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

const (
	// maxPropagationDelay bounds the age of a cached DNS answer and the delay of a reload of the directory.
	maxPropagationDelay = 15 * time.Second
	// copyDelay is the time in which a connected replica must have synced a commit.
	copyDelay = time.Second
	// repairTimeout is the virtual time in which a service without faults must have all its copies. It covers the replacement of an unresponsive node.
	repairTimeout = 7 * time.Minute
)

var errKilled = errors.New("the process ended before Shutdown returned")

// orchestrator starts, stops and replaces the nodes of a fleet, and edits its directory and its DNS records. A machine's
// isInDNS says that it is published, by either means.
type orchestrator struct {
	*fleet
	monitor       *commitMonitor
	procedureName string
	// firstLock is the earliest lock of the service that has been distributed.
	firstLock       *directory.Lock
	hasTwoAddresses bool
	// changesAddresses says that a node gets another address when its pod is recreated. freeHost is the latest one that was left.
	changesAddresses bool
	freeHost         string
	// activeTaskCount counts the tasks of startTask that have not returned.
	activeTaskCount int
	// loadEndsAt is the virtual time by which every scheduled client has started.
	loadEndsAt time.Duration
	// hasCrashes says that a process may crash during the current procedure.
	hasCrashes bool
	// isCanaryRolledBack says that no node may have the schema version of an instance.
	isCanaryRolledBack bool
}

// startOrchestrator returns once a new service has all its copies.
func startOrchestrator(s *simulation, trucks callkernel.Service, nodeCount int, hasTwoAddresses bool) (*orchestrator, error) {
	s.Tracef(world.TopicFault, "all", "%d nodes of %+v, with two addresses: %t", nodeCount, trucks, hasTwoAddresses)
	s.appConfig.Retry = callkernel.RetryPolicy{MaxAttempts: 3, InitialBackoff: 10 * time.Millisecond, MaxBackoff: time.Second}
	f, err := newFleet(s, trucks, nodeCount)
	if err != nil {
		return nil, err
	}
	if trucks.Instances == 0 { // The instances beyond the replica count can be removed.
		for index, m := range f.machines {
			m.OwnsNoShards = index >= directory.DefaultReplicas
		}
		s.PublishDirectory(s.ListEntries())
		if s.appConfig.GetOwner, err = workload.NewOwnerLookup(s.Directory()); err != nil {
			return nil, err
		}
	}
	f.hasOverlappingFaults = true
	o := &orchestrator{fleet: f, monitor: new(commitMonitor), hasTwoAddresses: hasTwoAddresses}
	if nodeCount == 2 {
		s.Counters["operator_two_nodes"]++
	}
	f.caller.Start()
	for _, m := range f.machines {
		o.equipMachine(m)
		o.startTask(s.drawOffset(time.Second), m.Start)
	}
	if s.HasManualInit {
		if err := o.createServiceUnderFaults(); err != nil {
			return nil, fmt.Errorf("first start: %w", err)
		}
	} else if s.Random().IntN(3) == 0 { // It races the cluster's own init.
		o.startTask(s.drawOffset(2*time.Second), func() { o.runInit(o.drawNode()) })
	}
	if err := s.WaitUntil(time.Minute, f.checkHealthy); err != nil {
		return nil, fmt.Errorf("first start: %w", err)
	}
	o.firstLock = s.GetLock(trucks.Name)
	o.monitor = s.startCommitMonitor(trucks, func() bool { return o.isCanaryRolledBack })
	return o, o.waitForAllCopies()
}

func (o *orchestrator) equipMachine(m *machine) {
	m.Disk.SyncLatency = world.Latency{Typical: world.DrawLogUniform(o.Random(), 100*time.Microsecond, 10*time.Millisecond)}
	if o.hasTwoAddresses {
		o.Counters["operator_two_addresses"]++
		m.hosts = append(m.hosts, "v6."+m.Name)
		m.Host.AddAddress(m.hosts[1] + ":7000")
	}
}

// restartPod starts a stopped node again. If pods change their addresses, it gets a new one, or one that another has left.
func (o *orchestrator) restartPod(m *machine) {
	if o.changesAddresses && m.Process == nil {
		o.Counters["operator_new_address"]++
		o.changeNodeList(func() {
			previous, next := m.hosts[0], fmt.Sprint("pod-", o.Counters["operator_new_address"])
			if o.freeHost != "" && o.Random().IntN(2) == 0 {
				next = o.freeHost
			}
			m.Host.RemoveAddress(previous + ":7000")
			m.Host.AddAddress(next + ":7000")
			m.hosts[0], o.freeHost = next, previous
		})
		o.noteAddressChange(m)
	}
	m.Start()
}

// noteAddressChange counts m as not connected while neither it nor the others can learn an address.
func (o *orchestrator) noteAddressChange(m *machine) {
	endFault := o.monitor.beginFault(m.Instance)
	o.startTask(0, func() {
		for slices.ContainsFunc(o.machines, func(other *machine) bool { return other.staleAnswer != nil }) && o.Controller().IsAlive() {
			o.Sleep(monitorInterval)
		}
		endFault()
	})
}

// startTask runs task in the controller after delay. waitForTasks waits for it.
func (o *orchestrator) startTask(delay time.Duration, task func()) {
	o.activeTaskCount++
	o.Controller().Go(func() {
		defer func() { o.activeTaskCount-- }()
		if o.SleepContext(o.Controller().Context(), delay) == nil {
			task()
		}
	})
}

func (o *orchestrator) waitForTasks() error {
	return o.WaitUntil(3*repairTimeout, func() error {
		if o.activeTaskCount > 0 {
			return fmt.Errorf("%d tasks of the orchestrator have not returned", o.activeTaskCount)
		}
		return nil
	})
}

// listNodes returns the published nodes, in a random order.
func (o *orchestrator) listNodes() []*machine {
	nodes := slices.DeleteFunc(slices.Clone(o.machines), func(m *machine) bool { return !m.isInDNS })
	o.Random().Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	return nodes
}

func (o *orchestrator) drawNode() *machine { return o.listNodes()[0] }

// getCopyCount returns the number of copies that each instance must have.
func (o *orchestrator) getCopyCount() int { return min(o.monitor.replicaCount, len(o.listNodes())) }

// changeNodeList applies change to the published nodes. Some processes see the result up to maxPropagationDelay later.
func (o *orchestrator) changeNodeList(change func()) {
	previousHosts := o.listDNSHosts()
	change()
	o.Tracef(world.TopicFault, "all", "the published nodes are %v", o.listDNSHosts())
	o.monitor.noteChange()
	if o.trucks.DNS == "" {
		entries := []callkernel.Instance{o.caller.Entry}
		for _, m := range o.machines {
			if m.isInDNS {
				entries = append(entries, m.Entry)
			}
		}
		o.PublishDirectory(entries)
	}
	lateShare := world.DrawElement(o.Random(), 0, 0.3, 1)
	for _, m := range append([]*machine{o.caller}, o.machines...) {
		isLate := o.Random().Float64() < lateShare
		switch {
		case o.trucks.DNS == "" && isLate:
			o.Counters["operator_late_reload"]++
			o.startTask(o.drawOffset(maxPropagationDelay), func() { o.reloadDirectory(m) })
		case o.trucks.DNS == "":
			o.reloadDirectory(m)
		case isLate && m.Process != nil:
			o.Counters["operator_stale_dns"]++
			o.overrideDNS(m, previousHosts, o.drawOffset(maxPropagationDelay))
		}
	}
}

func (o *orchestrator) reloadDirectory(m *machine) {
	m.Tracef("reloads the directory")
	o.monitor.noteChange()
	o.Fail(m.ReloadDirectory())
}

// reloadDirectories makes each node reload the directory at its own time.
func (o *orchestrator) reloadDirectories() {
	for _, m := range append(o.listNodes(), o.caller) {
		o.startTask(o.drawOffset(maxPropagationDelay), func() { o.reloadDirectory(m) })
	}
}

// overrideDNS makes hosts the answer that m gets for duration, unless it has a stale one already.
func (o *orchestrator) overrideDNS(m *machine, hosts []string, duration time.Duration) {
	if m.staleAnswer != nil {
		return
	}
	m.Tracef("gets the DNS answer %v for %s", hosts, duration)
	m.staleAnswer = append([]string{}, hosts...)
	o.monitor.noteChange()
	o.startTask(duration, func() {
		m.staleAnswer = nil
		o.monitor.noteChange()
	})
}

// addNodes publishes and starts count empty nodes.
func (o *orchestrator) addNodes(count int) (added []*machine) {
	o.changeNodeList(func() {
		for range count {
			added = append(added, o.addMachine())
		}
	})
	for _, m := range added {
		o.equipMachine(m)
		m.Start()
	}
	return added
}

func (o *orchestrator) unpublishNodes(nodes ...*machine) {
	o.changeNodeList(func() {
		for _, m := range nodes {
			m.isInDNS = false
		}
	})
}

// stopNode sends SIGTERM, waits for the exit, and returns the result of Node.Shutdown. The node stays down.
func (o *orchestrator) stopNode(m *machine) error {
	m.Tracef("gets SIGTERM")
	m.shutdownErr = errKilled
	m.Stop()
	if process := m.Process; process != nil {
		defer o.Controller().AfterFunc(terminationGracePeriod+time.Second, process.Kill).Stop()
		o.WaitClosed(process.Context().Done())
	}
	return m.shutdownErr
}

// killNode sends SIGKILL. The node stays down.
func killNode(m *machine) {
	m.Tracef("gets SIGKILL")
	m.Kill()
	m.Stop()
}

// deleteDisk deletes the files of a stopped node, which the library has reported as safe at approvedAt. What was confirmed
// by then must remain on a majority of the copies, or on the other one of two.
func (o *orchestrator) deleteDisk(m *machine, approvedAt time.Duration) error {
	m.Tracef("has its disk deleted")
	m.Disk.RestoreSnapshot(nil)
	copyCount := o.getCopyCount()
	minCount := min(copyCount/2+1, copyCount-1)
	if err := cmp.Or(o.monitor.checkDiskCopies(approvedAt-copyDelay, minCount), o.monitor.checkDiskCopies(o.Elapsed(), 1)); err != nil {
		return fmt.Errorf("after the deletion of the disk of %s: %w", m.Name, err)
	}
	return nil
}

// checkReady is the readiness probe of nodes.
func checkReady(nodes ...*machine) error {
	for _, m := range nodes {
		if err := m.CheckNodeReady(); err != nil {
			return err
		}
	}
	return nil
}

// waitUntilReady returns as soon as the next node may stop. Only the disruption budget notices another node that has crashed.
func (o *orchestrator) waitUntilReady(m *machine) error {
	nodes := []*machine{m}
	if o.hasCrashes {
		nodes = o.listNodes()
	}
	if err := o.WaitUntil(repairTimeout, func() error { return checkReady(nodes...) }); err != nil {
		return fmt.Errorf("liveness: after %s: %w", repairTimeout, err)
	}
	m.Tracef("is ready")
	return nil
}

// waitForAllCopies waits until the library reports a healthy service, and requires that the disks agree.
func (o *orchestrator) waitForAllCopies() error {
	if err := o.waitForTasks(); err != nil {
		return err
	}
	if err := o.monitor.waitForProbes(repairTimeout); err != nil {
		return fmt.Errorf("%w: %s", err, describeReplicas(o.Instances, o.monitor.findStalledInstance(0)))
	}
	confirmedAt := o.Elapsed()
	o.Sleep(copyDelay)
	if err := o.WaitUntil(repairTimeout, func() error { return cmp.Or(o.checkHealthy(), checkReady(o.listNodes()...)) }); err != nil {
		return fmt.Errorf("liveness: after %s: %w", repairTimeout, err)
	}
	o.monitor.noteCopiesRestored()
	return o.monitor.checkDiskCopies(confirmedAt, o.getCopyCount())
}
