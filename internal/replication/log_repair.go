package replication

import (
	"errors"
	"io"
	"slices"
	"syscall"

	"github.com/gulmarfreight/callkernel/internal/parity"
)

const (
	// readBlockBytes is the unit in which the operating system's cache reports an unreadable sector.
	readBlockBytes = 4096
	// More than maxUnreadableBlocks in one file are a failure of the device, which can end without any loss.
	maxUnreadableBlocks = 16
)

// getParityKey binds a parity record to the batch at f.offset.
func (f *logFile) getParityKey() uint64 {
	if f.offset == 0 {
		return 0
	}
	return f.checksum
}

// readOrRepairBatch is readBatch, which it repeats if a parity record of b445def9 restores the batch.
func (f *logFile) readOrRepairBatch() ([]byte, error) {
	if batch, err := f.readBatch(); batch != nil || err != nil {
		return batch, err
	}
	repair, err := parity.FindRepair(f, f.offset, f.getParityKey())
	if repair == nil || err != nil {
		return nil, err
	}
	if _, err := f.WriteAt(repair.Data, repair.Offset); err != nil {
		return nil, err
	}
	if err := f.Sync(); err != nil {
		return nil, err
	}
	return f.readBatch()
}

// ReadAt returns zeros for a few unreadable blocks, and records them for checkLogDamage.
func (f *logFile) ReadAt(buffer []byte, offset int64) (length int, err error) {
	if length, err = f.LogFile.ReadAt(buffer, offset); !errors.Is(err, syscall.EIO) {
		return length, err
	}
	firstErr := err
	for length, err = 0, nil; length < len(buffer) && err == nil; {
		start := offset + int64(length)
		var count int
		count, err = f.readWithinBlock(buffer[length:min(len(buffer), length+int(readBlockBytes-start%readBlockBytes))], start)
		length += count
	}
	if f.readErr == nil { // No sector explains the error.
		return 0, firstErr
	}
	return length, err
}

func (f *logFile) readWithinBlock(buffer []byte, offset int64) (int, error) {
	length, err := f.LogFile.ReadAt(buffer, offset)
	if !errors.Is(err, syscall.EIO) {
		return length, err
	}
	if start := offset - offset%readBlockBytes; !slices.Contains(f.unreadableOffsets, start) {
		f.unreadableOffsets, f.readErr = append(f.unreadableOffsets, start), err
	}
	if int64(len(f.unreadableOffsets)) > min(maxUnreadableBlocks, f.size/readBlockBytes/2) {
		return 0, err
	}
	clear(buffer)
	return len(buffer), nil
}

// hasTransientReadError reports whether a block for which ReadAt has returned zeros is readable now.
func (f *logFile) hasTransientReadError() bool {
	return slices.ContainsFunc(f.unreadableOffsets, func(offset int64) bool {
		_, err := f.LogFile.ReadAt(make([]byte, readBlockBytes), offset)
		return err == nil || errors.Is(err, io.EOF)
	})
}
