package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

func formatKey(number int) string { return fmt.Sprint("key-", number) }

// newKeyRecord returns a record whose call is no longer stored.
func newKeyRecord(number int) record.KeyRecord {
	return record.KeyRecord{CallID: base.CallID{Epoch: base.Epoch(number + 1)}, Digest: [32]byte{record.KeyDigestBytes - 1: byte(number)}}
}

func (s *testStore) saveKey(number int) { s.SaveKey(formatKey(number), newKeyRecord(number), s.now) }

func (s *testStore) requireKey(number int, isExpected bool) {
	record, found := s.LoadKey(formatKey(number))
	if found != isExpected || found && record != newKeyRecord(number) {
		s.t.Fatalf("LoadKey(%q) = %v, %t; expected found = %t", formatKey(number), record, found, isExpected)
	}
}

func (s *testStore) requireNoKeys() {
	for _, table := range []string{"callkernel_keys", "callkernel_key_log", "callkernel_key_index", "callkernel_summaries"} {
		require.Zero(s.t, s.queryInt(`SELECT count(*) FROM `+table), table)
	}
}

// keyModel holds the creation time of each committed key, by its number.
type keyModel []base.WallTime

func (m keyModel) checkKey(s *testStore, number int) {
	if age := time.Duration(s.now - m[number]); age < s.limits.IdempotencyKeyRetention {
		s.requireKey(number, true)
	} else if age > s.limits.IdempotencyKeyRetention+time.Hour {
		s.requireKey(number, false)
	}
}

// runKeyTransaction adds keyCount keys, and returns the model after the commit or rollback.
func (s *testStore) runKeyTransaction(model keyModel, keyCount int, shouldRollBack bool) keyModel {
	extended := model
	for range keyCount {
		s.saveKey(len(extended))
		extended = append(extended, s.now)
	}
	s.requireKey(len(model), true)
	s.saveChanges(record.Changes{})
	if !shouldRollBack {
		require.NoError(s.t, s.Commit())
		require.NoError(s.t, s.db.Maintain())
		return extended
	}
	require.NoError(s.t, s.Rollback())
	for number := len(model); number < len(extended); number++ {
		s.requireKey(number, false)
	}
	return model
}

func TestKeysMatchModelThroughRollbacksRestartsAndExpiry(t *testing.T) {
	// One retention holds more than a round, so that keys depend on the index alone.
	retainedCount := keyPartitionCount * keysPerFlush * 5 / 4
	if testing.Short() {
		retainedCount /= 32
	}
	s, random := openTestStore(t, nil), rand.New(rand.NewPCG(1, 2))
	var model keyModel
	for len(model) < 2*retainedCount {
		keyCount, previousCount := 1+random.IntN(retainedCount/50), len(model)
		model = s.runKeyTransaction(model, keyCount, random.IntN(5) == 0)
		s.advanceTime(s.limits.IdempotencyKeyRetention / time.Duration(retainedCount) * time.Duration(len(model)-previousCount))
		if random.IntN(20) == 0 {
			s.reopen()
		}
		if oldest, _ := slices.BinarySearch(model, s.now.Add(1-s.limits.IdempotencyKeyRetention)); oldest < len(model) {
			s.requireKey(oldest, true)
		}
		for range min(len(model), retainedCount/200) {
			model.checkKey(s, random.IntN(len(model)))
		}
	}
	s.reopen()
	for number := range model {
		model.checkKey(s, number)
	}
	obsoleteCount := s.queryInt(`SELECT count(*) FROM callkernel_key_index WHERE id NOT IN (SELECT id FROM callkernel_key_log)`)
	require.Less(t, int(obsoleteCount), retainedCount/3)
	s.advanceTime(2 * s.limits.IdempotencyKeyRetention)
	s.requireNoKeys()
}

func TestKeysWithEqualHashesStayDistinct(t *testing.T) {
	const first, second = 431463, 1490666
	firstHash, _ := hashKey(formatKey(first))
	secondHash, _ := hashKey(formatKey(second))
	require.Equal(t, firstHash, secondHash)
	s := openTestStore(t, nil)
	s.saveKey(first)
	s.requireKey(second, false)
	for number := 0; s.queryInt(`SELECT count(*) FROM callkernel_key_index WHERE hash = ?`, firstHash) == 0; number++ {
		require.Less(t, number, first)
		s.saveKey(number)
	}
	s.requireKey(second, false)
	s.saveKey(second)
	s.requireKey(first, true)
	s.requireKey(second, true)
}

func TestExpiredKeyCanBeSavedAgain(t *testing.T) {
	s := openTestStore(t, nil)
	for round := range 4 {
		for number := range s.runKeyTransaction(nil, 16*keysPerFlush, false) {
			s.requireKey(number, true)
		}
		s.advanceTime(2 * s.limits.IdempotencyKeyRetention)
		s.requireKey(0, false)
		s.requireNoKeys()
		if round > 0 {
			s.reopen() // The ids of an empty log start again.
		}
	}
}

func TestKeyFromFutureDoesNotKeepLaterKeys(t *testing.T) {
	const year = 365 * 24 * time.Hour
	s := openTestStore(t, nil)
	s.SaveKey(formatKey(0), newKeyRecord(0), s.now.Add(year))
	s.saveKey(1)
	s.commitCalls()
	s.reopen()
	s.advanceTime(s.limits.IdempotencyKeyRetention + time.Hour)
	s.requireKey(0, true)
	s.requireKey(1, false)
	s.advanceTime(year)
	s.requireNoKeys()
}

func TestHasKeysThroughFindsKeyInLogAndInTable(t *testing.T) {
	const year, keyID = 365 * 24 * time.Hour, 10
	s := openTestStore(t, nil)
	require.False(t, s.HasKeysThrough(keyID))
	s.SaveKey("key", record.KeyRecord{CallID: base.CallID{Epoch: 1, Counter: keyID}}, s.now.Add(year))
	s.commitCalls()
	for _, table := range []string{"callkernel_key_log", "callkernel_keys"} {
		require.EqualValues(t, 1, s.queryInt(`SELECT count(*) FROM `+table), table)
		require.True(t, s.HasKeysThrough(keyID), table)
		require.False(t, s.HasKeysThrough(keyID-1), table)
		s.reopen()
		s.advanceTime(s.limits.IdempotencyKeyRetention + time.Hour) // A key from the future leaves the log.
	}
}
