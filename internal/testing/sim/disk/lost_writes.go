package disk

import (
	"maps"
	"slices"
)

// LoseWrites is a failed writeback of the file name, followed by its eviction from the page cache: reads then return the earlier
// content of a random part of its unsynced sectors. Only the next sync reports that.
func (d *Disk) LoseWrites(name string) {
	if content := d.files[name]; content != nil {
		size := len(content.cached)
		content.failedSyncCount++
		content.flushPartially(d.world.Random())
		content.cached = resizeBuffer(append(content.cached[:0], content.durable...), size)
	}
}

// FailWriteback calls LoseWrites for each file with unsynced writes, and reports whether there was one.
func (d *Disk) FailWriteback() (hasFailed bool) {
	for _, name := range slices.Sorted(maps.Keys(d.files)) {
		if len(d.files[name].dirty) > 0 {
			d.LoseWrites(name)
			d.ErrorCount++
			hasFailed = true
		}
	}
	return hasFailed
}

// RevertRange is a synced write that the medium has lost: the file name has data at offset again, and nothing reports that.
func (d *Disk) RevertRange(name string, offset int, data []byte) {
	content := d.files[name]
	copy(content.cached[offset:], data)
	content.persistRange(extent{offset, offset + len(data)})
	d.ErrorCount++
	d.FlipCount++
}
