package disk

import (
	"math/rand/v2"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

// sectorBytes is the unit that a power loss does not tear.
const sectorBytes = 512

// extent is the half-open byte range from start to end.
type extent struct{ start, end int }

// file is the content of an inode.
type file struct {
	// cached is what reads return, and durable is what the medium holds.
	cached, durable []byte
	// dirty lists the ranges of cached that the next sync writes.
	dirty []extent
	// failedSyncCount lets each descriptor that was open during a failed sync report that once, as on Linux.
	failedSyncCount int
}

func (f *file) write(data []byte, offset int) {
	if end := offset + len(data); end > len(f.cached) {
		f.cached = resizeBuffer(f.cached, end)
	}
	copy(f.cached[offset:], data)
	f.markDirty(extent{offset, offset + len(data)})
}

func (f *file) truncate(size int) {
	if size < len(f.cached) {
		f.markDirty(extent{size, len(f.cached)})
	}
	f.cached = resizeBuffer(f.cached, size)
}

func (f *file) markDirty(written extent) {
	if lastIndex := len(f.dirty) - 1; lastIndex >= 0 && f.dirty[lastIndex].end == written.start {
		f.dirty[lastIndex].end = written.end
		return
	}
	f.dirty = append(f.dirty, written)
}

// flush makes the size and the dirty ranges durable. What a failed sync dropped stays unwritten.
func (f *file) flush() {
	f.durable = resizeBuffer(f.durable, len(f.cached))
	for _, written := range f.dirty {
		f.persistRange(written)
	}
	f.dirty = f.dirty[:0]
}

// flushPartially makes a random subset of the dirty sectors durable, from none to all, and marks the
// rest clean. A subset covers lost, reordered and torn writes.
func (f *file) flushPartially(random *rand.Rand) {
	percent := world.DrawElement(random, 0, 0, 50, 95, 100, 100)
	if random.IntN(100) < percent {
		f.durable = resizeBuffer(f.durable, len(f.cached))
	}
	for _, written := range f.dirty {
		for start := written.start / sectorBytes * sectorBytes; start < written.end; start += sectorBytes {
			if random.IntN(100) < percent {
				f.persistRange(extent{start, start + sectorBytes})
			}
		}
	}
	f.dirty = f.dirty[:0]
}

func (f *file) persistRange(written extent) {
	if end := min(written.end, len(f.cached), len(f.durable)); written.start < end {
		copy(f.durable[written.start:end], f.cached[written.start:end])
	}
}

// resizeBuffer truncates buffer or extends it with zeros.
func resizeBuffer(buffer []byte, size int) []byte {
	oldSize := len(buffer)
	buffer = slices.Grow(buffer, max(size-oldSize, 0))[:size]
	clear(buffer[min(oldSize, size):])
	return buffer
}
