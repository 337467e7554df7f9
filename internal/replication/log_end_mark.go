package replication

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// Without its current file, a log would look complete as of the rotation before. So a sole voter writes an end mark behind the last batch
// of the older file, once the first batch of the next one is durable, and before it acts on that. The mark is the header of a batch
// without a checksum or a length, so every release takes it for the end of the file.
const endMarkMagic = "\xc7END"

func (f *logFile) buildEndMark() []byte {
	mark := make([]byte, batchHeaderBytes)
	binary.LittleEndian.PutUint64(mark[previousChecksumOffset:], f.checksum)
	binary.LittleEndian.PutUint64(mark[fileIDOffset:], f.fileID+1)
	copy(mark[magicOffset:], endMarkMagic)
	return mark
}

// writeEndMark follows a batch in the file with fileIndex. It writes once after each rotation and each Open.
func (l *logWriter) writeEndMark(fileIndex int) error {
	older := &l.files[1-fileIndex]
	if l.hasEndMark || older.offset == 0 || older.checksum != l.files[fileIndex].initialChecksum {
		return nil
	}
	mark := padBatch(older.buildEndMark(), older.offset, older.GetBlockBytes())
	switch err := older.WriteSynced(mark, older.offset); {
	case err == nil:
		l.hasEndMark, older.size = true, max(older.size, older.offset+int64(len(mark)))
	case base.GetCode(classifyFileError(err)) != base.CodeDiskFull: // Only further batches can free space, and the next one tries again.
		return err
	}
	return nil
}

// lacksNextFile reports whether the file with the last valid batch says that the log has continued in the other one.
func (l *logWriter) lacksNextFile() (bool, error) {
	newer, mark := &l.files[l.fileIndex], make([]byte, batchHeaderBytes)
	if newer.offset == 0 || newer.size-newer.offset < batchHeaderBytes {
		return false, nil
	}
	if _, err := newer.ReadAt(mark, newer.offset); err != nil && !errors.Is(err, io.EOF) {
		return false, err
	}
	return bytes.Equal(mark, newer.buildEndMark()), nil
}
