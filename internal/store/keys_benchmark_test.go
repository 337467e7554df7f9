package store

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/record"
)

// BenchmarkKeys looks up, saves and expires random keys, with a constant number of them stored.
func BenchmarkKeys(b *testing.B) {
	for _, storedCount := range []int{100_000, 5_000_000} {
		b.Run(fmt.Sprint("stored=", storedCount), func(b *testing.B) {
			s := openTestStore(b, nil)
			addKeys := func(keyCount, keysPerCommit int) (walBytes int64) {
				for index := 1; index <= keyCount; index++ {
					key := fmt.Sprintf("payments/charge/%016x%016x", rand.Uint64(), rand.Uint64())
					s.now = s.now.Add(s.limits.IdempotencyKeyRetention / time.Duration(storedCount))
					s.LoadKey(key)
					s.SaveKey(key, record.KeyRecord{}, s.now)
					if index%keysPerCommit == 0 || index == keyCount {
						s.commitCalls()
						walBytes += s.db.GetCommitBytes()
						require.NoError(b, s.db.Maintain())
					}
				}
				return walBytes
			}
			addKeys(storedCount, 100_000)
			for _, keysPerCommit := range []int{1, 128} {
				b.Run(fmt.Sprint("per_commit=", keysPerCommit), func(b *testing.B) {
					b.ReportMetric(float64(addKeys(b.N, keysPerCommit))/float64(b.N), "wal-B/op")
					b.ReportMetric(float64(s.db.GetStats().DatabaseBytes)/float64(storedCount), "stored-B/key")
				})
			}
			b.Run("open", func(b *testing.B) {
				for b.Loop() {
					s.reopen()
				}
			})
		})
	}
}
