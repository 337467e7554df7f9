package engine

import (
	"cmp"
	"context"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/store"
)

const (
	// A page of a purge ends after maxPurgeBatchCount snapshots, or once it has selected maxPurgeTargetCount records.
	maxPurgeBatchCount, maxPurgeTargetCount = 64, 512
	// purgeCommitRecordCount bounds the work of one commit, in which each record can rewrite two packs.
	purgeCommitRecordCount = 32
)

// Purge selects records in snapshots, and changes them in small commits.
func (e *Engine) Purge(ctx context.Context, request *base.PurgeRequest) (report base.PurgeReport, err error) {
	if err := request.Validate(); err != nil {
		return report, err
	}
	if err := e.Apply(ctx, (*protocol.Machine).BeginPurge); err != nil {
		return report, err
	}
	for cursor := cmp.Or(request.Cursor, new(base.RecordID)); ; {
		if *cursor, err = e.purgePage(ctx, request, *cursor, &report); err != nil || *cursor == 0 || request.Cursor != nil {
			return report, err
		}
	}
}

// purgePage handles the next records above the id after. It returns the next after, or 0 at the end.
func (e *Engine) purgePage(ctx context.Context, request *base.PurgeRequest, after base.RecordID, report *base.PurgeReport) (base.RecordID, error) {
	selection, cursor, err := e.selectPurgeTargets(ctx, request, after)
	if err != nil {
		return after, err
	}
	report.OpenCalls = append(report.OpenCalls, selection.OpenCalls...)
	report.SubmittedCalls = append(report.SubmittedCalls, selection.SubmittedCalls...)
	for targets := range slices.Chunk(selection.Targets, purgeCommitRecordCount) {
		isBusy, err := e.purgeRecords(ctx, targets, request.DryRun)
		if err != nil {
			return after, err
		}
		for index := range targets {
			addPurgeTarget(report, &targets[index], isBusy[index])
		}
	}
	return cursor, nil
}

func (e *Engine) selectPurgeTargets(
	ctx context.Context, request *base.PurgeRequest, after base.RecordID,
) (selection *store.PurgeSelection, cursor base.RecordID, err error) {
	for batchCount, isLast := 1, false; !isLast && err == nil; batchCount++ {
		err = e.View(ctx, func(_ context.Context, tx *Tx) (err error) {
			reader := store.NewReader(tx.sql)
			if selection == nil {
				if selection, err = reader.BeginPurgeSelection(request, after == 0); err != nil {
					return err
				}
			}
			cursor, err = selection.SelectBatch(reader, cmp.Or(cursor, after))
			isLast = cursor == 0 || batchCount == maxPurgeBatchCount || len(selection.Targets)+len(selection.OpenCalls) >= maxPurgeTargetCount
			if err == nil && isLast {
				err = selection.FindSignalKeys(reader)
			}
			return err
		})
	}
	return selection, cursor, err
}

func (e *Engine) purgeRecords(ctx context.Context, targets []store.PurgeTarget, isDryRun bool) (isBusy [purgeCommitRecordCount]bool, _ error) {
	if isDryRun || !slices.ContainsFunc(targets, func(target store.PurgeTarget) bool { return target.NeedsChange }) {
		return isBusy, nil
	}
	var results [purgeCommitRecordCount]bool // The writer can still set it after ctx has ended.
	if err := e.Apply(ctx, func(machine *protocol.Machine) error {
		err := machine.BeginPurge()
		for index := 0; index < len(targets) && err == nil; index++ {
			target := &targets[index]
			results[index] = target.NeedsChange && (machine.IsInMemory(target.ID) || !e.store.PurgeRecord(target))
		}
		return err
	}); err != nil {
		return isBusy, err
	}
	return results, nil
}

func addPurgeTarget(report *base.PurgeReport, target *store.PurgeTarget, isBusy bool) {
	id := target.Reference.CallID
	switch {
	case isBusy:
		report.BusyCalls = append(report.BusyCalls, id)
	case target.IsRun:
		if report.Runs = append(report.Runs, id); target.IsFurtherRun {
			report.Calls = append(report.Calls, target.Reference)
		}
	default:
		if report.Calls = append(report.Calls, target.Reference); target.IsRedrivable {
			report.RedrivableCalls = append(report.RedrivableCalls, id)
		}
	}
}
