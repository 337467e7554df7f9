package callkernelpg

import (
	"context"
	"database/sql"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/gulmarfreight/callkernel"
)

// maxListedRetries bounds the results in memory whose delivery has failed before.
const maxListedRetries = maxBatchRows / 10

// delivery writes the kernel's results to PostgreSQL. A repetition finds the call's row finished or deleted, and leaves it unchanged.
//
// runRound lists results and records their outcomes, and never waits for a delivery. Those run on tasks of their own.
type delivery struct {
	*Attachment
	// listed has, by position, the results that are queued, running or finished. Only runRound uses it.
	listed map[int64]*pendingResult

	// mutex guards the remaining fields.
	mutex sync.Mutex
	// shared has the queued results that can share a statement, and fresh and retried those that need a transaction.
	shared, fresh, retried []*pendingResult
	// finished has the results whose delivery the kernel has yet to record.
	finished        []*pendingResult
	isSharedRunning bool
	// transactionCount includes retryCount, which includes lockWaitCount.
	transactionCount, retryCount, lockWaitCount int
	warnings                                    warningLimit
}

func (d *delivery) runRound(ctx context.Context) error {
	if err := d.store.waitUntilReachable(ctx); err != nil {
		return err
	}
	if d.listed == nil {
		d.listed = map[int64]*pendingResult{}
	}
	d.mutex.Lock()
	finished, s := d.finished, d.store.scheduler
	d.finished = nil
	d.mutex.Unlock()
	for _, result := range finished { // If the kernel does not record the outcome, the result is listed again.
		delete(d.listed, result.position)
	}
	var due []*pendingResult
	var nextRetryAt sql.NullInt64
	if err := d.kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
		now := s.getTime()
		for _, result := range finished {
			if err := result.recordDelivery(ctx, tx, now); err != nil {
				return err
			}
		}
		if due, err = d.listDueResults(ctx, tx, now); err != nil {
			return err
		}
		return tx.QueryRowContext(ctx, `SELECT min(retry_at) FROM callkernelpg_results WHERE retry_at > ?`, now.UnixMilli()).Scan(&nextRetryAt)
	}); err != nil {
		return err
	}
	d.queueResults(ctx, due)
	timeout := maxHookDelay
	if nextRetryAt.Valid {
		timeout = min(timeout, time.UnixMilli(nextRetryAt.Int64).Sub(s.getTime()))
	}
	s.waitForSignal(ctx, d.resultAdded, timeout)
	return nil
}

// listDueResults returns as many results as fit beside the listed ones. It also returns a result whose retry is too far ahead, as after
// a step of the clock.
func (d *delivery) listDueResults(ctx context.Context, tx *callkernel.Tx, now time.Time) ([]*pendingResult, error) {
	fresh, retried := resultBudget{maxBatchRows, maxBatchBytes}, resultBudget{maxListedRetries, maxBatchBytes}
	for _, result := range d.listed {
		if result.failureCount == 0 {
			fresh.subtractResult(result)
		} else {
			retried.subtractResult(result)
		}
	}
	positions, err := json.Marshal(slices.AppendSeq([]int64{}, maps.Keys(d.listed)))
	if err != nil {
		return nil, err
	}
	const selectUnlisted = selectResults + `position NOT IN (SELECT value FROM json_each(?1)) AND `
	retries, err := readResults(ctx, tx, retried, selectUnlisted+`retry_at BETWEEN 1 AND ?2 UNION ALL `+selectUnlisted+`retry_at > ?3`,
		string(positions), now.UnixMilli(), now.Add(2*maxHookDelay).UnixMilli())
	if err != nil {
		return nil, err
	}
	results, err := readResults(ctx, tx, fresh, selectUnlisted+`retry_at = 0`, string(positions))
	return append(retries, results...), err
}

const selectResults = `SELECT position, failure_count, content FROM callkernelpg_results WHERE `

// resultBudget bounds a list of results. Its last one can exceed byteCount.
type resultBudget struct{ rowCount, byteCount int }

// subtractResult charges no result with more than a part of maxBatchBytes, so that a few large ones with a slow hook block no others.
func (b *resultBudget) subtractResult(result *pendingResult) {
	b.rowCount, b.byteCount = b.rowCount-1, b.byteCount-min(len(result.content), maxBatchBytes/16)
}

func (b *resultBudget) isExhausted() bool { return b.rowCount <= 0 || b.byteCount <= 0 }

func readResults(ctx context.Context, tx *callkernel.Tx, budget resultBudget, query string, args ...any) (results []*pendingResult, _ error) {
	if budget.isExhausted() {
		return nil, nil
	}
	rows, err := tx.QueryContext(ctx, query, args...)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	for !budget.isExhausted() && rows.Next() {
		result := new(pendingResult)
		if err := rows.Scan(&result.position, &result.failureCount, &result.content); err != nil {
			return nil, err
		}
		if err := json.Unmarshal(result.content, result); err != nil {
			return nil, err
		}
		results, budget = append(results, result), resultBudget{budget.rowCount - 1, budget.byteCount - len(result.content)}
	}
	return results, rows.Err()
}

