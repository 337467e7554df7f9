package protocol

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/protocol/scheduler"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// An attempt that keeps its slot during a wait can continue although attempts that block on its lock have taken all others. But the
// awaited call may need a slot too, also in the backlog lane. So waits keep at most half of the slots, and a method's only slot until
// one of them seems to need it (journal/bugs/lock-holder-loses-only-slot.md).

// onlySlotTimeout is how long a wait keeps the only slot from other runs. It exceeds a failover of the callee.
const onlySlotTimeout = 3 * time.Second

// canKeepSlot reports whether a waits without releasing its slot.
func (m *Machine) canKeepSlot(a *Attempt) bool {
	target := a.run.task.method
	switch {
	case a.slotWaitCount == 0 || a.releasingWaitCount > 0 || !m.scheduler.slotHolders[a]:
		return false
	case target.tasks.SlotLimit == 1:
		return !target.releasesOnlySlot
	}
	return a.keepsSlot || target.keptSlotCount < target.tasks.SlotLimit/2
}

func (m *Machine) setKeepsSlot(a *Attempt, keepsSlot bool) {
	switch target := a.run.task.method; {
	case keepsSlot && !a.keepsSlot:
		if target.keptSlotCount++; target.tasks.SlotLimit == 1 {
			m.armTimer(&a.onlySlotTimer, onlySlotTimeout, (*onlySlotKeeper)(a))
		}
	case !keepsSlot && a.keepsSlot:
		target.keptSlotCount--
		m.stopTimer(&a.onlySlotTimer)
	}
	a.keepsSlot = keepsSlot
}

// onlySlotKeeper is the handler of Attempt.onlySlotTimer.
type onlySlotKeeper Attempt

func (k *onlySlotKeeper) handleTimer(m *Machine, fired *timer) {
	target, queuedCount := k.run.task.method, 0
	for lane := range wire.LaneCount {
		queuedCount += target.tasks.CountQueued(scheduler.Attempt, lane) + target.tasks.CountQueued(scheduler.Abort, lane)
	}
	if queuedCount == 0 {
		m.armTimer(fired, onlySlotTimeout, k)
		return
	}
	target.releasesOnlySlot = true
	m.markForReconcile(k.run)
}
