package sim

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

const (
	monitorInterval = 100 * time.Millisecond
	// maxProbeInterval is the longest time between two probes of an instance while nothing changes.
	maxProbeInterval = 3 * time.Second
	// crashStallTimeout is the bound of G11.
	crashStallTimeout = 2 * time.Second
	// faultStallTimeout replaces it during a fault of a link or a disk, and for faultStallTimeout afterwards.
	faultStallTimeout = 5 * time.Second
	// queuedProbeTimeout bounds the wait of a probe behind transactions of the workload that do commit.
	queuedProbeTimeout = 10 * time.Second
	// maxMovesPerChange bounds the kernels that an instance may start between two changes of its environment.
	maxMovesPerChange = 8
)

// commitMonitor checks G10 and G11 for one replicated service. It commits probes, which are rows with a random marker, through
// every kernel that runs, and searches the disks for the markers. It reads none of the library's statistics.
//
// Its invariants, for each instance:
//   - A probe that commits has read the latest probe that was confirmed before it began.
//   - While a majority of the nodes that hold its database is available, a probe or an Update of the workload commits within the
//     stall timeout, and a probe within queuedProbeTimeout.
//   - It stops moving between nodes once nothing changes.
type commitMonitor struct {
	*simulation
	serviceName  string
	replicaCount int
	// isExempt reports whether the scenario has a reason for the instances not to commit now.
	isExempt  func() bool
	instances []*monitoredInstance
	// faultCounts has the number of active faults, other than a crash, of each node.
	faultCounts map[*cluster.Instance]int
	// runningProcesses is the state of the previous tick.
	runningProcesses []*cluster.Process
	// lastOnsetAt is when a process last stopped or a fault began, and lastFaultAt when a fault was last active.
	lastOnsetAt, lastFaultAt time.Duration
	isStopped                bool
}

type runningKernel struct {
	process *cluster.Process
	kernel  *callkernel.Kernel
}

type monitoredInstance struct {
	name string
	// confirmed is in order of time.
	confirmed []confirmedProbe
	// pending is nil between two probes.
	pending     *pendingProbe
	nextProbeAt time.Duration
	// seenKernels have run since the latest change of the environment.
	seenKernels []*callkernel.Kernel
	// lostHolders have lost their copy, and count as unavailable until noteCopiesRestored.
	lostHolders []*cluster.Instance
}

type confirmedProbe struct {
	marker      string
	confirmedAt time.Duration
}

type pendingProbe struct {
	// requiredSince is the start of the period in which the instance has had to commit.
	startedAt, requiredSince time.Duration
	// activeKernels have an unfinished attempt.
	activeKernels map[*callkernel.Kernel]bool
}

// startCommitMonitor monitors the instances of service, each from its first probe that commits, until stop is called.
func (s *simulation) startCommitMonitor(service callkernel.Service, isExempt func() bool) *commitMonitor {
	m := &commitMonitor{
		simulation: s, serviceName: service.Name, replicaCount: cmp.Or(service.Replicas, 3), isExempt: isExempt,
		faultCounts: map[*cluster.Instance]int{}, lastFaultAt: -faultStallTimeout,
	}
	for index := range service.Instances {
		m.instances = append(m.instances, &monitoredInstance{name: fmt.Sprint(service.Name, ".", index)})
	}
	for _, node := range s.ListMembers(service.Name) {
		if service.Instances == 0 {
			m.instances = append(m.instances, &monitoredInstance{name: node.Name})
		}
	}
	s.Controller().Go(func() {
		for !m.isStopped && s.Controller().IsAlive() {
			s.Fail(m.runTick())
			s.Sleep(monitorInterval)
		}
	})
	return m
}

// hasHadOtherFaults reports whether the run has had more than crashes and restarts of processes, or has latencies at which a
// few round trips and syncs take seconds. G11 does not apply then.
func (s *simulation) hasHadOtherFaults() bool {
	for name := range s.Counters {
		isCrash := name == "fault_kill" || name == "fault_graceful_restart" || strings.HasPrefix(name, "fault_at_") || name == "fault_rollback"
		if strings.HasPrefix(name, "machine") || strings.HasPrefix(name, "fault_") && !isCrash {
			return true
		}
	}
	isSlow := func(latency world.Latency) bool { return max(10*latency.Typical, latency.Tail) > 50*time.Millisecond }
	return isSlow(s.Network.Latency) || slices.ContainsFunc(s.Instances, func(node *cluster.Instance) bool { return isSlow(node.Disk.SyncLatency) })
}

