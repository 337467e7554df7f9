package apitest_test

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func startBenchmarkNode(b *testing.B, rowCount int) *kerneltest.Node {
	node := kerneltest.NewCluster(b, "payments-1").Nodes[0]
	node.Start()
	node.Cluster.Context = b.Context() // A slow result must not become a timeout.
	node.Exec(`CREATE TABLE accounts (id INTEGER PRIMARY KEY, owner TEXT NOT NULL, cents INTEGER NOT NULL); CREATE TABLE audit (account INTEGER)`)
	for first := 1; first <= rowCount; first += 10_000 {
		node.Exec(`WITH RECURSIVE ids(id) AS (SELECT ?1 UNION ALL SELECT id + 1 FROM ids WHERE id < ?1 + 9999)
			INSERT INTO accounts SELECT id, hex(randomblob(32)), 0 FROM ids`, first)
	}
	return node
}

// BenchmarkUpdatesWithTrigger runs under a savepoint, as every function does that is not the first of its batch.
func BenchmarkUpdatesWithTrigger(b *testing.B) {
	for _, rowCount := range []int{10_000, 50_000} {
		b.Run(fmt.Sprint(rowCount), func(b *testing.B) {
			node := startBenchmarkNode(b, rowCount)
			node.Exec("CREATE TRIGGER record AFTER UPDATE ON accounts BEGIN INSERT INTO audit VALUES (new.id); END")
			updateAll := func(ctx context.Context, tx *callkernel.Tx) (err error) {
				for id := 1; id <= rowCount && err == nil; id++ {
					_, err = tx.ExecContext(ctx, "UPDATE accounts SET cents = cents + 1 WHERE id = ?", id)
				}
				return err
			}
			for b.Loop() {
				var group sync.WaitGroup
				node.Update(func(context.Context, *callkernel.Tx) error { // Both functions queue meanwhile, and share the next batch.
					for _, fn := range []callkernel.TxFunc{runScript("INSERT INTO audit VALUES (0)"), updateAll} {
						group.Go(func() { node.Update(fn) })
						time.Sleep(5 * time.Millisecond)
					}
					return nil
				})
				group.Wait()
			}
		})
	}
}

// BenchmarkLargeSchemaChange reports the peak memory of the process, so run one case at a time.
func BenchmarkLargeSchemaChange(b *testing.B) {
	for name, script := range map[string]string{
		"index": "DROP INDEX IF EXISTS by_owner; CREATE INDEX by_owner ON accounts (owner)",
		"rebuild": `CREATE TABLE new_accounts (id INTEGER PRIMARY KEY, owner TEXT, cents INTEGER);
			INSERT INTO new_accounts SELECT * FROM accounts; DROP TABLE accounts; ALTER TABLE new_accounts RENAME TO accounts`,
	} {
		b.Run(name, func(b *testing.B) {
			node := startBenchmarkNode(b, 5_000_000)
			for b.Loop() {
				require.NoError(b, node.Kernel.Migrate(b.Context(), runScript(script)))
			}
			var usage syscall.Rusage
			require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
			if runtime.GOOS == "linux" { // The unit differs between systems.
				b.ReportMetric(float64(usage.Maxrss)/1024, "peak-MiB")
			}
		})
	}
}

func BenchmarkEndWaitsOnOneCall(b *testing.B) {
	for _, waitCount := range []int{10_000, 50_000} {
		b.Run(fmt.Sprint(waitCount), func(b *testing.B) {
			node := startBenchmarkNode(b, 0)
			id := kerneltest.Call(node, charge, 1, callkernel.WithDelay(time.Hour))
			for b.Loop() {
				b.StopTimer()
				ctx, cancel := context.WithCancel(b.Context())
				var group sync.WaitGroup
				for range waitCount {
					group.Go(func() { _, _ = charge.Wait(ctx, node.Kernel, id) })
				}
				time.Sleep(time.Second) // The waits begin.
				b.StartTimer()
				cancel()
				group.Wait()
			}
		})
	}
}
