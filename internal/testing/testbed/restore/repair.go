package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/servicewide"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
)

// repairScript is not idempotent, so a second application would show as duplicate rows.
const repairScript = `INSERT INTO entries SELECT * FROM restored.entries WHERE number < %d`

func (r *run) newOperation(instances adminapi.Fleet) servicewide.Operation {
	return servicewide.Operation{Instances: instances, RetryTimeout: requestTimeout, Progress: &servicewide.Progress{}}
}

// restoreFiles is "callkernel restore --at at --to directory".
func (r *run) restoreFiles(ctx context.Context, at time.Time, directory string) error {
	reader, err := r.openArchive(ctx)
	if err != nil {
		return err
	}
	restore := servicewide.FileRestore{Reader: reader, At: at, Progress: &servicewide.Progress{}}
	if restore.Instances, err = reader.ListInstances(); err == nil {
		_, err = restore.Plan(ctx)
	}
	if err == nil {
		_, err = restore.WriteDirectory(ctx, directory)
	}
	return err
}

// deleteAndRepair deletes the entries of the orders that were confirmed until just now, and returns them from the state of that moment.
func (r *run) deleteAndRepair(ctx context.Context) error {
	limit := r.clients.countFinalPrefix()
	beforeDelete := time.Now()
	var answer struct{ Calls []callAnswer }
	if err := r.clients.submitUntilFinal(ctx, deleteEntries.String()+"/all", limit, &answer); err != nil {
		return err
	}
	for _, call := range answer.Calls {
		r.report.RowsDeleted += call.Response
	}
	r.printProgress("a mistaken DELETE has removed %d rows", r.report.RowsDeleted)
	r.report.check(r.report.RowsDeleted == limit && limit > 0, "the DELETE removed %d rows of %d confirmed orders", r.report.RowsDeleted, limit)

	startTime, directory := time.Now(), r.getPath("before-delete")
	if err := r.restoreFiles(ctx, beforeDelete, directory); err != nil {
		return err
	}
	if err := r.repairThroughFailover(ctx, directory, fmt.Sprintf(repairScript, limit)); err != nil {
		return err
	}
	r.report.RepairSeconds = roundSeconds(time.Since(startTime))
	r.printProgress("the repair has returned %d rows", r.report.RowsRepaired)
	r.report.check(r.report.RowsRepaired == r.report.RowsDeleted, "the repair inserted %d of %d rows", r.report.RowsRepaired, r.report.RowsDeleted)
	return r.checkRepairedRows(ctx)
}

// repairThroughFailover kills a node once the first instance has applied the script, and then repeats the repair.
func (r *run) repairThroughFailover(ctx context.Context, directory, script string) error {
	copies, failures := r.newOperation(r.fleet.ledger).ReadCopies(ctx, directory)
	repair := servicewide.Repair{Script: script, ScriptTimeout: requestTimeout, Copies: copies}
	if err := joinFailures(failures); err != nil {
		return err
	}
	dryRunCount, err := countInsertedRows(r.newOperation(r.fleet.ledger).DryRunRepair(ctx, repair))
	if err != nil {
		return err
	}
	interrupted := r.newOperation(r.fleet.ledger)
	var group errgroup.Group
	group.Go(func() error {
		_, err := countInsertedRows(interrupted.ApplyRepair(ctx, repair))
		return err
	})
	for deadline := time.Now().Add(requestTimeout); interrupted.Progress.InstanceCount.Load() == 0 && time.Now().Before(deadline); {
		process.Sleep(ctx, time.Millisecond)
	}
	if err := errors.Join(r.killNode(ctx, ledgerService), group.Wait()); err != nil {
		return err
	}
	replies := r.newOperation(r.fleet.ledger).ApplyRepair(ctx, repair)
	if r.report.RowsRepaired, err = countInsertedRows(replies); err != nil {
		return err
	}
	for _, reply := range replies {
		r.report.check(reply.Result.Outcome == adminapi.RepairAlreadyApplied, "the repeated repair of %s is %s", reply.Instance, reply.Result.Outcome)
	}
	r.report.check(dryRunCount == r.report.RowsRepaired, "the dry run counted %d rows, and the repair %d", dryRunCount, r.report.RowsRepaired)
	return nil
}

func countInsertedRows(replies []adminapi.Reply[adminapi.RepairResult]) (rowCount int64, _ error) {
	for _, reply := range replies {
		for _, changes := range reply.Result.Tables {
			rowCount += changes.Inserted
		}
	}
	return rowCount, joinFailures(adminapi.ListFailures(replies))
}

func joinFailures(failures []adminapi.Failure) (err error) {
	for _, failure := range failures {
		err = errors.Join(err, fmt.Errorf("%s: %w", failure.Instance, failure.Error))
	}
	return err
}

// checkRepairedRows requires one entry for each confirmed order, including those since the DELETE, and no call in doubt.
func (r *run) checkRepairedRows(ctx context.Context) error {
	confirmedCount := r.clients.countFinalPrefix()
	entries, err := r.queryRows(ctx, r.fleet.ledger, selectEntries)
	if err != nil {
		return err
	}
	for number, placed := range r.clients.orders[:confirmedCount] {
		times := entries[int64(number)]
		r.report.check(placed.State == callkernel.StateDone && slices.Equal(times, []int64{placed.Response}),
			"after the repair, order %d is %s with the time %d, and has the entries %v", number, placed.State, placed.Response, times)
	}
	inDoubt, err := r.listCalls(ctx, callkernel.StateInDoubt)
	r.report.RepairCallsInDoubt = int64(len(inDoubt))
	r.report.check(len(inDoubt) == 0, "%d calls are in doubt after the repair", len(inDoubt))
	return err
}