// stop requires a last probe of every instance, and that every copy gets it.
func (m *commitMonitor) stop() error {
	err := m.waitForProbes(settleTimeout)
	m.isStopped = true
	enabledCount := len(slices.DeleteFunc(m.ListMembers(m.serviceName), func(node *cluster.Instance) bool { return !node.IsEnabled() }))
	end := m.Elapsed()
	return cmp.Or(err, m.WaitUntil(settleTimeout, func() error { return m.checkDiskCopies(end, min(m.replicaCount, enabledCount)) }))
}

// waitForProbes waits until every instance has committed a probe.
func (m *commitMonitor) waitForProbes(timeout time.Duration) error {
	start := m.Elapsed()
	m.noteChange()
	return m.WaitUntil(timeout, func() error {
		for _, instance := range m.instances {
			if instance.getProbeConfirmedBy(m.Elapsed()).confirmedAt <= start {
				return fmt.Errorf("liveness: %s has committed nothing for %s", instance.name, m.Elapsed()-start)
			}
		}
		return nil
	})
}

// noteChange follows a change of the environment, such as an edit of the directory.
func (m *commitMonitor) noteChange() {
	for _, instance := range m.instances {
		instance.nextProbeAt, instance.seenKernels = 0, nil
	}
}

// beginFault makes node count as unavailable until endFault is called.
func (m *commitMonitor) beginFault(node *cluster.Instance) (endFault func()) {
	m.faultCounts[node]++
	m.lastOnsetAt = m.Elapsed()
	m.noteChange()
	return func() {
		if m.faultCounts[node]--; m.faultCounts[node] == 0 {
			delete(m.faultCounts, node)
		}
		m.noteChange()
	}
}

// noteCopyLoss precedes a loss or rollback of the disk of node, or the loss of its votes.
func (m *commitMonitor) noteCopyLoss(node *cluster.Instance) {
	for _, instance := range m.instances {
		if holdsDatabase(node, instance.name) {
			instance.lostHolders = append(instance.lostHolders, node)
		}
	}
}

// noteCopiesRestored follows the library's report that the lost copies have been replaced.
func (m *commitMonitor) noteCopiesRestored() {
	for _, instance := range m.instances {
		instance.lostHolders = nil
	}
}

func (m *commitMonitor) runTick() error {
	now, nodes := m.Elapsed(), m.ListMembers(m.serviceName)
	var running []*cluster.Process
	for _, node := range nodes {
		if node.IsRunning() {
			running = append(running, node.Process)
		}
	}
	if slices.ContainsFunc(m.runningProcesses, func(process *cluster.Process) bool { return !slices.Contains(running, process) }) {
		m.lastOnsetAt = now
	}
	if !slices.Equal(running, m.runningProcesses) {
		m.noteChange()
	}
	m.runningProcesses = running
	if len(m.faultCounts) > 0 || slices.ContainsFunc(m.instances, func(i *monitoredInstance) bool { return len(i.lostHolders) > 0 }) {
		m.lastFaultAt = now
	}
	var err error
	for _, instance := range m.instances {
		kernels := listRunningKernels(nodes, instance.name)
		err = cmp.Or(err, m.checkMoves(instance, kernels), m.checkStall(instance, nodes))
		m.advanceProbe(instance, kernels)
	}
	return err
}

func (m *commitMonitor) checkMoves(instance *monitoredInstance, kernels []runningKernel) error {
	for _, running := range kernels {
		if !slices.Contains(instance.seenKernels, running.kernel) {
			instance.seenKernels, instance.nextProbeAt = append(instance.seenKernels, running.kernel), 0
		}
	}
	if len(instance.seenKernels) > maxMovesPerChange && !m.isExempt() {
		return fmt.Errorf("%s has started %d kernels without a change of its nodes or their faults", instance.name, len(instance.seenKernels))
	}
	return nil
}

