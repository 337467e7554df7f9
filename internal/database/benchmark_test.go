package database

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func getCPUNanoseconds(b *testing.B) int64 {
	b.Helper()
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage.Utime.Nano() + usage.Stime.Nano()
}

// BenchmarkCommit times a commit of functions that insert one row each, with its share of checkpoints.
func BenchmarkCommit(b *testing.B) {
	for _, batch := range []struct{ functionCount, rowBytes int }{{1, 256}, {256, 256}, {8, 64 << 10}, {1, 4 << 20}} {
		b.Run(fmt.Sprintf("functions=%d/bytes=%d", batch.functionCount, batch.rowBytes), func(b *testing.B) {
			db := openTestDB(b, Options{})
			var body any = make([]byte, batch.rowBytes)
			startNanoseconds := getCPUNanoseconds(b)
			for b.Loop() {
				for range batch.functionCount {
					if err := runStatement(db, "INSERT INTO items (body) VALUES (?)", body); err != nil {
						b.Fatal(err)
					}
				}
				require.NoError(b, errors.Join(db.Commit(), db.Maintain()))
			}
			b.ReportMetric(float64(getCPUNanoseconds(b)-startNanoseconds)/float64(1000*b.N*batch.functionCount), "cpu-µs/function")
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
