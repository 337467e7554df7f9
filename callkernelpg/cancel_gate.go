package callkernelpg

import (
	"context"
	"database/sql"
	"sync/atomic"
	"time"

	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/record"
)

const (
	// cancelCheckInterval is the least period of checkCancels, and a check is valid for maxCancelAge beyond the period.
	cancelCheckInterval, maxCancelAge = 200 * time.Millisecond, 2 * time.Second
	// maxListedCancels bounds the memory of a check. While the outbox has more cancels, no call is sent.
	maxListedCancels = 100_000
)

// cancelGate lets the kernel send a relayed call only if a recent check has found no cancel of it in the outbox. Otherwise a call that
// waits in the kernel would overtake its cancel after an outage, or while the outbox has a backlog.
type cancelGate struct {
	// latest is nil until the first check.
	latest atomic.Pointer[cancelCheck]
	// hasHeldCall is set until the kernel has been told of a later check.
	hasHeldCall atomic.Bool
	// wasSlow says that the previous check was slow. Only checkCancels uses it.
	wasSlow bool
}

// cancelCheck has the ids of the cancels in the outbox. The kernel has committed all earlier ones.
type cancelCheck struct {
	ids map[string]bool
	// expiresAt is on the monotonic clock of the Store, whose origin differs from the node's.
	expiresAt time.Duration
}

// admitCall implements protocol.SendGate.
func (a *Attachment) admitCall(call *record.CallRecord) bool {
	id, isRelayed := call.GetOptions().Labels[Label]
	if !isRelayed {
		return true
	}
	check := a.gate.latest.Load()
	if check != nil && a.store.scheduler.Now().Monotonic < check.expiresAt && !check.ids[id] || !a.runtime.IsScheduleOwner() {
		return true
	}
	a.gate.hasHeldCall.Store(true)
	return false
}

// acceptCheck refuses a single check that has almost expired at now, as after a pause of the process. If the next one is as slow, as in
// the queue of a connection pooler, that counts from its answer. Otherwise no call would ever be sent.
func (g *cancelGate) acceptCheck(check *cancelCheck, now time.Duration) bool {
	wasSlow := g.wasSlow
	if g.wasSlow = check.expiresAt < now+maxCancelAge/2; g.wasSlow && wasSlow {
		check.expiresAt = now + maxCancelAge
	}
	return !g.wasSlow || wasSlow
}

// checkCancels renews the gate, and waits for the next time.
func (a *Attachment) checkCancels(ctx context.Context) error {
	s, interval := a.store, max(cancelCheckInterval, a.store.options.PollInterval)
	if a.synchronizedIncarnation.Load() == 0 { // The outbox may still lack the cancels of repeatLostCancels.
		s.scheduler.sleep(ctx, s.options.PollInterval)
		return nil
	}
	check, err := runLimited(ctx, s, func(ctx context.Context) (*cancelCheck, error) {
		conn, err := s.db.Conn(ctx) // The wait for a busy pool does not outdate the check.
		if err != nil {
			return nil, err
		}
		defer conn.Close()
		check := &cancelCheck{ids: map[string]bool{}, expiresAt: s.scheduler.Now().Monotonic + interval + maxCancelAge}
		rowCount := 0
		err = queryRows(ctx, conn, func(rows *sql.Rows) error {
			var id string
			err := rows.Scan(&id)
			check.ids[id], rowCount = true, rowCount+1
			return err
		}, `SELECT id::text FROM callkernel_outbox WHERE options IS NULL AND service = $1 LIMIT $2`, s.service, maxListedCancels+1)
		if rowCount > maxListedCancels {
			return nil, err
		}
		return check, err
	})
	if err != nil {
		return err
	}
	if check != nil && !a.gate.acceptCheck(check, s.scheduler.Now().Monotonic) {
		return nil
	}
	if a.gate.latest.Store(check); check != nil && a.gate.hasHeldCall.Swap(false) {
		if err := a.runtime.Apply(ctx, (*protocol.Machine).RetryHeldCalls); err != nil {
			a.gate.hasHeldCall.Store(true)
			return err
		}
	}
	s.scheduler.sleep(ctx, interval)
	return nil
}
