package base

import "time"

// ArchiveLimits holds the timeouts and bounds of package archive.
type ArchiveLimits struct {
	// Interval is the longest time for which a commit waits for its segment to be written.
	Interval time.Duration
	// Retention is the least age of the earliest state that can be restored.
	Retention time.Duration
	// SegmentBytes bounds a segment, except for its last commit.
	SegmentBytes int
	// PartBytes is the size of the objects into which the pages of a base are split. It is a multiple of every page size.
	PartBytes int
	// A base follows once the later segments exceed both the database and MinReplayBytes, but not within MinBaseInterval.
	MinReplayBytes  int64
	MinBaseInterval time.Duration
	// BaseBytesPerSecond bounds the pages that the node reads for bases, together.
	BaseBytesPerSecond int
}

func newDefaultArchiveLimits() ArchiveLimits {
	return ArchiveLimits{
		Interval:           time.Second,
		Retention:          7 * 24 * time.Hour,
		SegmentBytes:       2 << 20,
		PartBytes:          4 << 20,
		MinReplayBytes:     64 << 20,
		MinBaseInterval:    10 * time.Minute,
		BaseBytesPerSecond: 64 << 20,
	}
}

// ArchiveStats describes the archive of an instance, as the node that runs it sees it.
type ArchiveStats struct {
	// Lag is the age of the oldest commit that cannot be restored from the archive, or 0.
	Lag time.Duration `json:"lag_ns"`
	// IsBehind says that Lag exceeds the interval of the uploads by over a minute.
	IsBehind bool `json:"is_behind,omitzero"`
	// MaxLag is the longest time that this node has measured from a commit until its segment was stored.
	MaxLag time.Duration `json:"max_lag_ns"`
	// HasBase is false until a base copy is complete, at first and after a gap.
	HasBase bool `json:"has_base"`
	// Gaps counts the times that this node could not continue the archive, so that the states before the next base copy are lost.
	Gaps uint64 `json:"gaps"`
	// LatestGapAt is when it found the latest of them.
	LatestGapAt time.Time `json:"latest_gap_at,omitzero"`
	// Problem is the failure that has not ended, or is empty.
	Problem string `json:"problem,omitempty"`
}

// NodeArchiveStats counts a node's work on the archive since its start.
type NodeArchiveStats struct {
	// BytesWritten is the size of the segments and bases.
	BytesWritten uint64 `json:"bytes_written"`
	// Errors counts the failed requests to the store.
	Errors uint64 `json:"errors"`
	// Gaps is the sum of ArchiveStats.Gaps over all instances that the node has run.
	Gaps uint64 `json:"gaps"`
}
