package pagefile

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// maxReadAttempts bounds the reads of a repeatedReadFile.
const maxReadAttempts = 8

// repeatedReadFile returns bytes only after two consecutive reads have agreed on them. It is for bytes that are written
// again although no checksum covers them, where a transient read error would otherwise become permanent.
type repeatedReadFile struct{ base.File }

func (f repeatedReadFile) ReadAt(buffer []byte, offset int64) (int, error) {
	previous := make([]byte, 0, len(buffer))
	for attempt := range maxReadAttempts {
		length, err := f.File.ReadAt(buffer, offset)
		if err != nil && !errors.Is(err, io.EOF) || attempt > 0 && bytes.Equal(previous, buffer[:length]) {
			return length, err
		}
		previous = append(previous[:0], buffer[:length]...)
	}
	return 0, fmt.Errorf("%d reads of %d bytes at offset %d have returned different data", maxReadAttempts, len(buffer), offset)
}

// RepeatedReadLayer is the layer of a connection that copies pages whose checksums may be absent or outdated.
type RepeatedReadLayer struct {
	// Hooks apply to the WAL, whose path is WALPath.
	Hooks   base.FileHooks
	WALPath string
}

// WrapDatabase returns the file that SQLite uses as the database.
func (RepeatedReadLayer) WrapDatabase(file base.File) base.File { return repeatedReadFile{file} }

// WrapWAL returns the file that SQLite uses as the WAL.
func (l RepeatedReadLayer) WrapWAL(file base.File) (base.File, error) {
	return repeatedReadFile{l.Hooks.WrapFile(file, l.WALPath)}, nil
}
