package disk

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
