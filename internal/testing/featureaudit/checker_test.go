package main

import (
	"encoding/json"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// newValidRecord has a deposit in each of ten seconds, and a restore after the fifth.
func newValidRecord() *record {
	const instance = "ledger.0"
	r, start := &record{Instances: []string{instance}}, time.Unix(1_800_000_000, 0)
	for index := range int64(10) {
		at, key := start.Add(time.Duration(index)*time.Second), getChildKey("key", int(index))
		r.Effects = append(r.Effects, effect{Sequence: index, Instance: instance, Kind: depositMethod.String(), Key: key, CreatedAt: at.UnixNano()})
		r.Calls = append(r.Calls, &call{
			Method: depositMethod.String(), Request: request{Key: key},
			Outcome: outcome{State: stateDone, Receipt: receipt{Instance: instance, Sequence: index}, SeenAt: at.Add(time.Millisecond)},
		})
	}
	r.Snapshots = []snapshot{{sourceRestore, start.Add(4500 * time.Millisecond), summarizeEffects(r.Effects[:5])}}
	return r
}

func TestVerdictsNeedEvidenceAndNoViolation(t *testing.T) {
	checkRecord := func(r *record, required ...promiseName) error {
		encoded, err := json.Marshal(r)
		require.NoError(t, err)
		return reportVerdicts(io.Discard, encoded, required)
	}
	r := newValidRecord()
	assert.NoError(t, checkRecord(r, promiseEffects, promiseRestoreTime))
	assert.ErrorContains(t, checkRecord(r, promiseCallbacks), "NOT EXERCISED")
	shiftSnapshots(time.Second)(r)
	assert.EqualError(t, checkRecord(r), string(promiseRestoreTime)+": VIOLATED in 1")
}
