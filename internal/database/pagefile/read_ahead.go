package pagefile

import (
	"io"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// readAhead merges the reads of consecutive frames or pages, of which a checkpoint or a Capture issues one per page. It must be
// reset before the bytes that it holds can change.
type readAhead struct {
	// data is the content at offset, and nextOffset follows the latest read.
	data               []byte
	offset, nextOffset int64
}

func (r *readAhead) reset() { r.data, r.nextOffset = r.data[:0], 0 }

func (r *readAhead) readAt(file io.ReaderAt, target []byte, offset int64) (int, error) {
	isSequential, end := offset == r.nextOffset || offset == r.nextOffset+frameHeaderBytes, offset+int64(len(target))
	r.nextOffset = end
	if offset < r.offset || end > r.offset+int64(len(r.data)) {
		if !isSequential || len(target) > windowBytes {
			return file.ReadAt(target, offset)
		}
		r.data = slices.Grow(r.data[:0], windowBytes)[:windowBytes/len(target)*len(target)]
		length, err := file.ReadAt(r.data, offset)
		if r.data, r.offset = r.data[:length], offset; length < len(target) {
			return copy(target, r.data), err
		}
	}
	return copy(target, r.data[offset-r.offset:]), nil
}

// readAheadFile reads File through readAhead.
type readAheadFile struct {
	base.File
	readAhead *readAhead
}

func (f readAheadFile) ReadAt(target []byte, offset int64) (int, error) {
	return f.readAhead.readAt(f.File, target, offset)
}
