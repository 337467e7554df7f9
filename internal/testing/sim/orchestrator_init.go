package sim

import (
	"errors"
	"fmt"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

// initTimeout is the default of "callkernel init --wait".
const initTimeout = time.Minute

// fetchLock runs init through m with the lock file of m, and publishes nothing. timeout includes the wait for the node to open.
func (f *fleet) fetchLock(m *machine, options callkernel.InitOptions, timeout time.Duration) (lock *directory.Lock, err error) {
	deadline := f.Elapsed() + timeout
	if err := f.WaitUntil(timeout, m.CheckNodeOpen); err != nil {
		return nil, err
	}
	process, done := m.Process, make(chan struct{})
	m.Tracef("runs init")
	process.Go(func() {
		defer close(done)
		ctx, cancel := process.WithTimeout(process.Context(), max(deadline-f.Elapsed(), time.Microsecond))
		defer cancel()
		var content []byte
		if content, err = process.InitService(ctx, options); !process.IsAlive() {
			err = errKilled
		} else if err == nil {
			lock, err = directory.ParseLock("the result of init", content)
		}
		m.Tracef("init returns %+v, %v", lock, err)
	})
	f.WaitClosed(done)
	return lock, err
}

// repeatInit runs init through the nodes that drawNode returns, until one has a result.
func (f *fleet) repeatInit(drawNode func() *machine, options callkernel.InitOptions) (lock *directory.Lock, err error) {
	const maxAttempts = 3
	for range maxAttempts {
		if lock, err = f.fetchLock(drawNode(), options, initTimeout); err == nil {
			return lock, nil
		}
	}
	return nil, fmt.Errorf("liveness: init fails %d times without a fault: %w", maxAttempts, err)
}

// distributeLock publishes lock, which some nodes get up to maxPropagationDelay later.
func (o *orchestrator) distributeLock(lock *directory.Lock) error {
	lateShare := world.DrawElement(o.Random(), 0, 0.3, 1)
	for _, m := range append([]*machine{o.caller}, o.machines...) {
		if o.Random().Float64() < lateShare {
			o.Counters["lock_late"]++
			m.OverrideLock(lock.Service, m.GetLock(lock.Service))
			o.startTask(o.drawOffset(maxPropagationDelay), func() { m.RestoreLock(lock.Service) })
		}
	}
	return o.PublishLock(lock.Marshal())
}

// createServiceUnderFaults interrupts several runs of init, and loses some of their results. Every result must have the same id, and
// nothing may run before one is distributed.
func (o *orchestrator) createServiceUnderFaults() error {
	callerLock, err := o.repeatInit(func() *machine { return o.caller }, callkernel.InitOptions{})
	if err := errors.Join(err, o.waitForTasks()); err != nil {
		return err
	}
	o.Fail(o.distributeLock(callerLock))
	o.forbidKernels("no lock has been distributed", o.machines...)
	var firstID directory.ServiceID
	checkID := func(lock *directory.Lock) error {
		if firstID == 0 {
			firstID = lock.ID
		}
		if lock.ID != firstID {
			return fmt.Errorf("init returns id %s after it has returned %s", lock.ID, firstID)
		}
		return nil
	}
	// A lost disk together with a reboot is a double fault.
	losesDisk, roundCount := o.hasThreeNodes() && o.Random().IntN(3) == 0, o.Random().IntN(4)
	for round := range roundCount {
		for range world.DrawElement(o.Random(), 1, 1, 2, 3) {
			o.startTask(o.drawOffset(100*time.Millisecond), func() {
				lock, err := o.fetchLock(o.drawNode(), callkernel.InitOptions{}, world.DrawLogUniform(o.Random(), time.Millisecond, 5*time.Second))
				if err != nil {
					o.Counters["init_interrupted"]++
					return
				}
				o.Counters["init_result_lost"]++
				o.Fail(checkID(lock))
			})
		}
		o.waitForInitStep()
		if losesDisk && round == roundCount-1 {
			o.loseFounder()
		} else {
			o.crashFounders(!losesDisk && o.Random().IntN(2) == 0)
		}
		if err := o.waitForTasks(); err != nil {
			return err
		}
	}
	lock, err := o.repeatInit(o.drawNode, callkernel.InitOptions{})
	if err != nil {
		return err
	}
	o.forbidKernels("", o.machines...)
	return errors.Join(checkID(lock), o.distributeLock(lock), o.waitForTasks())
}

// waitForInitStep returns during a random one of the next syncs, or after a second.
func (o *orchestrator) waitForInitStep() {
	remainingCount, reached := world.DrawLogUniform(o.Random(), 1, 100), o.Controller().NewSignal()
	o.ReachPoint = func(*cluster.Instance, cluster.Point) {
		if remainingCount--; remainingCount == 0 {
			reached.Notify()
		}
	}
	defer o.Controller().AfterFunc(time.Second, reached.Notify).Stop()
	_ = reached.Wait(o.Controller().Context()) // The run has ended otherwise.
	o.ReachPoint = nil
}

// loseFounder empties the disk of a node, or replaces the node with one of another name.
func (o *orchestrator) loseFounder() {
	victim := o.drawNode()
	victim.Tracef("loses its disk")
	victim.Kill()
	victim.Disk.RestoreSnapshot(nil)
	if o.trucks.Instances == 0 || o.Random().IntN(2) == 0 {
		o.Counters["init_node_lost_disk"]++
		return
	}
	o.Counters["init_node_replaced"]++
	victim.Stop()
	o.forbidKernels(victim.kernelBan, o.addNodes(1)...)
	o.unpublishNodes(victim)
}

// crashFounders kills no node, one or all.
func (o *orchestrator) crashFounders(losesPower bool) {
	nodes := o.listNodes()
	for _, m := range nodes[:world.DrawElement(o.Random(), 0, 1, 1, len(nodes))] {
		o.Counters["init_node_crashed"]++
		m.Tracef("crashes, and loses power: %t", losesPower)
		if m.Kill(); losesPower {
			m.Disk.LosePower()
		}
	}
}

// runInitScript runs init through m, as a start script does. That may be refused, but must never create the service again.
func (o *orchestrator) runInitScript(m *machine, timeout time.Duration) {
	o.Counters["operator_init"]++
	own := m.GetLock(m.Service)
	lock, err := o.fetchLock(m, callkernel.InitOptions{}, timeout)
	switch published := o.GetLock(m.Service); {
	case errors.Is(err, callkernel.ErrWrongDatabase) && own == nil:
		o.Counters["init_refused_by_peer"]++
	case err == nil && published != nil && lock.ID != published.ID && (own == nil || lock.ID != own.ID):
		o.Fail(fmt.Errorf("init through %s returns id %s, but the service exists with id %s", m.Name, lock.ID, published.ID))
	}
}

func (o *orchestrator) startInitScript(m *machine) {
	o.startTask(0, func() { o.runInitScript(m, 10*time.Second) })
}
