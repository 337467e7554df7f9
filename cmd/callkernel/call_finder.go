package main

import (
	"context"
	"slices"
	"sync"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
)

// maxConcurrentLookups bounds the requests of visitCalls to one instance.
const maxConcurrentLookups = 16

// callFinder looks up calls by id. An epoch belongs to one instance, so only its first call needs a broadcast.
type callFinder struct {
	fleet   adminapi.Fleet
	callers map[base.Epoch]adminapi.Target
}

func (f callFinder) findCall(ctx context.Context, id base.CallID) (adminapi.Record, error) {
	candidates := f.fleet
	if caller, ok := f.callers[id.Epoch]; ok {
		candidates = adminapi.Fleet{caller}
	}
	call, err := candidates.FindRecord(ctx, adminapi.Lookup{CallID: id})
	if caller, ok := f.fleet.GetTarget(call.Instance); ok {
		f.callers[id.Epoch] = caller
	}
	return call, err
}

// visitCalls looks up ids concurrently, and passes one result at a time to visit. After an instance has failed to answer,
// further ids of the epoch get that error, so that each does not wait for a timeout.
func visitCalls(ctx context.Context, fleet adminapi.Fleet, ids []base.CallID, visit func(base.CallID, adminapi.Record, error)) {
	var workers sync.WaitGroup
	var mutex sync.Mutex
	for chunk := range slices.Chunk(ids, len(ids)/maxConcurrentLookups+1) {
		workers.Go(func() {
			finder, errorsByEpoch := callFinder{fleet: fleet, callers: map[base.Epoch]adminapi.Target{}}, map[base.Epoch]error{}
			for _, id := range chunk {
				call, err := adminapi.Record{}, errorsByEpoch[id.Epoch]
				if err == nil {
					call, err = finder.findCall(ctx, id)
				}
				if !isMissingCall(err) {
					errorsByEpoch[id.Epoch] = err
				}
				mutex.Lock()
				visit(id, call, err)
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
}

// isMissingCall reports whether err says that no instance stores the call.
func isMissingCall(err error) bool {
	code := base.GetCode(err)
	return code == base.CodeUnknownCall || code == base.CodeExpired
}
