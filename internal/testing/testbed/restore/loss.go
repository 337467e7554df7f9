package restore

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/servicewide"
)

// loss is what the restore has reported, by routing key.
type loss struct {
	lostAt time.Time
	// lostEffects and inDoubt have calls of postEntry, and lostCalls those of sendReceipt.
	lostEffects        map[string]callkernel.CallID
	inDoubt, lostCalls map[string]bool
	// inDoubtIDs has the calls of both methods.
	inDoubtIDs map[callkernel.CallID]bool
}

// destroyAndRestore deletes every disk of the ledger, starts its nodes empty, and restores it.
func (r *run) destroyAndRestore(ctx context.Context) error {
	r.lagMonitor.countFrom(time.Time{})
	r.printProgress("loss of every disk of the ledger")
	lostAt, err := r.fleet.destroyService(ledgerService)
	r.loss = loss{lostAt, map[string]callkernel.CallID{}, map[string]bool{}, map[string]bool{}, map[callkernel.CallID]bool{}}
	for _, m := range r.fleet.members[ledgerService] {
		err = errors.Join(err, r.fleet.startMember(m))
	}
	if err = errors.Join(err, r.fleet.connectOperator(ctx)); err == nil {
		err = r.restoreInPlace(ctx)
	}
	if err != nil {
		return err
	}
	r.lagMonitor.countFrom(time.Now())
	r.report.RestoreSeconds = roundSeconds(time.Since(lostAt))
	r.printProgress("the ledger is restored, with %d calls in the report", r.report.RestoreCallsReported)
	if err := r.fleet.waitUntilReplicated(ctx); err != nil {
		return err
	}
	return r.resolveCalls(ctx)
}

// restoreInPlace is "callkernel restore --in-place".
func (r *run) restoreInPlace(ctx context.Context) error {
	service, _ := r.fleet.deployment.GetService(ledgerService)
	restore := &servicewide.ServiceRestore{
		Service: service, Instances: r.fleet.ledger, Recovery: callkernel.RecoverOptions{Timeout: requestTimeout}, Wait: time.Minute,
	}
	result, err := restore.Run(ctx)
	if err != nil {
		return err
	}
	r.report.check(len(result.UnreachablePeers)+len(result.Unaccounted) == 0, "the report of the restore is incomplete: %+v, %+v",
		result.UnreachablePeers, result.Unaccounted)
	r.report.RestoreCallsReported = int64(len(result.Calls))
	for _, call := range result.Calls {
		switch isPost := call.Method == postEntry.String(); {
		case call.Finding == servicewide.LostEffect && isPost:
			r.loss.lostEffects[call.RoutingKey] = call.CallID
		case call.Finding == servicewide.LostCall && !isPost:
			r.loss.lostCalls[call.RoutingKey] = true
		case call.Finding == servicewide.InDoubt:
			r.loss.inDoubtIDs[call.CallID], r.loss.inDoubt[call.RoutingKey] = true, isPost || r.loss.inDoubt[call.RoutingKey]
		default:
			r.report.check(call.Finding == servicewide.AbandonedRun, "the report of the restore has an unexpected entry: %+v", call)
		}
	}
	return nil
}

// resolveCalls decides each call in doubt by the rows of its callee, as docs/recovery.md asks of an operator.
func (r *run) resolveCalls(ctx context.Context) error {
	inDoubt, listErr := r.listCalls(ctx, callkernel.StateInDoubt)
	entries, entriesErr := r.queryRows(ctx, r.fleet.ledger, selectEntries)
	receipts, err := r.queryRows(ctx, r.fleet.shop, selectReceipts)
	if err := errors.Join(listErr, entriesErr, err); err != nil {
		return err
	}
	r.report.CallsInDoubt = int64(len(inDoubt))
	for _, call := range inDoubt {
		r.report.check(r.loss.inDoubtIDs[call.CallID], "call %s of %s is in doubt, but not in the report", call.CallID, call.Method)
		number, err := strconv.ParseInt(strings.TrimPrefix(call.RoutingKey, routingKeyPrefix), 10, 64)
		if err != nil {
			return fmt.Errorf("the routing key of call %s: %w", call.CallID, err)
		}
		request := adminapi.ResolveRequest{CallID: call.CallID, State: callkernel.StateDone, Reason: "the testbed has compared the rows"}
		switch isPost := call.Method == postEntry.String(); {
		case isPost && len(entries[number]) > 0:
			request.Response = strconv.AppendInt(nil, entries[number][0], 10)
		case isPost:
			request.State = callkernel.StateCancelled
		case len(receipts[number]) > 0:
			request.Response = []byte("{}")
		default:
			request.State = callkernel.StatePending
		}
		caller, _ := r.fleet.deployment.Instances.GetTarget(call.Instance)
		if _, err := caller.Controller.ResolveCall(ctx, request); err != nil {
			return fmt.Errorf("resolve call %s as %s: %w", call.CallID, request.State, err)
		}
	}
	return nil
}
