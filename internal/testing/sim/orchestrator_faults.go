package sim

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/network"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

// maxReaderDuration bounds a backup and a long View.
const maxReaderDuration = 20 * time.Second

// scheduleDisturbances starts, at random times within duration, some of the things that can overlap any procedure.
func (o *orchestrator) scheduleDisturbances(duration time.Duration, toleratesCrash bool) {
	random := o.Random()
	maybeSchedule := func(disturb func(*machine)) bool {
		isScheduled := random.IntN(3) == 0
		if isScheduled {
			o.startTask(o.drawOffset(duration), func() {
				if nodes := o.listNodes(); len(nodes) > 0 {
					disturb(nodes[0])
				}
			})
		}
		return isScheduled
	}
	maybeSchedule(o.runInit)
	if o.trucks.DNS != "" {
		maybeSchedule(o.showPartialDNS)
	}
	maybeSchedule(world.DrawElement(random, o.runBackup, o.runLongView))
	o.hasCrashes = toleratesCrash && o.hasThreeNodes() && maybeSchedule(func(m *machine) { o.crashProcess(m, o.drawOffset(5*time.Second)) })
}

// runInit delays no procedure.
func (o *orchestrator) runInit(m *machine) {
	o.Controller().Go(func() { o.runInitScript(m, 30*time.Second) })
}

// showPartialDNS shows m a random part of the published records, or an error.
func (o *orchestrator) showPartialDNS(m *machine) {
	o.Counters["operator_partial_dns"]++
	var hosts []string
	for _, host := range o.listDNSHosts() {
		if o.Random().IntN(2) == 0 {
			hosts = append(hosts, host)
		}
	}
	o.overrideDNS(m, hosts, o.drawOffset(maxPropagationDelay))
}

// runBackup holds the lock that "callkernel backup" takes, on each database of m. The command opens the operating
// system's files, so it cannot run here itself.
func (o *orchestrator) runBackup(m *machine) {
	process := o.NewProcess("backup", &m.Clock)
	defer process.Kill()
	files, directory := m.Disk.NewFileSystem(process), path.Join(cluster.DataDirectory, m.Name+".db.replicas")
	names, _ := files.ListDirectory(directory) // An empty node has nothing to back up.
	for _, name := range append(names, "../"+m.Name+".db") {
		if strings.HasSuffix(name, ".db") {
			if _, err := files.LockFile(path.Join(directory, name+"-apply-lock")); err == nil {
				o.Counters["operator_backup"]++
			}
		}
	}
	m.Tracef("starts a backup")
	o.Sleep(o.drawOffset(maxReaderDuration))
	m.Tracef("ends the backup")
}

// runLongView holds a View, whose function ignores its context, on each kernel of m.
func (o *orchestrator) runLongView(m *machine) {
	process, duration := m.Process, o.drawOffset(maxReaderDuration)
	if process == nil || process.Node == nil {
		return
	}
	m.Tracef("holds a View for %s", duration)
	for _, kernel := range process.Node.ListKernels() {
		o.Counters["operator_long_view"]++
		process.Go(func() {
			_ = kernel.View(process.Context(), func(ctx context.Context, tx *callkernel.Tx) error { // The instance may move meanwhile.
				if err := tx.QueryRowContext(ctx, `SELECT count(*) FROM bookings`).Scan(new(int)); err != nil {
					return err
				}
				return o.SleepContext(process.Context(), duration)
			})
		})
	}
	o.Sleep(duration)
}

func (o *orchestrator) crashProcess(m *machine, downtime time.Duration) {
	if m.IsRunning() {
		o.Counters["operator_crash"]++
		m.Tracef("crashes for %s", downtime)
		m.Kill()
		o.startTask(downtime, m.BeginOutage())
	}
}

// runCrashLoop kills a random process every few seconds, so that the outages overlap.
func (o *orchestrator) runCrashLoop() error {
	maxInterval, maxDowntime := world.DrawElement(o.Random(), time.Second, 5*time.Second), world.DrawElement(o.Random(), 3*time.Second, 15*time.Second)
	defer func() { o.ReachPoint = nil }()
	for range 3 + o.Random().IntN(6) {
		victim, downtime := o.drawNode(), o.drawOffset(maxDowntime)
		if o.Random().IntN(2) == 0 {
			o.crashProcess(victim, downtime)
		} else { // It crashes at its next commit or sync.
			o.ReachPoint = func(instance *cluster.Instance, _ cluster.Point) {
				if instance == victim.Instance {
					o.ReachPoint = nil
					o.crashProcess(victim, downtime)
				}
			}
		}
		o.Sleep(o.drawOffset(maxInterval))
	}
	return nil
}

// cutPower takes one host or all of them down with their page caches and restart proofs. Their disks return.
func (o *orchestrator) cutPower() error {
	nodes := o.listNodes()
	for _, m := range nodes[:world.DrawElement(o.Random(), 1, len(nodes))] {
		m.Tracef("loses power")
		// A start without a proof needs every other voter, so the node is unavailable until they have power and it is ready.
		// Readiness alone does not show that, since only one node reports a lasting outage.
		endFault := o.monitor.beginFault(m.Instance)
		m.Host.IsPoweredOff = true
		killNode(m)
		m.Disk.LosePower()
		o.startTask(o.drawOffset(10*time.Second), func() {
			m.Host.IsPoweredOff = false
			o.restartPod(m)
			o.Fail(o.waitUntilReady(m))
			for o.sharesInstanceWithPoweredOffNode(m) && o.Controller().IsAlive() {
				o.Sleep(monitorInterval)
			}
			endFault()
		})
	}
	return nil
}

