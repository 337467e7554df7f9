package pagefile

import (
	"github.com/gulmarfreight/callkernel/internal/base"
)

const (
	// windowBytes is the size and alignment of the largest merged write. Aligned writes let the operating system's
	// cache use large folios.
	windowBytes = 64 << 10
	// maxBufferedBytes holds the frames of all but unusually large commits.
	maxBufferedBytes = 512 << 10
)

// writeBuffer merges adjacent writes, of which SQLite issues two per WAL frame and one per checkpointed page
// (journal/storage-speed.md). A write's error is reported by a later operation, at the latest by flush, so the
// buffer suits only writes that SQLite does not publish before a sync.
type writeBuffer struct {
	base.File
	// data belongs at offset.
	data   []byte
	offset int64
}

func (b *writeBuffer) getEnd() int64 { return b.offset + int64(len(b.data)) }

// find returns the buffered bytes at offset, or nil unless all length are buffered.
func (b *writeBuffer) find(offset int64, length int) []byte {
	if offset < b.offset || offset+int64(length) > b.getEnd() {
		return nil
	}
	return b.data[offset-b.offset:][:length]
}

// add buffers a write and returns the buffer's copy of data, which the caller may edit until the next call.
func (b *writeBuffer) add(data []byte, offset int64) ([]byte, error) {
	if buffered := b.find(offset, len(data)); buffered != nil {
		copy(buffered, data)
		return buffered, nil
	}
	if offset != b.getEnd() || len(b.data) >= maxBufferedBytes {
		if err := b.flush(); err != nil {
			return nil, err
		}
		b.offset = offset
	}
	b.data = append(b.data, data...)
	return b.data[len(b.data)-len(data):], nil
}

func (b *writeBuffer) discard() { b.data = b.data[:0] }

// flush empties the buffer even if a write fails, since that failure ends the transaction or the checkpoint that
// the data belongs to.
func (b *writeBuffer) flush() error {
	data, offset := b.data, b.offset
	b.data, b.offset = b.data[:0], b.getEnd()
	for len(data) > 0 {
		window := data[:min(int64(len(data)), windowBytes-offset%windowBytes)]
		if err := writeAt(b.File, window, offset); err != nil {
			return err
		}
		data, offset = data[len(window):], offset+int64(len(window))
	}
	return nil
}

func (b *writeBuffer) ReadAt(data []byte, offset int64) (int, error) {
	if buffered := b.find(offset, len(data)); buffered != nil {
		return copy(data, buffered), nil
	}
	if offset < b.getEnd() && offset+int64(len(data)) > b.offset {
		if err := b.flush(); err != nil {
			return 0, err
		}
	}
	return b.File.ReadAt(data, offset)
}

func (b *writeBuffer) Truncate(size int64) error {
	if err := b.flush(); err != nil {
		return err
	}
	return b.File.Truncate(size)
}

func (b *writeBuffer) Size() (int64, error) {
	size, err := b.File.Size()
	if len(b.data) > 0 {
		size = max(size, b.getEnd())
	}
	return size, err
}
