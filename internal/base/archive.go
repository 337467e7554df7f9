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

// RestoreOptions selects the state to which a lost instance is restored.
type RestoreOptions struct {
	// At is the time of the state. The zero time selects the end of the archive.
	At time.Time `json:"at,omitzero"`
	// AllowEarlier accepts the latest earlier state if the archive lacks that one.
	AllowEarlier bool `json:"allow_earlier,omitzero"`
}

// RestoreState says how far the restore of an instance has come.
type RestoreState string

// The states. An instance needs no restore while a node has a replica or a restored file of it.
const (
	RestoreNotNeeded   RestoreState = "not_needed"
	RestoreDownloading RestoreState = "downloading"
	RestoreDownloaded  RestoreState = "downloaded"
)

// RestoreStatus describes the download of an instance from the archive.
type RestoreStatus struct {
	State RestoreState `json:"state"`
	// Bytes approaches TotalBytes, which is 0 at first.
	Bytes      int64 `json:"bytes"`
	TotalBytes int64 `json:"total_bytes"`
	// RestoredUntil is the time until which a complete download has every commit, and Warning says why that is earlier than requested.
	RestoredUntil time.Time `json:"restored_until,omitzero"`
	Warning       string    `json:"warning,omitzero"`
}