func (m *commitMonitor) checkStall(instance *monitoredInstance, nodes []*cluster.Instance) error {
	now, pending := m.Elapsed(), instance.pending
	if pending == nil || len(instance.confirmed) == 0 {
		return nil
	}
	var available, unavailable []string
	for _, node := range nodes {
		if !node.IsNode() && node.Name == instance.name && !node.IsRunning() { // No other node runs an instance from Open.
			pending.requiredSince = now
		}
		switch {
		case slices.Contains(instance.lostHolders, node):
			unavailable = append(unavailable, node.Name)
		case !holdsDatabase(node, instance.name):
		case node.IsRunning() && m.faultCounts[node] == 0:
			available = append(available, node.Name)
		default:
			unavailable = append(unavailable, node.Name)
		}
	}
	// Which of the holders vote is the library's word, so any of them may be needed.
	if 2*len(unavailable) >= min(len(available)+len(unavailable), m.replicaCount) || m.isExempt() {
		pending.requiredSince = now
	}
	timeout := crashStallTimeout
	if pending.requiredSince-m.lastFaultAt < faultStallTimeout {
		timeout = faultStallTimeout
	}
	since := max(pending.requiredSince, m.lastOnsetAt)
	if now-since > queuedProbeTimeout {
		return fmt.Errorf("liveness: a probe of %s has waited for %s since %s, while other transactions committed",
			instance.name, queuedProbeTimeout, since)
	}
	if since = max(since, m.clientCommitTimes[instance.name]); now-since > timeout {
		return fmt.Errorf("G11: %s has committed nothing for %s since %s, with %v available and %v unavailable: %s",
			instance.name, timeout, since, available, unavailable, describeReplicas(nodes, instance.name))
	}
	return nil
}

func (m *commitMonitor) advanceProbe(instance *monitoredInstance, kernels []runningKernel) {
	if now := m.Elapsed(); instance.pending == nil && now >= instance.nextProbeAt {
		instance.pending = &pendingProbe{startedAt: now, requiredSince: now, activeKernels: map[*callkernel.Kernel]bool{}}
		instance.nextProbeAt = now + maxProbeInterval/2 + m.drawOffset(maxProbeInterval/2)
		if m.isExempt() { // The probes then only check that no commit is lost.
			instance.nextProbeAt += 3 * maxProbeInterval
		}
	}
	pending := instance.pending
	for _, running := range kernels {
		if pending == nil || pending.activeKernels[running.kernel] {
			continue
		}
		pending.activeKernels[running.kernel] = true
		running.process.Go(func() {
			if m.commitProbe(instance, running) && instance.pending == pending {
				instance.pending = nil
			}
			delete(pending.activeKernels, running.kernel)
		})
	}
}

func (m *commitMonitor) commitProbe(instance *monitoredInstance, running runningKernel) (isConfirmed bool) {
	previous, marker := instance.getProbeConfirmedBy(m.Elapsed()), fmt.Sprintf("%016x", m.Random().Uint64())
	var previousCount int
	err := running.kernel.Update(running.process.Context(), func(ctx context.Context, tx *callkernel.Tx) error {
		if _, err := tx.ExecContext(ctx, `CREATE TABLE IF NOT EXISTS probes (marker TEXT)`); err != nil {
			return err
		}
		if err := tx.QueryRowContext(ctx, `SELECT count(*) FROM probes WHERE marker = ?`, previous.marker).Scan(&previousCount); err != nil {
			return err
		}
		_, err := tx.ExecContext(ctx, `INSERT INTO probes VALUES (?)`, marker)
		return err
	})
	if err != nil || !running.process.IsAlive() {
		return false
	}
	if previous.marker != "" && previousCount != 1 {
		m.Fail(fmt.Errorf("G10: %s committed to %s with %d rows of the probe that was confirmed at %s",
			running.process.Name(), instance.name, previousCount, previous.confirmedAt))
	}
	m.Counters["monitor_probe_confirmed"]++
	if !m.isExempt() && m.lastOnsetAt > previous.confirmedAt {
		m.Counters["monitor_outage_bounded"]++
	}
	instance.confirmed = append(instance.confirmed, confirmedProbe{marker, m.Elapsed()})
	return true
}

