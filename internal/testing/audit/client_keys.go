package main

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/gulmarfreight/callkernel"
)

// The planned calls have too few idempotency keys to fill the kernel's index, so one more client submits keys in batches.
// Each of their calls is delayed and cancelled in its own transaction. It never leaves the instance, and needs no events.
const (
	// replayedKeyCount is the number of latest keys that Open reads (package store). Older ones are only in the index.
	replayedKeyCount = 65_536
	maxBatchKeyCount = 512
	// keyBatchIntervalFactor multiplies CallInterval once the running release has committed more than replayedKeyCount keys.
	keyBatchIntervalFactor = 20

	// keyBatchSchema numbers the keys of a database from 1. last_key is the number of a batch's last key.
	keyBatchSchema = `CREATE TABLE IF NOT EXISTS audit_key_batches (last_key INTEGER PRIMARY KEY, is_old_release INTEGER NOT NULL, batch TEXT NOT NULL)`
	selectKeyCount = `SELECT coalesce(max(last_key), 0) FROM audit_key_batches`
)

var (
	keyedMethod = callkernel.NewMethod[string, string](serviceName, "keyed", optionalKey)
	errRollback = errors.New("planned rollback")
)

// keyBatch commits with its keys, so a restored database has both or neither.
type keyBatch struct {
	// Origin has the batch's token, and the time, process and KeyRetention of its transaction. After a failover, the node that
	// probes the batch can have another KeyRetention, which does not apply to stored keys.
	Origin  event
	CallIDs []callkernel.CallID
}

// keyProbe is the outcome of resubmitting every key of a batch.
type keyProbe struct {
	KeyCount int
	// A kept key returned its first call, and a conflict for another request. An expired key made a new call after
	// the first had expired.
	KeptCount, ExpiredCount int
	// NewerKeyCount is the number of keys that the database has committed after the batch.
	NewerKeyCount    int
	Age              time.Duration
	IsAfterRestart   bool
	IsFromOldRelease bool
}

func (a *application) runKeyClient(ctx context.Context, client string, isStopped *atomic.Bool) {
	random := newRandom(a.Seed, client)
	for index := 0; a.kernel.Err() == nil && !isStopped.Load(); index++ {
		token, batchSize := fmt.Sprintf("%s.%d", client, index), 1+random.IntN(maxBatchKeyCount)
		if random.IntN(10) == 0 {
			a.rollBackKeys(ctx, token, batchSize)
		}
		keyCount, otherReleaseCount := a.submitKeys(ctx, token, batchSize)
		if keyCount == 0 || keyCount-otherReleaseCount > replayedKeyCount {
			time.Sleep(keyBatchIntervalFactor * a.CallInterval)
		}
		a.probeKeys(ctx, keyCount-rand.IntN(keyCount+1)>>rand.IntN(8))
	}
}

func callWithKey(ctx context.Context, tx *callkernel.Tx, token string, index int, sent string) (callkernel.CallID, error) {
	return keyedMethod.Call(ctx, tx, sent, callkernel.WithIdempotencyKey(fmt.Sprint(token, "#", index)), callkernel.WithDelay(time.Hour))
}

// updateKeys runs update in a transaction, records an unexpected error, and returns the error.
func (a *application) updateKeys(ctx context.Context, update callkernel.TxFunc) error {
	err := a.kernel.Update(ctx, update)
	if err != nil && !errors.Is(err, errRollback) && !isCommitFailure(err) {
		a.record(event{Kind: keysRefused}.withError(err))
	}
	return err
}

// rollBackKeys uses the keys of a batch with another request, which must not cause a conflict in submitKeys.
func (a *application) rollBackKeys(ctx context.Context, token string, batchSize int) {
	_ = a.updateKeys(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		for index := range batchSize {
			if _, err := callWithKey(ctx, tx, token, index, otherRequest); err != nil {
				return err
			}
		}
		return errRollback
	})
}

// submitKeys returns the number of keys in the database, and of those from another release. Both are 0 if the batch did not commit.
func (a *application) submitKeys(ctx context.Context, token string, batchSize int) (keyCount, otherReleaseCount int) {
	err := a.updateKeys(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
		batch := keyBatch{Origin: a.stampEvent(event{Token: token, Retention: a.KeyRetention}), CallIDs: make([]callkernel.CallID, batchSize)}
		for index := range batch.CallIDs {
			if batch.CallIDs[index], err = callWithKey(ctx, tx, token, index, token); err != nil {
				return err
			}
			if _, err := tx.Cancel(ctx, batch.CallIDs[index]); err != nil {
				return err
			}
		}
		encoded, err := json.Marshal(batch)
		row := tx.QueryRowContext(ctx, `INSERT INTO audit_key_batches VALUES ((`+selectKeyCount+`) + ?1, ?2, ?3)
			RETURNING last_key, (`+selectKeyCount+` WHERE is_old_release != ?2)`, batchSize, a.IsOldRelease, string(encoded))
		return errors.Join(err, row.Scan(&keyCount, &otherReleaseCount))
	})
	if errors.Is(err, callkernel.ErrDiskFull) {
		a.rollBackKeys(ctx, token, batchSize) // The keys of the failed commit must be free again.
	}
	if err != nil {
		return 0, 0
	}
	return keyCount, otherReleaseCount
}

// probeKeys resubmits the batch that has the key keyNumber, and rolls that back. It returns the number
// of the batch's last key, or 0 if it probed no batch.
func (a *application) probeKeys(ctx context.Context, keyNumber int) (lastKey int) {
	var batch keyBatch
	var probe keyProbe
	err := a.updateKeys(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		var encoded []byte
		probe = keyProbe{}
		err := tx.QueryRowContext(ctx, `SELECT last_key, (`+selectKeyCount+`) - last_key, batch FROM audit_key_batches
			WHERE last_key >= ? ORDER BY last_key LIMIT 1`, keyNumber).Scan(&lastKey, &probe.NewerKeyCount, &encoded)
		if errors.Is(err, sql.ErrNoRows) {
			return nil
		}
		if err := errors.Join(err, json.Unmarshal(encoded, &batch), probe.resubmitKeys(ctx, tx, &batch)); err != nil {
			return err
		}
		return errRollback
	})
	if !errors.Is(err, errRollback) {
		return 0
	}
	origin := batch.Origin
	probe.Age, probe.IsAfterRestart, probe.IsFromOldRelease = readMachineClock().Sub(origin.Time), origin.Process < a.Process, origin.IsOldRelease
	a.record(event{Kind: keysProbed, Token: origin.Token, Probe: &probe, Retention: origin.Retention})
	return lastKey
}

func (p *keyProbe) resubmitKeys(ctx context.Context, tx *callkernel.Tx, batch *keyBatch) error {
	token := batch.Origin.Token
	for index, firstID := range batch.CallIDs {
		id, err := callWithKey(ctx, tx, token, index, token)
		if err != nil {
			return err
		}
		if p.KeyCount++; id != firstID {
			if _, err := tx.GetStatus(ctx, firstID); errors.Is(err, callkernel.ErrExpired) {
				p.ExpiredCount++
			}
		} else if _, err := callWithKey(ctx, tx, token, index, otherRequest); errors.Is(err, callkernel.ErrIdempotencyConflict) {
			p.KeptCount++
		}
	}
	return nil
}

func (a *application) sweepKeys(ctx context.Context) {
	for lastKey := a.probeKeys(ctx, 1); lastKey > 0; {
		lastKey = a.probeKeys(ctx, lastKey+1)
	}
}