// recordDelivery compares the content, since another leader may have run meanwhile, and given the position to another result.
func (r *pendingResult) recordDelivery(ctx context.Context, tx *callkernel.Tx, now time.Time) error {
	if r.err != nil {
		retryAt := now.Add(min(minRetryDelay<<min(r.failureCount, 16), maxHookDelay))
		_, err := tx.ExecContext(ctx, `UPDATE callkernelpg_results SET failure_count = failure_count + 1, retry_at = ?
			WHERE position = ? AND content = ?`, retryAt.UnixMilli(), r.position, r.content)
		return err
	}
	if _, err := tx.ExecContext(ctx, `DELETE FROM callkernelpg_results WHERE position = ? AND content = ?`, r.position, r.content); err != nil {
		return err
	}
	if r.Ticket != nil {
		return r.Ticket.releaseSlot(ctx, tx)
	}
	return forgetCall(ctx, tx, r.ID)
}

func forgetCall(ctx context.Context, tx *callkernel.Tx, id ID) error {
	_, err := tx.ExecContext(ctx, `DELETE FROM callkernelpg_calls WHERE id = ?`, string(id))
	return err
}

func (d *delivery) queueResults(ctx context.Context, results []*pendingResult) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, result := range results {
		d.listed[result.position] = result
		switch hook, isRelayed := d.hooks[result.Method]; {
		case !isRelayed:
			d.finishResults(ctx, fmt.Errorf("the kernel's setup does not pass %s to callkernelpg.Relay", result.Method), result)
		case result.failureCount > 0:
			d.retried = append(d.retried, result)
		case hook == nil && result.Ticket == nil:
			d.shared = append(d.shared, result)
		default:
			d.fresh = append(d.fresh, result)
		}
	}
	d.startDeliveries(ctx)
}

// startDeliveries needs mutex. Of MaxTransactions, it leaves a quarter to handlers, and another quarter to first deliveries. The retries
// in one quarter may wait for locks.
func (d *delivery) startDeliveries(ctx context.Context) {
	if ctx.Err() != nil {
		return
	}
	if len(d.shared) > 0 && !d.isSharedRunning {
		d.startSharedDelivery(ctx)
	}
	for limit := d.store.options.MaxTransactions; d.transactionCount < max(1, limit*3/4); {
		switch {
		case len(d.retried) > 0 && d.retryCount < max(1, limit/2):
			d.retried[0].mayWaitForLocks = d.lockWaitCount < max(1, limit/4)
			d.startTransaction(ctx, &d.retried)
		case len(d.fresh) > 0:
			d.startTransaction(ctx, &d.fresh)
		default:
			return
		}
	}
}

func (d *delivery) startSharedDelivery(ctx context.Context) {
	count := 0
	for byteCount := 0; count < len(d.shared) && byteCount < maxBatchBytes; count++ {
		byteCount += len(d.shared[count].content)
	}
	results := slices.Clone(d.shared[:count])
	d.shared, d.isSharedRunning = slices.Delete(d.shared, 0, count), true
	d.store.scheduler.Go(func() {
		err := d.deliverInOneStatement(ctx, results)
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.isSharedRunning = false
		d.finishResults(ctx, err, results...)
		d.startDeliveries(ctx)
	})
}

// startTransaction delivers the first result of queue.
func (d *delivery) startTransaction(ctx context.Context, queue *[]*pendingResult) {
	result := (*queue)[0]
	(*queue)[0], *queue = nil, (*queue)[1:]
	d.countTransaction(result, 1)
	d.store.scheduler.Go(func() {
		err := d.deliverInTransaction(ctx, result, d.hooks[result.Method])
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.countTransaction(result, -1)
		d.finishResults(ctx, err, result)
		d.startDeliveries(ctx)
	})
}

func (d *delivery) countTransaction(result *pendingResult, difference int) {
	d.transactionCount += difference
	if result.failureCount > 0 {
		d.retryCount += difference
	}
	if result.mayWaitForLocks {
		d.lockWaitCount += difference
	}
}

// finishResults needs mutex.
func (d *delivery) finishResults(ctx context.Context, err error, results ...*pendingResult) {
	for _, result := range results {
		result.err = err
	}
	d.finished = append(d.finished, results...)
	if err != nil && ctx.Err() == nil {
		if d.store.mayBeUnreachable.Store(true); d.warnings.admitWarning(d.store.scheduler) {
			d.logger.Warn("a result was not written to PostgreSQL, and is retried", "method", results[0].Method, "id", results[0].ID, "error", err)
		}
	}
	d.resultAdded.Notify()
}
