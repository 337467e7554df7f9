package database

import (
	"crypto/rand"
	"errors"
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database/pagefile"
	"github.com/gulmarfreight/callkernel/internal/database/sqlite"
)

func getCPUNanoseconds(b *testing.B) int64 {
	b.Helper()
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage.Utime.Nano() + usage.Stime.Nano()
}

type benchmarkBatch struct{ functionCount, rowBytes int }

var benchmarkBatches = []benchmarkBatch{{1, 256}, {256, 256}, {8, 64 << 10}, {1, 4 << 20}}

func (batch benchmarkBatch) String() string {
	return fmt.Sprintf("functions=%d/bytes=%d", batch.functionCount, batch.rowBytes)
}

// newCommitter returns a function that commits batch, with its share of checkpoints. Each function inserts one row.
func (batch benchmarkBatch) newCommitter(b *testing.B, db *DB) func() {
	content := make([]byte, batch.rowBytes)
	_, _ = rand.Read(content)
	var body any = content
	return func() {
		for range batch.functionCount {
			if err := runStatement(db, "INSERT INTO items (body) VALUES (?)", body); err != nil {
				b.Fatal(err)
			}
		}
		if err := errors.Join(db.Commit(), db.Maintain()); err != nil {
			b.Fatal(err)
		}
	}
}

func (batch benchmarkBatch) measureCommits(b *testing.B, db *DB) {
	commit, startNanoseconds := batch.newCommitter(b, db), getCPUNanoseconds(b)
	for b.Loop() {
		commit()
	}
	b.ReportMetric(float64(getCPUNanoseconds(b)-startNanoseconds)/float64(1000*b.N*batch.functionCount), "cpu-µs/function")
}

func BenchmarkCommit(b *testing.B) {
	for _, batch := range benchmarkBatches {
		b.Run(batch.String(), func(b *testing.B) { batch.measureCommits(b, openTestDB(b, Options{})) })
	}
}

// BenchmarkCommitWithHook leaves out the log, and so every sync.
func BenchmarkCommitWithHook(b *testing.B) {
	for _, batch := range benchmarkBatches {
		b.Run(batch.String(), func(b *testing.B) {
			var index, changesBytes uint64
			hook := func(changes []byte, _ Span) (uint64, error) {
				index, changesBytes = index+1, changesBytes+uint64(len(changes))
				return index, nil
			}
			batch.measureCommits(b, openTestDB(b, Options{Replica: openTestReplica(b, &ReplicaOptions{}), CommitHook: hook}))
			b.ReportMetric(float64(changesBytes)/float64(b.N*batch.functionCount), "entry-bytes/function")
		})
	}
}

// BenchmarkApply times a follower's work for each entry, in batches of at least 256 KiB.
func BenchmarkApply(b *testing.B) {
	for _, batch := range benchmarkBatches {
		b.Run(batch.String(), func(b *testing.B) {
			leader, follower := (&testLeader{}).open(b), openTestReplica(b, &ReplicaOptions{})
			commit := batch.newCommitter(b, leader.DB)
			for remaining := b.N; remaining > 0; {
				b.StopTimer()
				first := follower.GetPosition().Index
				for batchBytes := 0; batchBytes < 256<<10 && remaining > 0; remaining-- {
					commit()
					batchBytes += len(leader.log[len(leader.log)-1].Changes)
				}
				b.StartTimer()
				require.NoError(b, follower.Apply(leader.log[first:]))
				clear(leader.log[first:])
			}
			b.StopTimer()
		})
	}
}

const (
	largeDatabaseBytes = 256 << 20
	fillLargeDatabase  = `WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT 1 << 20)
		INSERT INTO items SELECT id, zeroblob(240) FROM ids`
)

// BenchmarkFirstOpen times the rebuild that adds checksums to an existing database.
func BenchmarkFirstOpen(b *testing.B) {
	b.SetBytes(largeDatabaseBytes)
	for b.Loop() {
		b.StopTimer()
		path := newTestPath(b)
		runOtherProgram(b, path, testSchema+"\n"+fillLargeDatabase+"; PRAGMA journal_mode = WAL")
		b.StartTimer()
		require.NoError(b, openTestDB(b, Options{Path: path}).Close())
	}
}

// BenchmarkTableScan is the worst case for checksums: SQLite does the least with each page that it reads.
func BenchmarkTableScan(b *testing.B) {
	path := newTestPath(b)
	commitStatement(b, openTestDB(b, Options{Path: path}), fillLargeDatabase)
	files, err := newFileSet(path, base.Environment{})
	require.NoError(b, err)
	for _, isVerified := range []bool{false, true} {
		b.Run(fmt.Sprint("verified=", isVerified), func(b *testing.B) {
			conn, err := files.connect(sqlite.ReadOnly, &pagefile.ReadLayer{IsDisabled: !isVerified}, 0)
			require.NoError(b, err)
			b.SetBytes(largeDatabaseBytes)
			for b.Loop() {
				require.NoError(b, conn.exec("SELECT count(*) FROM items"))
			}
			require.NoError(b, conn.close())
		})
	}
}

func BenchmarkQueryRow(b *testing.B) {
	db := openTestDB(b, Options{})
	commitStatement(b, db, insertItem, int64(1))
	readItem := func(tx *Tx) error {
		return tx.QueryRowContext(b.Context(), "SELECT id FROM items WHERE id = ?", 1).Scan(new(int64))
	}
	for name, run := range map[string]func() error{
		"RunFunction": func() error { return db.RunFunction(readItem) },
		"View":        func() error { return db.View(b.Context(), readItem) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if err := run(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
