package main

import (
	"cmp"
	"context"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
)

// maxConcurrentLookups bounds the requests of findRecords.
const maxConcurrentLookups = 16

// findRecords returns the calls of ids in their order, or the error of the first id that has one. An epoch belongs to one instance,
// so only its first call needs a broadcast.
func findRecords(ctx context.Context, fleet adminapi.Fleet, ids []base.CallID) ([]adminapi.Record, error) {
	calls, errs, callers := make([]adminapi.Record, len(ids)), make([]error, len(ids)), map[base.Epoch]adminapi.Target{}
	var hasFailed atomic.Bool
	findRecord := func(candidates adminapi.Fleet, index int) {
		if calls[index], errs[index] = candidates.FindRecord(ctx, adminapi.Lookup{CallID: ids[index]}); errs[index] != nil {
			hasFailed.Store(true)
		}
	}
	var lookups errgroup.Group
	lookups.SetLimit(maxConcurrentLookups)
	for index, id := range ids {
		if hasFailed.Load() {
			break
		}
		if caller, isKnown := callers[id.Epoch]; isKnown {
			lookups.Go(func() error {
				findRecord(adminapi.Fleet{caller}, index)
				return nil
			})
			continue
		}
		findRecord(fleet, index)
		if caller, isListed := fleet.GetTarget(calls[index].Instance); isListed {
			callers[id.Epoch] = caller
		}
	}
	_ = lookups.Wait() // errs has the errors.
	return calls, cmp.Or(errs...)
}
