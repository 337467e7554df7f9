package pagefile

import (
	"errors"
	"io"
)

// ReadPages fills pages, with zeros beyond the end of the file. It verifies their checksums unless a replay of the log
// may have yet to repair them, which is never the case while a leader checkpoints.
func (f *ReplicaFile) ReadPages(pages []byte, offset int64, isLeader bool) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	isVerified := f.expectedChecksum != 0 || isLeader
	file := f.File
	if !isVerified || offset == 0 { // No checksum covers the local fields of page 1.
		file = repeatedReadFile{file}
	}
	length, err := file.ReadAt(pages, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	clear(pages[length:])
	if !isVerified {
		return nil
	}
	pageBytes := int64(f.pageBytes)
	for start := (pageBytes - offset%pageBytes) % pageBytes; start+pageBytes <= int64(length); start += pageBytes {
		number, page := uint32((offset+start)/pageBytes)+1, pages[start:start+pageBytes]
		// A checkpoint extends the file before it has written all new pages.
		isUnwritten := f.expectedChecksum == 0 && getStoredChecksum(number, page) == 0
		if offset+start == lockByteOffset || isUnwritten {
			continue
		}
		if !isPageValid(number, page) {
			return newPageError(number)
		}
		if err := f.pageChecksums.checkPage("page", int(number-1), page); err != nil {
			return err
		}
	}
	return nil
}
