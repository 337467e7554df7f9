package restore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/servicewide"
)

const (
	selectEntries  = `SELECT number, posted_at FROM entries`
	selectReceipts = `SELECT number, 0 FROM receipts`
)

// rowsByNumber maps the number of an order to the second column of each of its rows.
type rowsByNumber = map[int64][]int64

// queryRows is "callkernel sql".
func (r *run) queryRows(ctx context.Context, instances adminapi.Fleet, query string) (rowsByNumber, error) {
	return r.collectRows(ctx, instances, func(ctx context.Context, target adminapi.Target, output io.Writer) (adminapi.SQLResult, error) {
		return target.Controller.RunSQL(ctx, adminapi.SQLRequest{Query: query, Timeout: time.Minute}, output)
	})
}

func (r *run) collectRows(ctx context.Context, instances adminapi.Fleet, query servicewide.QueryFunc) (rowsByNumber, error) {
	rows, failures, err := r.newOperation(instances).RunQuery(ctx, query)
	if rows == nil {
		return nil, errors.Join(err, joinFailures(failures))
	}
	defer rows.Close()
	collected := rowsByNumber{}
	return collected, rows.Scan(ctx, func(_ string, values []any) error {
		number := values[0].(int64)
		collected[number] = append(collected[number], values[1].(int64))
		return nil
	})
}

// listCalls returns the calls of both services that are in one of states.
func (r *run) listCalls(ctx context.Context, states ...callkernel.State) (calls []adminapi.Record, _ error) {
	err := r.fleet.waitUntil(ctx, func() error {
		listing := r.fleet.deployment.Instances.ListRecords(ctx, adminapi.Filter{Kinds: []adminapi.Kind{adminapi.KindCall}, States: states}, math.MaxInt32)
		calls = listing.Records
		return joinFailures(listing.Failures)
	})
	return calls, err
}

// auditRows runs once every order is final.
func (r *run) auditRows(ctx context.Context) error {
	if err := r.fleet.waitUntil(ctx, func() error {
		open, err := r.listCalls(ctx, callkernel.StatePending, callkernel.StateRunning, callkernel.StateInDoubt)
		if len(open) > 0 {
			return fmt.Errorf("%d calls are open, such as %s, which is %s", len(open), open[0].CallID, open[0].State)
		}
		return err
	}); err != nil {
		return err
	}
	entries, entriesErr := r.queryRows(ctx, r.fleet.ledger, selectEntries)
	receipts, err := r.queryRows(ctx, r.fleet.shop, selectReceipts)
	if err := errors.Join(entriesErr, err); err != nil {
		return err
	}
	for number, placed := range r.clients.orders {
		r.report.auditOrder(int64(number), placed, entries[int64(number)], len(receipts[int64(number)]), &r.loss)
	}
	return r.checkFinalArchive(ctx, entries)
}

// auditOrder compares what the client of an order has seen with its rows and with the report of the restore.
func (r *Report) auditOrder(number int64, placed *order, entryTimes []int64, receiptCount int, lost *loss) {
	key, isDone, hasEntry := formatRoutingKey(number), placed.State == callkernel.StateDone, len(entryTimes) > 0
	r.check(len(entryTimes) <= 1 && receiptCount <= 1, "%s has %d entries and %d receipts", key, len(entryTimes), receiptCount)
	r.check(isDone || !hasEntry, "%s is %s, but has an entry", key, placed.State)
	r.check(isDone || lost.inDoubt[key], "%s is %s, although it was never in doubt", key, placed.State)
	r.check(!isDone || !hasEntry || entryTimes[0] == placed.Response, "%s got the time %d, but has the entries %v", key, placed.Response, entryTimes)
	r.check(!hasEntry || receiptCount > 0, "%s has an entry, but no receipt", key)

	hasLostEffect, hasLostCall := isDone && !hasEntry, receiptCount > 0 && !hasEntry
	reportedID, isEffectReported := lost.lostEffects[key]
	r.check(hasLostEffect == isEffectReported && (!isEffectReported || reportedID == placed.ID),
		"the loss of the effect of %s, call %s, is %t, but the report's entry is %q", key, placed.ID, hasLostEffect, reportedID)
	r.check(hasLostCall == lost.lostCalls[key], "the loss of the call for the receipt of %s is %t, but the report says otherwise", key, hasLostCall)
	if hasLostEffect {
		age := lost.lostAt.Sub(time.Unix(0, placed.Response))
		r.check(age >= 0, "the lost entry of %s was posted %s after the loss", key, -age)
		r.CommitsLost, r.RestoreLostSeconds = r.CommitsLost+1, max(r.RestoreLostSeconds, roundSeconds(age))
	}
}

// checkFinalArchive requires that the archive has continued after the restore, and has the rows of the running instances.
func (r *run) checkFinalArchive(ctx context.Context, expected rowsByNumber) error {
	directory := r.getPath("final")
	if err := r.restoreFiles(ctx, time.Now(), directory); err != nil {
		return fmt.Errorf("restore the final state: %w", err)
	}
	archived, err := r.collectRows(ctx, r.fleet.ledger, func(ctx context.Context, target adminapi.Target, output io.Writer) (adminapi.SQLResult, error) {
		request := adminapi.SQLRequest{Query: selectEntries, Timeout: time.Minute}
		return adminapi.RunSQLOnFile(ctx, servicewide.GetCopyPath(directory, target.Name), request, output)
	})
	r.report.check(maps.EqualFunc(archived, expected, slices.Equal), "the end of the archive has the entries of %d orders, and the ledger those of %d",
		len(archived), len(expected))
	return err
}
