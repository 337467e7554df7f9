package store

import (
	"bytes"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/record"
)

const testInstance = "booking-1"

// testStore does for a Store what the machine does: it allocates ids and knows what is resident.
type testStore struct {
	*Store

	t        testing.TB
	now      base.WallTime
	position base.Position
	resident map[base.RecordID]bool
}

func openTestStore(t testing.TB, adjustLimits func(*base.Limits)) *testStore {
	db, err := database.Open(database.Options{Path: filepath.Join(t.TempDir(), "test.db")})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	s := &testStore{Store: &Store{db: db, limits: base.NewDefaultLimits()}, t: t, now: 1 << 60, resident: map[base.RecordID]bool{}}
	if adjustLimits != nil {
		adjustLimits(&s.limits)
	}
	s.reopen()
	return s
}

// runOnRowsAndPacks runs test once for each way of storing a record.
func runOnRowsAndPacks(t *testing.T, test func(*testing.T, *testStore)) {
	for name, packRecords := range map[string]int{"rows": 1000, "packs": 1} {
		t.Run(name, func(t *testing.T) {
			test(t, openTestStore(t, func(limits *base.Limits) { limits.PackRecords = packRecords }))
		})
	}
}

func (s *testStore) reopen() (snapshot record.Snapshot) {
	var err error
	s.Store, snapshot, err = Open(s.db, Identity{Instance: testInstance, Incarnation: 1, Epoch: s.position.Epoch + 1}, s.limits, s.now)
	require.NoError(s.t, err)
	s.position = snapshot.Position
	return snapshot
}

func (s *testStore) allocateID() base.RecordID {
	s.position.Commit++
	return s.position.Commit
}

func (s *testStore) newBoundCall(request string) *record.CallRecord {
	return &record.CallRecord{
		ID:    base.CallID{Epoch: s.position.Epoch, Counter: s.allocateID()},
		State: base.StatePending, Phase: record.PhaseBound, Request: record.Payload{Data: []byte(request)},
	}
}

func finishCall(call *record.CallRecord) *record.CallRecord {
	call.State, call.Phase, call.Response.Data = base.StateDone, record.PhaseFinished, []byte("response")
	return call
}

func (s *testStore) saveChanges(changes record.Changes) {
	for _, call := range changes.Calls {
		s.resident[call.ID.Counter] = call.IsResident()
	}
	for _, run := range changes.Runs {
		s.resident[run.ID] = true
	}
	for _, id := range changes.ReleasedRuns {
		s.resident[id] = false
	}
	changes.Commit, changes.Time = s.allocateID(), s.now
	changes.ExternalizePayloads(s.limits.InlinePayloadBytes)
	s.FinishSave(s.Save(&changes).Filter(func(id base.RecordID) bool { return s.resident[id] }), s.now)
}

func (s *testStore) commitCalls(calls ...*record.CallRecord) {
	s.saveChanges(record.Changes{Calls: calls})
	require.NoError(s.t, s.Commit())
}

// advanceTime commits whenever the store asks for maintenance.
func (s *testStore) advanceTime(duration time.Duration) {
	end := s.now.Add(duration)
	for due := s.GetMaintenanceTime(); due != 0 && due <= end; due = s.GetMaintenanceTime() {
		s.now = max(s.now, due)
		s.commitCalls()
	}
	s.now = end
}

func (s *testStore) requireLookupCode(expected base.Code, id base.CallID) {
	s.t.Helper()
	_, err := s.FindCall(id)
	require.Equal(s.t, expected, base.GetCode(err), "error: %v", err)
}

func TestOpenRefusesOtherInstanceAndNewerFormat(t *testing.T) {
	s := openTestStore(t, nil)
	_, _, err := Open(s.db, Identity{Instance: "booking-2"}, s.limits, s.now)
	require.Equal(t, base.CodeWrongDatabase, base.GetCode(err))
	s.exec(`UPDATE callkernel_meta SET version = version + 1`)
	_, _, err = Open(s.db, Identity{Instance: testInstance}, s.limits, s.now)
	require.Equal(t, base.CodeUnsupportedVersion, base.GetCode(err))
}

func TestHistoryContainsOnlyCommittedPositions(t *testing.T) {
	s := openTestStore(t, nil)
	s.commitCalls()
	last := s.position
	s.reopen()
	for position, expected := range map[base.Position]bool{
		last: true, {Epoch: last.Epoch, Commit: last.Commit + 1}: false, {Epoch: 99, Commit: 1}: false,
	} {
		contains, _ := s.ContainsPosition(position)
		require.Equal(t, expected, contains, position)
	}
}

