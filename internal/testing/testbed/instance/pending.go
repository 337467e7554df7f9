package instance

import (
	"math"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/store"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
)

// readPendingWork adds the open calls and the pending hooks in the kernel's records to pending.
func readPendingWork(snapshot *database.Tx, pending *checker.PendingWork) error {
	var hasSchema bool
	err := snapshot.Query("SELECT 1 FROM sqlite_schema WHERE name = 'callkernel_meta'", func(database.Row) error {
		hasSchema = true
		return nil
	})
	if !hasSchema {
		return err
	}
	reader := store.NewReader(snapshot)
	channels := make(map[base.CallID]record.ChannelID)
	addHook := func(isPending bool, id base.CallID, rowKind checker.Kind) {
		if isPending {
			pending.Hooks[checker.PendingHook{CallID: id, RowKind: rowKind}] = true
		}
	}
	for scan, visitCount := (store.Scan{Scope: store.ScopeOpen, Before: math.MaxInt64}), store.ScanBatchSize; visitCount == store.ScanBatchSize; {
		visitCount = 0
		if err := reader.ScanBatch(scan, func(stored store.Record) bool {
			visitCount, scan.After = visitCount+1, stored.ID
			if call := stored.Call; call != nil && (!call.State.IsFinal() || call.ResultPending) {
				channels[call.ID] = call.Channel
				addHook(call.ResultPending, call.ID, checker.KindResultRow)
				addHook(true, call.ID, checker.KindTimerFiredRow) // A timer is a call that finishes locally.
			}
			if call := stored.Call; call != nil {
				addHook(call.CompensatePending, call.ID, checker.KindCompensationRow)
			}
			if run := stored.Run; run != nil {
				addHook(run.AbortPending, run.CallID, checker.KindAbortRow)
			}
			return true
		}); err != nil {
			return err
		}
	}
	for id, channel := range channels {
		callee, err := reader.ReadPeerName(channel)
		if err != nil {
			return err
		}
		pending.Callees[id] = callee
	}
	return nil
}
