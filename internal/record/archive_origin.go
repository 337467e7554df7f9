package record

import (
	"fmt"
	"regexp"
	"time"
)

// ArchiveOrigin is the state of an archive that a node has downloaded to continue an instance. The database stores it as the text of its
// Meta.Fence, which every format has.
type ArchiveOrigin struct {
	// At is the requested time, or zero for the end of the archive.
	At time.Time
	// CompleteUntil is the time until which the state has every commit.
	CompleteUntil time.Time
}

const endOfArchive = "its end"

var archiveOriginPattern = regexp.MustCompile(`it was restored from the archive at (` + endOfArchive + `|\S+Z), with the commits until (\S+Z)`)

// FormatFence returns the text that ParseArchiveOrigin reads.
func (o ArchiveOrigin) FormatFence() string {
	at := endOfArchive
	if !o.At.IsZero() {
		at = o.At.UTC().Format(time.RFC3339Nano)
	}
	return fmt.Sprintf("it was restored from the archive at %s, with the commits until %s", at, o.CompleteUntil.UTC().Format(time.RFC3339Nano))
}

// ParseArchiveOrigin finds the first result of FormatFence in fence.
func ParseArchiveOrigin(fence string) (origin ArchiveOrigin, isFound bool) {
	match := archiveOriginPattern.FindStringSubmatch(fence)
	if match == nil {
		return origin, false
	}
	var atErr, untilErr error
	if match[1] != endOfArchive {
		origin.At, atErr = time.Parse(time.RFC3339Nano, match[1])
	}
	origin.CompleteUntil, untilErr = time.Parse(time.RFC3339Nano, match[2])
	return origin, atErr == nil && untilErr == nil
}