// getProbeConfirmedBy returns the latest probe that was confirmed at or before end, or the zero value.
func (i *monitoredInstance) getProbeConfirmedBy(end time.Duration) confirmedProbe {
	for _, probe := range slices.Backward(i.confirmed) {
		if probe.confirmedAt <= end {
			return probe
		}
	}
	return confirmedProbe{}
}

// findStalledInstance returns an instance whose probe has been pending for duration, or "".
func (m *commitMonitor) findStalledInstance(duration time.Duration) string {
	for _, instance := range m.instances {
		if instance.pending != nil && m.Elapsed()-instance.pending.startedAt >= duration {
			return instance.name
		}
	}
	return ""
}

// listRunningKernels returns the started kernels of instance, deposed ones included.
func listRunningKernels(nodes []*cluster.Instance, instance string) (kernels []runningKernel) {
	for _, node := range nodes {
		if process := node.Process; process != nil && (process.Node != nil || process.IsServing()) {
			for _, kernel := range listProcessKernels(process) {
				if kernel.Instance().Name == instance {
					kernels = append(kernels, runningKernel{process, kernel})
				}
			}
		}
	}
	return kernels
}

// getDatabaseName returns the base name of the database file of instance on node.
func getDatabaseName(node *cluster.Instance, instance string) string {
	if !node.IsNode() && node.Name == instance {
		return cluster.DatabasePath
	}
	return instance + ".db"
}

func holdsDatabase(node *cluster.Instance, instance string) bool {
	databaseName := getDatabaseName(node, instance)
	return node.Disk.HasFile(func(name string) bool { return path.Base(name) == databaseName })
}

// holdsProbe reports whether node has the database of instance, and marker in that or in its log. The end of a log
// entry can split a marker, so either half counts.
func holdsProbe(node *cluster.Instance, instance, marker string) bool {
	databaseName, middle := getDatabaseName(node, instance), len(marker)/2
	isCopy := func(name string) bool {
		name = path.Base(name)
		return name == databaseName || name == databaseName+"-wal" || strings.HasPrefix(name, "log-")
	}
	return holdsDatabase(node, instance) && (node.Disk.HasBytes([]byte(marker[:middle]), isCopy) || node.Disk.HasBytes([]byte(marker[middle:]), isCopy))
}

// checkDiskCopies requires that at least minCount disks have the latest probe that each instance had confirmed by end.
func (m *commitMonitor) checkDiskCopies(end time.Duration, minCount int) error {
	for _, instance := range m.instances {
		probe := instance.getProbeConfirmedBy(end)
		var holders []string
		for _, node := range m.ListMembers(m.serviceName) {
			if holdsProbe(node, instance.name, probe.marker) {
				holders = append(holders, node.Name)
			}
		}
		if len(holders) < minCount {
			return fmt.Errorf("G10: the commit of %s that was confirmed at %s is on the disks of %v, expected at least %d: %s",
				instance.name, probe.confirmedAt, holders, minCount, describeReplicas(m.ListMembers(m.serviceName), instance.name))
		}
	}
	m.Counters["disk_copies_checked"]++
	return nil
}

// describeReplicas returns what nodes report about instance, for the message of a failure.
func describeReplicas(nodes []*cluster.Instance, instance string) string {
	var lines []string
	for _, node := range nodes {
		if node.Process == nil || node.Process.Node == nil {
			continue
		}
		stats := node.Process.Node.GetStats()
		if index := slices.IndexFunc(stats.Replicas, func(r callkernel.ReplicaStats) bool { return r.Instance == instance }); index >= 0 {
			lines = append(lines, fmt.Sprintf("\n  %s has %+v", node.Name, stats.Replicas[index]))
		} else if stats.Problem != "" {
			lines = append(lines, fmt.Sprintf("\n  %s: %s", node.Name, stats.Problem))
		}
	}
	return strings.Join(lines, "")
}