func (o *orchestrator) sharesInstanceWithPoweredOffNode(m *machine) bool {
	return slices.ContainsFunc(o.machines, func(other *machine) bool {
		return other.isInDNS && other.Host.IsPoweredOff && slices.ContainsFunc(o.monitor.instances, func(instance *monitoredInstance) bool {
			return holdsDatabase(m.Instance, instance.name) && holdsDatabase(other.Instance, instance.name)
		})
	})
}

// breakLink breaks the link between two hosts in one or both directions.
func (o *orchestrator) breakLink(first, second *machine) (repair func()) {
	state := world.DrawElement(o.Random(), network.LinkDown, network.LinkDiscarding)
	forward, backward := state, state
	switch o.Random().IntN(3) {
	case 0:
		forward = network.LinkUp
	case 1:
		backward = network.LinkUp
	}
	return setLinkStates(first, second, forward, backward)
}

func cutHosts(first, second *machine) (repair func()) {
	return setLinkStates(first, second, network.LinkDown, network.LinkDown)
}

func setLinkStates(first, second *machine, forward, backward network.LinkState) (repair func()) {
	setStates := func(forward, backward network.LinkState) {
		first.Tracef("has the link states %v to and %v from %s", forward, backward, second.Name)
		first.Host.SetLinkState(second.Host, forward)
		second.Host.SetLinkState(first.Host, backward)
	}
	setStates(forward, backward)
	return func() { setStates(network.LinkUp, network.LinkUp) }
}

// breakNodeLink leaves every instance a connected majority, unless the service has two nodes.
func (o *orchestrator) breakNodeLink() error {
	nodes := o.listNodes()
	// Either end can be the one that a majority has to do without, after a crash of a third node.
	defer o.monitor.beginFault(nodes[0].Instance)()
	defer o.breakLink(nodes[0], nodes[1])()
	o.Sleep(3*time.Second + o.drawOffset(20*time.Second))
	return nil
}

// breakCallerLink requires that calls reach an instance whose leader has lost its link to the only other service.
func (o *orchestrator) breakCallerLink() error {
	if err := o.waitForTasks(); err != nil { // A reader can keep the only other node from running the instance.
		return err
	}
	if err := o.WaitUntil(repairTimeout, o.checkHealthy); err != nil {
		return err
	}
	name := o.appConfig.GetOwner(o.trucks.Name, fmt.Sprint(o.Random().Uint64()))
	if !o.services[0].Keyed {
		name = world.DrawElement(o.Random(), o.instanceNames[1:]...)
	}
	leader := o.getMachine(o.findActivation(name).process.Instance)
	defer o.monitor.beginFault(leader.Instance)()
	defer o.breakLink(leader, o.caller)()
	for range 2 {
		if err := o.callInstance(name, 2*faultStallTimeout); err != nil {
			return fmt.Errorf("%s: %w: %s", name, err, describeReplicas(o.Instances, name))
		}
		o.Sleep(o.drawOffset(8 * time.Second))
	}
	return nil
}

func (o *orchestrator) getMachine(instance *cluster.Instance) *machine {
	for _, m := range o.machines {
		if m.Instance == instance {
			return m
		}
	}
	panic("no machine has the instance " + instance.Name)
}

// destroyMachine loses the disk of m, whose host becomes unresponsive in half of the cases.
func (o *orchestrator) destroyMachine(m *machine) {
	m.Tracef("is destroyed")
	o.monitor.noteCopyLoss(m.Instance)
	m.Host.IsPoweredOff = o.Random().IntN(2) == 0
	killNode(m)
	m.Disk.RestoreSnapshot(nil)
}

// loseDisk brings a destroyed machine back with an empty disk or an earlier image.
func (o *orchestrator) loseDisk() error {
	m := o.drawNode()
	image := m.Disk.TakeDurableSnapshot()
	o.Sleep(o.drawOffset(4 * time.Second))
	if o.destroyMachine(m); o.Random().IntN(2) == 0 {
		m.Tracef("is restored from an image")
		m.Disk.RestoreSnapshot(image)
	}
	o.Sleep(o.drawOffset(10 * time.Second))
	m.Host.IsPoweredOff = false
	m.Start()
	return nil
}

// loseDiskInPartition cuts one node off, destroys another, and reconnects the first. The two that are intact must continue.
func (o *orchestrator) loseDiskInPartition() error {
	nodes := o.listNodes()
	repairs := []func(){o.monitor.beginFault(nodes[0].Instance)}
	for _, other := range nodes[1:] {
		repairs = append(repairs, setLinkStates(nodes[0], other, network.LinkDown, network.LinkDown))
	}
	o.Sleep(o.drawOffset(30 * time.Second))
	o.destroyMachine(nodes[1])
	o.Sleep(o.drawOffset(3 * time.Second))
	for _, repair := range repairs {
		repair()
	}
	err := o.monitor.waitForProbes(repairTimeout)
	nodes[1].Host.IsPoweredOff = false
	nodes[1].Start()
	return err
}
