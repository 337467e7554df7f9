package bench

import (
	"errors"
	"os"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/rawio"
)

// floorFile overwrites blocks durably. It bypasses base.LogFile, so that no check or hook of the product can slow the floor.
type floorFile struct {
	buffered *os.File
	// direct is nil if the system or the file system refuses direct asynchronous writes.
	direct *rawio.DirectFile
}

// createFloorFile allocates size bytes, which must be a multiple of rawio.BlockBytes.
func createFloorFile(path string, size int) (*floorFile, error) {
	buffered, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_SYNC, base.FileMode)
	if err != nil {
		return nil, err
	}
	file, zeros := &floorFile{buffered: buffered}, make([]byte, size)
	if direct, err := rawio.OpenDirectFile(path); err == nil {
		if direct.WriteSynced(zeros, 0) == nil {
			file.direct = direct
			return file, nil
		}
		_ = direct.Close() // The buffered write below replaces its data, and reports a failure of the disk.
	}
	if err := file.writeSynced(zeros, 0); err != nil {
		return nil, errors.Join(err, file.close())
	}
	return file, nil
}

func (f *floorFile) writeSynced(blocks []byte, offset int64) error {
	if f.direct != nil {
		return f.direct.WriteSynced(blocks, offset)
	}
	_, err := f.buffered.WriteAt(blocks, offset)
	return err
}

func (f *floorFile) close() (err error) {
	if f.direct != nil {
		err = f.direct.Close()
	}
	return errors.Join(err, f.buffered.Close())
}
