package main

import (
	"context"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
)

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
