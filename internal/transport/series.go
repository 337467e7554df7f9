package transport

import "time"

const (
	// maxSeriesGap is longer than the write of a full frame, and shorter than a commit that has one.
	maxSeriesGap = time.Millisecond
	// maxInlineSeriesBytes exceeds a busy writer's usual commit, and a batch for a follower outside the majority. On saturated cores, the
	// writer goroutine would wait longer for a core than their writes take (journal/hand-offs-in-dense.md).
	maxInlineSeriesBytes = 384 << 10
)

// frameSeries tracks consecutive frames of chunkBytes or more that are at most maxSeriesGap apart.
type frameSeries struct {
	byteCount   int
	lastFrameAt time.Time
}

// addFrame returns the size of the series that the frame ends, or 0 for a small frame, for which it does not call getTime.
func (s *frameSeries) addFrame(frameBytes int, getTime func() time.Time) (seriesBytes int) {
	if frameBytes < chunkBytes {
		s.byteCount = 0
		return 0
	}
	now := getTime()
	if now.Sub(s.lastFrameAt) > maxSeriesGap {
		s.byteCount = 0
	}
	s.byteCount, s.lastFrameAt = s.byteCount+frameBytes, now
	return s.byteCount
}
