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
	// nextSubmittedIDs has the calls of the next level whose submitter has finished, by their instance.
	nextSubmittedIDs map[string][]base.CallID
	// awaitsSubmitter has the calls of each PurgeReport.SubmittedCalls, and hasFinished their submitters.
	awaitsSubmitter, hasFinished map[base.CallID]bool
}

// Purge sends request to o.Instances, and then follows the purged calls through known, one level at a time. Each call is purged before its run,
// so no re-drive starts in between. An instance that fails is left out from then on.
func (o Operation) Purge(ctx context.Context, request adminapi.PurgeRequest, known adminapi.Fleet) PurgeSummary {
	p := &purge{isListed: map[*[]base.CallID]map[base.CallID]bool{}, isSent: map[base.CallReference]bool{}}
	p.awaitsSubmitter, p.hasFinished = map[base.CallID]bool{}, map[base.CallID]bool{}
	p.Calls, p.Runs, p.RedrivableCalls, p.OpenCalls = []base.CallID{}, []base.CallID{}, []base.CallID{}, []base.CallID{}
	p.UnknownServices, p.Failures = []string{}, []adminapi.Failure{}
	for len(o.Instances) > 0 {
		calls, submittedIDs := p.nextCalls, p.nextSubmittedIDs
		p.nextCalls, p.nextSubmittedIDs = map[string][]base.CallReference{}, map[string][]base.CallID{}
		replies := runOnInstances(ctx, o, false, func(ctx context.Context, target adminapi.Target) (base.PurgeReport, error) {
			own := request
			own.Calls, own.SubmittedCallIDs = calls[target.Service], submittedIDs[target.Name]
			return o.purgeInstance(ctx, target, own)
		})
		for index := range replies {
			p.addReport(o.Instances[index].Service, &replies[index].Result, known)
		}
		for index := range replies { // The reports have named the purged submitters.
			p.addSubmittedCalls(ctx, o.Instances[index].Name, replies[index].Result.SubmittedCalls, known)
		}
		p.Failures = append(p.Failures, adminapi.ListFailures(replies)...)
		request.Labels, request.CallIDs = nil, nil
		o.Instances = slices.DeleteFunc(slices.Clone(known), func(target adminapi.Target) bool {
			return p.nextCalls[target.Service] == nil && p.nextSubmittedIDs[target.Name] == nil ||
				slices.ContainsFunc(p.Failures, func(failure adminapi.Failure) bool { return failure.Instance == target.Name })
		})
	}
	p.OpenCalls = slices.DeleteFunc(p.OpenCalls, func(id base.CallID) bool { return p.awaitsSubmitter[id] && p.isListed[&p.Calls][id] })
	return p.PurgeSummary
}

// addSubmittedCalls adds those of calls, which instance has reported, to the next level whose submitter has finished.
func (p *purge) addSubmittedCalls(ctx context.Context, instance string, calls []base.SubmittedCall, known adminapi.Fleet) {
	for _, call := range calls {
		hasFinished, isKnown := p.hasFinished[call.Submitter]
		if !isKnown {
			hasFinished = p.isListed[&p.Calls][call.Submitter] || hasCallFinished(ctx, call.Submitter, known)
			p.hasFinished[call.Submitter] = hasFinished
		}
		if p.awaitsSubmitter[call.CallID] = true; hasFinished {
			p.nextSubmittedIDs[instance] = append(p.nextSubmittedIDs[instance], call.CallID)
		}
	}
}

// hasCallFinished reports whether the call id and its re-drives are known to have finished. Only a finished call expires.
func hasCallFinished(ctx context.Context, id base.CallID, known adminapi.Fleet) bool {
	for {
		call, err := known.FindRecord(ctx, adminapi.Lookup{CallID: id})
		if id = call.RedrivenAs; err != nil || id.IsZero() {
			return base.GetCode(err) == base.CodeExpired || err == nil && call.State.IsFinal()
		}
	}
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
		submittedCount := min(len(request.SubmittedCallIDs), adminapi.MaxPurgeCalls-callCount)
		part.SubmittedCallIDs, request.SubmittedCallIDs = request.SubmittedCallIDs[:submittedCount], request.SubmittedCallIDs[submittedCount:]
		for part.Cursor = nil; part.Cursor == nil || *part.Cursor != 0; {
			result, err := o.purgePage(ctx, target, part)
			if err != nil {
				return report, err
			}
			report.Append(&result.PurgeReport)
			part.Cursor = &result.Cursor
		}
		if len(request.CallIDs)+len(request.SubmittedCallIDs)+len(request.Calls) == 0 {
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
