package sqlite

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestSyncHistoryDistinguishesRandomArrivalsFromClosedLoop(t *testing.T) {
	const meanGap, syncCount = 3 * time.Millisecond, 2000
	synctest.Test(t, func(t *testing.T) {
		countSparseSyncs := func(drawFactor func() float64) (sparseCount int) {
			var history syncHistory
			for range syncCount {
				time.Sleep(time.Duration(drawFactor() * float64(meanGap)))
				if history.recordStart() {
					sparseCount++
				}
				history.recordEnd()
			}
			return sparseCount
		}
		assert.Zero(t, countSparseSyncs(func() float64 { return 1 }))
		assert.Greater(t, countSparseSyncs(rand.New(rand.NewPCG(1, 1)).ExpFloat64), syncCount*9/10)
	})
}
