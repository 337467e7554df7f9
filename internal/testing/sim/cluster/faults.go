package cluster

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/netfault"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/disk"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

// Fault is one kind of failure of an instance.
type Fault struct {
	Name string
	// Inject starts the fault without blocking. It returns the function that ends it, or nil for a
	// fault without a duration.
	Inject func(*Instance) (repair func())
}

// ListFaults returns the faults from which a kernel recovers without an operator. A wall clock is
// stepped by at most maxClockStep.
func ListFaults(maxClockStep time.Duration) []Fault {
	return []Fault{
		{"kill", injectKill},
		{"power_loss", injectPowerLoss},
		{"graceful_restart", injectGracefulRestart},
		{"pause", injectPause},
		{"clock_step", func(instance *Instance) func() { return injectClockStep(instance, maxClockStep) }},
		{"full_disk", injectFullDisk},
		{"slow_disk", injectSlowDisk},
		{"slow_cpu", injectSlowCPU},
		{"failed_sync", injectFailedSync},
		{"read_error", func(instance *Instance) func() { return injectReadFault(instance, disk.ReadError) }},
		{"flipped_bit", func(instance *Instance) func() { return injectReadFault(instance, disk.FlippedBit) }},
		{"long_view", injectLongView},
		{"connection_reset", injectConnectionReset},
		{"partition", injectPartition},
		{"unreliable_link", injectUnreliableLink},
		{"replay", injectReplay},
	}
}

func injectKill(instance *Instance) func() {
	instance.Kill()
	return instance.BeginOutage()
}

func injectPowerLoss(instance *Instance) func() {
	instance.Host.IsPoweredOff = true
	endOutage := injectKill(instance)
	instance.Disk.LosePower()
	return func() {
		instance.Host.IsPoweredOff = false
		endOutage()
	}
}

func injectGracefulRestart(instance *Instance) func() {
	if process := instance.Process; process != nil { // The shutdown can outlast the repair.
		process.hasRestartFault = true
		process.OnKill(func() {
			if process.hasStoppedForRestartFault() {
				instance.noteFaultUntil(instance.Cluster.Elapsed())
			}
		})
	}
	instance.Restart()
	return instance.BeginOutage()
}

func injectPause(instance *Instance) func() {
	if instance.Process == nil {
		return nil
	}
	instance.Process.Pause()
	return instance.Process.Resume
}

// injectClockStep steps the clock in a random direction. Its repair is the opposite step.
func injectClockStep(instance *Instance, maxStep time.Duration) func() {
	random := instance.Cluster.Random()
	step := world.DrawLogUniform(random, time.Millisecond, maxStep)
	step = world.DrawElement(random, step, -step)
	instance.Tracef("offset=%s", step)
	instance.Clock.SetOffset(step)
	return func() { instance.Clock.SetOffset(0) }
}

func injectFullDisk(instance *Instance) func() {
	instance.Disk.FreeBytes = world.DrawElement(instance.Cluster.Random(), disk.NoOverwrites, 0, 5<<10, 20<<10)
	return func() { instance.Disk.FreeBytes, instance.diskFreedAt = disk.Unlimited, instance.Cluster.Elapsed() }
}

func injectSlowDisk(instance *Instance) func() {
	normal := instance.Disk.SyncLatency
	instance.Disk.SyncLatency.Typical = world.DrawLogUniform(instance.Cluster.Random(), 10*time.Millisecond, time.Second)
	return func() {
		instance.Disk.SyncLatency = normal
		instance.noteFaultUntil(instance.Disk.SyncEndsAt) // A slow sync that has begun outlasts the repair.
	}
}

func injectSlowCPU(instance *Instance) func() {
	normal := instance.CPU
	instance.CPU.Slowdown = world.DrawLogUniform(instance.Cluster.Random(), 10, 1000)
	instance.Tracef("slowdown=%d", instance.CPU.Slowdown)
	return func() { instance.CPU = normal }
}

func injectFailedSync(instance *Instance) func() {
	instance.Disk.FailNextSync = true
	return func() { instance.Disk.FailNextSync = false }
}

func injectConnectionReset(instance *Instance) func() {
	instance.Host.ResetConnections()
	instance.connectionResetAt = instance.Cluster.Elapsed()
	return nil
}

func injectPartition(instance *Instance) func() {
	return setRandomLinks(instance, instance.MessageFaults.SetPartitioned, true)
}

func injectUnreliableLink(instance *Instance) func() {
	random := instance.Cluster.Random()
	drawProbability := func() float64 { return world.DrawElement(random, 0, 0.05, 0.2, 0.5) }
	return setRandomLinks(instance, instance.MessageFaults.SetFaults, netfault.Faults{
		Loss:         drawProbability(),
		Duplication:  drawProbability(),
		Reordering:   drawProbability(),
		Capture:      2 * drawProbability(),
		Delay:        world.DrawLogUniform(random, 10*time.Microsecond, 200*time.Millisecond),
		Jitter:       world.DrawLogUniform(random, 10*time.Microsecond, 50*time.Millisecond),
		ReorderDelay: world.DrawLogUniform(random, time.Millisecond, 2*time.Second),
	})
}

func injectReplay(instance *Instance) func() {
	instance.MessageFaults.ReplayCaptures(world.DrawLogUniform(instance.Cluster.Random(), 1, maxCaptures))
	return nil
}

// setRandomLinks sets value on one or all of the instance's links, in one or both directions. The
// repair sets the zero value.
func setRandomLinks[T any](instance *Instance, setLink func(string, netfault.Direction, T), value T) (repair func()) {
	random := instance.Cluster.Random()
	peer := world.DrawElement(random, instance.Cluster.Instances...).Name
	if peer == instance.Name || random.IntN(2) == 0 {
		peer = netfault.AllPeers
	}
	directions := world.DrawElement(random, "outbound", "inbound", "both")
	instance.Tracef("peer=%q directions=%s value=%+v", peer, directions, value)
	setLinks := func(value T) {
		if directions != "inbound" {
			setLink(peer, netfault.Outbound, value)
		}
		if directions != "outbound" {
			setLink(peer, netfault.Inbound, value)
		}
	}
	setLinks(value)
	return func() { setLinks(*new(T)) }
}
