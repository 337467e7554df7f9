package store

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// modelRecord is what the store must hold for one id.
type modelRecord struct {
	Record

	savedAt base.WallTime
}

// model applies random transactions to a store and to a map.
type model struct {
	*testStore

	random  *rand.Rand
	records map[base.RecordID]modelRecord
}

func (m *model) runTransaction() {
	recordsBefore, residentBefore := maps.Clone(m.records), maps.Clone(m.resident)
	var changes record.Changes
	for _, id := range slices.Sorted(maps.Keys(m.records)) {
		if m.random.IntN(3) == 0 && (m.resident[id] || m.random.IntN(10) == 0) {
			m.changeRecord(&changes, m.records[id].Record)
		}
	}
	for range m.random.IntN(6) {
		changes.Calls = append(changes.Calls, m.newBoundCall(strings.Repeat(fmt.Sprint(m.random.IntN(1000)), m.random.IntN(1+m.random.IntN(800)))))
		state := []base.State{base.StateRunning, base.StateDone, base.StateDone}[m.random.IntN(3)]
		changes.Runs = append(changes.Runs, &record.RunRecord{ID: m.allocateID(), State: state})
	}
	m.saveChanges(changes)
	if m.random.IntN(10) == 0 {
		require.NoError(m.t, m.Rollback())
		m.records, m.resident = recordsBefore, residentBefore
		return
	}
	require.NoError(m.t, m.Commit())
	for _, call := range changes.Calls {
		m.records[call.ID.Counter] = modelRecord{Record{ID: call.ID.Counter, Call: call}, m.now}
	}
	for _, run := range changes.Runs {
		m.records[run.ID] = modelRecord{Record{ID: run.ID, Run: run}, m.now}
	}
}

// changeRecord adds the record's next version to changes.
func (m *model) changeRecord(changes *record.Changes, stored Record) {
	switch {
	case stored.Call != nil:
		call := new(*stored.Call)
		call.Revision++
		if m.random.IntN(4) != 0 {
			finishCall(call)
		}
		changes.Calls = append(changes.Calls, call)
	case !stored.Run.IsClosed():
		changes.Runs = append(changes.Runs, &record.RunRecord{ID: stored.ID, State: base.StateDone, Counter: 1})
	case m.resident[stored.ID]:
		changes.ReleasedRuns = append(changes.ReleasedRuns, stored.ID)
	}
}

func describeRecord(record Record) string {
	if record.Call != nil {
		request := record.Call.Request
		if request.ExternalSize > 0 {
			request.Data = nil // Scans do not load it.
		}
		return fmt.Sprint("call ", record.Call.ID, record.Call.State, record.Call.Revision, request.ExternalSize, string(request.Data))
	}
	return fmt.Sprint("run ", record.Run.ID, record.Run.State, record.Run.Counter)
}

// checkLookups also removes from the model the records that GC was allowed to delete, and has.
func (m *model) checkLookups() {
	for id, expected := range m.records {
		run, isStored, err := m.reader.ReadRun(id)
		require.NoError(m.t, err)
		actual := Record{Run: &run}
		if expected.Call != nil {
			call, err := m.FindCall(expected.Call.ID)
			actual, isStored = Record{Call: &call}, base.GetCode(err) != base.CodeExpired
			require.True(m.t, call.Request.Load(m, id, record.RequestSlot))
		}
		if isStored {
			require.Equal(m.t, describeRecord(expected.Record), describeRecord(actual))
			continue
		}
		require.False(m.t, m.resident[id], "GC deleted the resident record %d", id)
		require.GreaterOrEqual(m.t, m.now, expected.savedAt.Add(m.limits.Retention), "GC deleted record %d early", id)
		delete(m.records, id)
	}
}

func (m *model) describeRecords(isIncluded func(base.RecordID) bool) (descriptions []string) {
	for _, id := range slices.Sorted(maps.Keys(m.records)) {
		if isIncluded(id) {
			descriptions = append(descriptions, describeRecord(m.records[id].Record))
		}
	}
	return descriptions
}

func (m *model) checkScan(scope Scope, isIncluded func(base.RecordID) bool) {
	scan, limit := Scan{Scope: scope, Before: math.MaxInt64, Descending: m.random.IntN(2) == 0}, 7
	var actual []string
	for recordCount := limit; recordCount == limit; {
		recordCount = 0
		require.NoError(m.t, m.reader.scanFirst(scan, limit, func(record Record) bool {
			recordCount++
			if scan.Descending {
				scan.Before = record.ID
			} else {
				scan.After = record.ID
			}
			if (record.Call != nil || record.Run != nil) && isIncluded(record.ID) {
				actual = append(actual, describeRecord(record))
			}
			return true
		}))
	}
	if scan.Descending {
		slices.Reverse(actual)
	}
	require.Equal(m.t, m.describeRecords(isIncluded), actual)
}

