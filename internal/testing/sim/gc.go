package sim

import (
	"fmt"
	"math"
	"time"

	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

// garbageSources select the kernel's rows that GC must have deleted on an idle instance. Kind 0 is the
// row of a commit, of which the latest remain.
var garbageSources = []string{
	"callkernel_records WHERE kind <> 0", "callkernel_payloads", "callkernel_resident", "callkernel_expiry", "callkernel_backlog",
	"callkernel_ordering", "callkernel_timers", "callkernel_children", "callkernel_steps", "callkernel_keys",
	"callkernel_open_packs", "callkernel_closed_packs", "callkernel_key_log", "callkernel_key_index", "callkernel_summaries",
	"callkernel_callees", "callkernel_shard_runs", "callkernel_signals",
	"callkernel_failures", "callkernel_failed_runs", "callkernel_compensations", "callkernel_search_blocks", "callkernel_search_entries",
}

// waitForGC lets the retention of all finished records and idempotency keys end.
func (s *simulation) waitForGC() {
	s.Sleep(time.Minute + s.limits.Retention*9/4 + 2*s.limits.IdempotencyKeyRetention + s.limits.FailureRetention*9/8)
}

// replayAfterGC delivers every captured message once more, after GC and, for some instances, after a
// restart. A few new calls first reopen the connections.
func (s *simulation) replayAfterGC() error {
	const phaseDuration = 4 * time.Second
	s.waitForGC()
	s.drawNode().Kill()
	s.Sleep(phaseDuration)
	if err := s.scheduleLoad(workload.Mix{}, len(s.nodes), phaseDuration); err != nil {
		return err
	}
	s.Sleep(phaseDuration)
	for _, member := range s.nodes {
		s.Counters["messages_replayed_after_gc"] += uint64(member.MessageFaults.ReplayCaptures(math.MaxInt))
	}
	s.waitForGC()
	return nil
}

func checkGarbageCollected(db database.Querier) error {
	for _, source := range garbageSources {
		if err := db.Query("SELECT * FROM "+source, func(row database.Row) error {
			return fmt.Errorf("GC is incomplete: row %v remains in %s", row.Text(0), source)
		}); err != nil {
			return err
		}
	}
	return nil
}