func TestRetentionCountsFromClosingCommit(t *testing.T) {
	runOnRowsAndPacks(t, func(_ *testing.T, s *testStore) {
		call := s.newBoundCall("request")
		s.commitCalls(call)
		s.advanceTime(3 * s.limits.Retention)
		s.commitCalls(finishCall(call))
		s.advanceTime(s.limits.Retention - 1)
		s.requireLookupCode("", call.ID)
		s.advanceTime(s.limits.Retention / 8)
		s.requireLookupCode(base.CodeExpired, call.ID)
		s.requireLookupCode(base.CodeUnknownCall, base.CallID{Epoch: 99, Counter: call.ID.Counter})
	})
}

func TestRetentionBytesBoundsFileSize(t *testing.T) {
	runOnRowsAndPacks(t, func(t *testing.T, s *testStore) {
		s.limits.RetentionBytes = 256 << 10
		for range 100 {
			calls := make([]*record.CallRecord, 30)
			for index := range calls {
				calls[index] = finishCall(s.newBoundCall(string(make([]byte, 700))))
			}
			s.commitCalls(calls...)
		}
		require.Less(t, s.db.GetStats().DatabaseBytes, 2*s.limits.RetentionBytes)
	})
}

func TestKeyOutlivesItsCall(t *testing.T) {
	runOnRowsAndPacks(t, func(t *testing.T, s *testStore) {
		s.limits.IdempotencyKeyRetention = time.Second
		call := finishCall(s.newBoundCall("request"))
		expected := record.KeyRecord{CallID: call.ID, Digest: [32]byte{1}}
		s.SaveKey("early", expected, s.now)
		s.SaveKey("late", expected, s.now.Add(s.limits.Retention/2))
		s.commitCalls(call)
		s.advanceTime(s.limits.Retention - 1)
		for _, key := range []string{"early", "late"} {
			actual, _ := s.LoadKey(key)
			require.Equal(t, expected, actual)
		}
		s.advanceTime(2 * s.limits.Retention)
		s.requireNoKeys()
	})
}

func TestPayloadsRoundTripAtChunkBoundaries(t *testing.T) {
	require.Less(t, base.PayloadBytesCeiling/payloadChunkBytes, idsPerPayload)
	s := openTestStore(t, nil)
	for _, size := range []int{s.limits.InlinePayloadBytes + 1, payloadChunkBytes, 2*payloadChunkBytes + 1} {
		call := s.newBoundCall(string(bytes.Repeat([]byte("request"), size)[:size]))
		call.Response.Data = make([]byte, size)
		s.commitCalls(call)
		for slot, expected := range [][]byte{record.RequestSlot: call.Request.Data, record.ResponseSlot: call.Response.Data} {
			actual, _ := s.LoadPayload(call.ID.Counter, record.PayloadSlot(slot))
			require.True(t, bytes.Equal(expected, actual), "size %d, slot %d", size, slot)
		}
	}
}

func TestDamagedBodyIsReportedAsCorrupt(t *testing.T) {
	runOnRowsAndPacks(t, func(t *testing.T, s *testStore) {
		call := s.newBoundCall("request")
		s.commitCalls(call)
		s.exec(`UPDATE callkernel_records SET body = x'ff' WHERE kind <> 0; UPDATE ` + openPacks + ` SET body = substr(body, 1, 9)`)
		s.requireLookupCode(base.CodeCorrupt, call.ID)
		_, err := s.reader.ReadSnapshot()
		require.Equal(t, base.CodeCorrupt, base.GetCode(err))
	})
}

func TestPackedCallStoresItsRequestOnce(t *testing.T) {
	s := openTestStore(t, func(limits *base.Limits) { limits.PackRecords = 1 })
	request := bytes.Repeat([]byte("request"), 100)
	call := s.newBoundCall(string(request))
	s.commitCalls(call)
	s.commitCalls(finishCall(call))
	s.advanceTime(s.limits.Retention / 2)
	require.Less(t, s.queryInt(`SELECT sum(length(body)) FROM `+closedPacks), int64(len(request)))
	actual, err := s.FindCall(call.ID)
	require.NoError(t, err)
	require.Equal(t, *call, actual)

	s.exec(`DELETE FROM ` + openPacks)
	s.requireLookupCode(base.CodeCorrupt, call.ID)
	actual, err = s.reader.FindCallWithoutRequest(call.ID)
	require.NoError(t, err)
	call.Request = record.Payload{}
	require.Equal(t, *call, actual)
}
