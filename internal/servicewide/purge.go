package servicewide

import (
	"context"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
)

// PurgeSummary is the union of the reports of all instances and levels. Each list is free of duplicates.
type PurgeSummary struct {
	Calls           []base.CallID `json:"calls"`
	Runs            []base.CallID `json:"runs"`
	RedrivableCalls []base.CallID `json:"redrivable_calls"`
	// OpenCalls includes the calls that stayed busy.
	OpenCalls []base.CallID `json:"open_calls"`
	// UnknownServices are callees that the directory lacks.
	UnknownServices []string           `json:"unknown_services"`
	Failures        []adminapi.Failure `json:"failures"`
}

// purge is the state of Operation.Purge.
type purge struct {
	PurgeSummary
	isListed map[*[]base.CallID]map[base.CallID]bool
	isSent   map[base.CallReference]bool
	// nextCalls has the next level, by the service that needs it.
	nextCalls map[string][]base.CallReference
}

// Purge sends request to o.Instances, and then follows the purged calls through known, one level at a time. Each call is purged before its run,
// so no re-drive starts in between. An instance that fails is left out from then on.
func (o Operation) Purge(ctx context.Context, request adminapi.PurgeRequest, known adminapi.Fleet) PurgeSummary {
	p := &purge{isListed: map[*[]base.CallID]map[base.CallID]bool{}, isSent: map[base.CallReference]bool{}}
	p.Calls, p.Runs, p.RedrivableCalls, p.OpenCalls = []base.CallID{}, []base.CallID{}, []base.CallID{}, []base.CallID{}
	p.UnknownServices, p.Failures = []string{}, []adminapi.Failure{}
	for len(o.Instances) > 0 {
		calls := p.nextCalls
		p.nextCalls = map[string][]base.CallReference{}
		replies := runOnInstances(ctx, o, false, func(ctx context.Context, target adminapi.Target) (base.PurgeReport, error) {
			own := request
			own.Calls = calls[target.Service]
			return o.purgeInstance(ctx, target, own)
		})
		for index := range replies {
			p.addReport(o.Instances[index].Service, &replies[index].Result, known)
		}
		p.Failures = append(p.Failures, adminapi.ListFailures(replies)...)
		request.Labels, request.CallIDs = nil, nil
		o.Instances = slices.DeleteFunc(slices.Clone(known), func(target adminapi.Target) bool {
			return p.nextCalls[target.Service] == nil ||
				slices.ContainsFunc(p.Failures, func(failure adminapi.Failure) bool { return failure.Instance == target.Name })
		})
	}
	return p.PurgeSummary
}

func (p *purge) addReport(service string, report *base.PurgeReport, known adminapi.Fleet) {
	p.addIDs(&p.Runs, report.Runs...)
	p.addIDs(&p.RedrivableCalls, report.RedrivableCalls...)
	p.addIDs(&p.OpenCalls, slices.Concat(report.OpenCalls, report.BusyCalls)...)
	for _, call := range report.Calls {
		if p.isSent[call] {
			continue
		}
		p.isSent[call] = true
		p.addIDs(&p.Calls, call.CallID)
		p.nextCalls[service] = append(p.nextCalls[service], call)
		switch {
		case call.Service == service || call.Service == "":
		case slices.ContainsFunc(known, func(target adminapi.Target) bool { return target.Service == call.Service }):
			p.nextCalls[call.Service] = append(p.nextCalls[call.Service], call)
		case call.CalleeIncarnation != 0 && !slices.Contains(p.UnknownServices, call.Service):
			p.UnknownServices = append(p.UnknownServices, call.Service)
		}
	}
}

func (p *purge) addIDs(list *[]base.CallID, ids ...base.CallID) {
	if p.isListed[list] == nil {
		p.isListed[list] = map[base.CallID]bool{}
	}
	for _, id := range ids {
		if !p.isListed[list][id] {
			p.isListed[list][id], *list = true, append(*list, id)
		}
	}
}

// purgeInstance splits request into parts that fit the admin API. Only the first level has Labels or CallIDs.
func (o Operation) purgeInstance(ctx context.Context, target adminapi.Target, request adminapi.PurgeRequest) (report base.PurgeReport, _ error) {
	for part := request; ; {
		idCount, callCount := min(len(request.CallIDs), adminapi.MaxPurgeCalls), min(len(request.Calls), adminapi.MaxPurgeCalls)
		part.CallIDs, request.CallIDs = request.CallIDs[:idCount], request.CallIDs[idCount:]
		part.Calls, request.Calls = request.Calls[:callCount], request.Calls[callCount:]
		for part.Cursor = nil; part.Cursor == nil || *part.Cursor != 0; {
			result, err := o.purgePage(ctx, target, part)
			if err != nil {
				return report, err
			}
			report.Append(&result.PurgeReport)
			part.Cursor = &result.Cursor
		}
		if len(request.CallIDs)+len(request.Calls) == 0 {
			return report, nil
		}
	}
}

// purgePage repeats the request while records are busy, for up to o.RetryTimeout.
func (o Operation) purgePage(ctx context.Context, target adminapi.Target, request adminapi.PurgeRequest) (adminapi.PurgeResult, error) {
	var redrivableCalls []base.CallID // Only the first answer has them.
	for deadline := time.Now().Add(o.RetryTimeout); ; {
		result, err := target.Controller.Purge(ctx, request)
		redrivableCalls = append(redrivableCalls, result.RedrivableCalls...)
		if result.RedrivableCalls = redrivableCalls; err != nil || len(result.BusyCalls) == 0 || time.Now().After(deadline) {
			return result, err
		}
		select {
		case <-ctx.Done():
			return result, ctx.Err()
		case <-time.After(retryDelay):
		}
	}
}