func (m *model) isResident(id base.RecordID) bool { return m.resident[id] }

func (m *model) checkRestart() {
	snapshot := m.reopen()
	var actual []string
	for _, call := range snapshot.Calls {
		actual = append(actual, describeRecord(Record{Call: &call}))
	}
	for _, run := range snapshot.Runs {
		actual = append(actual, describeRecord(Record{Run: &run}))
	}
	require.ElementsMatch(m.t, m.describeRecords(m.isResident), actual)
}

// checkGarbageCollected finishes everything, and expects empty tables and no further maintenance.
func (m *model) checkGarbageCollected() {
	var finishing, releasing record.Changes
	for id, stored := range m.records {
		if stored.Call != nil {
			finishing.Calls = append(finishing.Calls, finishCall(stored.Call))
		} else if m.resident[id] {
			stored.Run.State = base.StateDone
			finishing.Runs, releasing.ReleasedRuns = append(finishing.Runs, stored.Run), append(releasing.ReleasedRuns, id)
		}
	}
	for _, changes := range []record.Changes{finishing, releasing} {
		m.saveChanges(changes)
		require.NoError(m.t, m.Commit())
	}
	m.advanceTime(20 * m.limits.Retention)
	for _, source := range []string{
		"callkernel_records WHERE kind <> 0", openPacks, closedPacks, "callkernel_payloads", "callkernel_resident", "callkernel_expiry",
	} {
		require.Zero(m.t, m.queryInt(`SELECT count(*) FROM `+source), source)
	}
	require.Zero(m.t, m.GetMaintenanceTime())
}

func TestStoreMatchesModel(t *testing.T) { runModel(t, func(*model) {}) }

// Rolled-back functions leave gaps between ids, which here make packs exceed packSpanIDs.
func TestStoreMatchesModelWithGapsBetweenIDs(t *testing.T) {
	runModel(t, func(m *model) { m.position.Commit += base.RecordID(m.random.IntN(2 * packSpanIDs >> m.random.IntN(6))) })
}

func TestStoreMatchesModelWithPacksOfEarlierFormats(t *testing.T) {
	runModel(t, func(m *model) {
		if m.random.IntN(10) == 0 {
			m.alignPacks(openPacks)
			m.alignPacks(closedPacks)
			require.NoError(m.t, m.Commit())
			m.checkRestart()
		}
	})
}

// alignPacks gives the packs of table the bounds and keys of format versions 1 and 2.
func (m *model) alignPacks(table string) {
	var packs [][]storedRecord
	m.query(`SELECT closed_at, body FROM `+table, func(row database.Row) {
		var blockEnd base.RecordID
		m.check(decodePack(row.Bytes(1), func(record storedRecord) error {
			if record.id >= blockEnd {
				packs, blockEnd = append(packs, nil), record.id-record.id%keyAlignment+keyAlignment
			}
			record.closedAt = base.RecordID(row.Int(0))
			packs[len(packs)-1] = append(packs[len(packs)-1], record)
			return nil
		}))
	})
	m.exec(`DELETE FROM ` + table)
	for _, pack := range packs {
		m.exec(`INSERT INTO `+table+` VALUES (?, ?, ?)`, int64(pack[0].id), int64(pack[0].closedAt), encodeBody(nil, &pack, codePack))
	}
}

func runModel(t *testing.T, beforeTransaction func(*model)) {
	seedCount := uint64(12)
	if testing.Short() {
		seedCount = 2
	}
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			m := &model{random: rand.New(rand.NewPCG(seed, 0)), records: map[base.RecordID]modelRecord{}}
			m.testStore = openTestStore(t, func(limits *base.Limits) {
				limits.PackRecords, limits.SegmentRecords = 1+m.random.IntN(16), 2<<m.random.IntN(7)
			})
			for range 100 {
				beforeTransaction(m)
				m.runTransaction()
				if m.random.IntN(5) == 0 {
					m.advanceTime(time.Duration(m.random.Int64N(int64(m.limits.Retention))))
				}
				m.checkLookups()
				m.checkScan(ScopeAll, func(base.RecordID) bool { return true })
				m.checkScan(ScopeOpen, m.isResident)
				if m.random.IntN(10) == 0 {
					m.checkRestart()
				}
			}
			m.checkGarbageCollected()
		})
	}
}
