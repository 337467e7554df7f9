package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestSnapshotWindowFillsALinkWithoutALongQueue(t *testing.T) {
	const pageBytes, chunkBytes, totalBytes, maxQueueing = 4 << 10, 64 << 10, 8 << 20, 500 * time.Millisecond
	for _, link := range []struct {
		bytesPerSecond int
		latency        time.Duration
	}{{25_000, time.Millisecond}, {175_000, 100 * time.Millisecond}, {1_000_000, 800 * time.Millisecond}} {
		var window snapshotWindow
		var now, busyUntil, longestQueueing time.Duration
		var writtenTimes []time.Duration
		for sentBytes := 0; sentBytes < totalBytes || len(writtenTimes) > 0; {
			if sentBytes < totalBytes && window.isOpen() {
				byteCount := window.getPieceBytes(pageBytes, chunkBytes)
				busyUntil = max(busyUntil, now) + time.Duration(byteCount)*time.Second/time.Duration(link.bytesPerSecond)
				window.recordSent(byteCount, now)
				sentBytes, longestQueueing, writtenTimes = sentBytes+byteCount, max(longestQueueing, busyUntil-now), append(writtenTimes, busyUntil+link.latency)
			} else {
				now, writtenTimes = writtenTimes[0], writtenTimes[1:]
				window.recordWritten(1, now, maxQueueing, streamWindow*chunkBytes)
			}
		}
		assert.Less(t, longestQueueing, 4*maxQueueing, "%+v", link)
		assert.Less(t, now.Seconds(), 1.2*totalBytes/float64(link.bytesPerSecond)+10*link.latency.Seconds(), "%+v", link)
	}
}
