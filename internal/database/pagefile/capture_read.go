package pagefile

import (
	"io"
	"maps"
	"slices"
)

// GetSize returns the size of the database after the latest commit. It is safe for concurrent use.
func (c *Capture) GetSize() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return int64(c.pageCount) * int64(c.replica.pageBytes)
}

// ReadPages is ReplicaFile.ReadPages for the state after the latest commit. It is safe for concurrent use.
func (c *Capture) ReadPages(wal io.ReaderAt, pages []byte, offset int64) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	number := uint32(offset / int64(c.replica.pageBytes))
	for page := range slices.Chunk(pages, c.replica.pageBytes) {
		number++
		if err := c.readLatestPage(wal, page, number); err != nil {
			return err
		}
	}
	return nil
}

func (c *Capture) readLatestPage(wal io.ReaderAt, page []byte, number uint32) error {
	offset := getPageOffset(number, len(page))
	index, isInWAL := c.latestFrames[number]
	if !isInWAL {
		return c.replica.ReadPages(page, offset, true)
	}
	readAndCheck := func(file io.ReaderAt, offset int64) error {
		if err := readWithZeroFill(file, page, offset); err != nil {
			return err
		}
		if !isPageValid(number, page) {
			return newWALError(index + 1)
		}
		return c.frameChecksums.checkPage("WAL frame", index, page)
	}
	err := readAndCheck(wal, getFrameOffset(index, len(page))+frameHeaderBytes)
	if err != nil && (number > c.pageCount || readAndCheck(c.replica, offset) == nil) {
		return nil // A checkpoint has just emptied the WAL.
	}
	return err
}

// CheckMergedPages follows a checkpoint of the closed database, which bypasses the ReplicaFile. It fails unless the file now
// has the pages of the WAL. It does nothing if c is nil, or if the WAL may have held an unfinished commit.
func (c *Capture) CheckMergedPages() error {
	if c == nil || c.isAccepted {
		return nil
	}
	file, page := checkedDatabase{File: c.replica, expected: &c.replica.pageChecksums}, make([]byte, c.replica.pageBytes)
	for _, number := range slices.Sorted(maps.Keys(c.latestFrames)) {
		if number > c.pageCount {
			break
		}
		file.expected.setChecksum(int(number-1), c.frameChecksums.getChecksum(c.latestFrames[number]))
		if _, err := file.ReadAt(page, getPageOffset(number, len(page))); err != nil {
			return err
		}
	}
	return nil
}
