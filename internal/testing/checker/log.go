package checker

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// A log file is a sequence of zero-filled chunks. A chunk holds records, each of which is a 16-bit
// length, a CRC-32C and an event. Each process starts a new chunk, so a torn record is always the
// last of its chunk.
const (
	chunkBytes        = 256 << 10
	recordHeaderBytes = 6
	maxRecordBytes    = 1024
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Log is a Recorder that appends to a file through a shared memory mapping. An event is in the page
// cache when Record returns, so it survives SIGKILL without a system call, but not a power loss.
type Log struct {
	mutex     sync.Mutex
	file      *os.File
	fileBytes int64
	chunk     []byte
	usedBytes int
	record    []byte
	err       error
}

// OpenLog opens or creates the log at path for appending. One process at a time may write it.
func OpenLog(path string) (*Log, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	// A partial chunk was never mapped, so it holds only zeros.
	return &Log{file: file, fileBytes: info.Size() / chunkBytes * chunkBytes, record: make([]byte, maxRecordBytes)}, nil
}

// Record appends event. Close returns the first error.
func (l *Log) Record(event Event) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.err == nil {
		l.err = l.appendRecord(&event)
	}
}

func (l *Log) appendRecord(event *Event) error {
	record := AppendEvent(l.record[:recordHeaderBytes], event)
	if len(record) > maxRecordBytes {
		return fmt.Errorf("event has %d bytes; the limit is %d", len(record), maxRecordBytes)
	}
	binary.LittleEndian.PutUint16(record, uint16(len(record)))
	binary.LittleEndian.PutUint32(record[2:], crc32.Checksum(record[recordHeaderBytes:], checksumTable))
	if l.usedBytes+len(record) > len(l.chunk) {
		if err := l.mapNewChunk(); err != nil {
			return fmt.Errorf("extend history log %s: %w", l.file.Name(), err)
		}
	}
	l.usedBytes += copy(l.chunk[l.usedBytes:], record)
	return nil
}

var zeroChunk [chunkBytes]byte

func (l *Log) mapNewChunk() (err error) {
	if err := l.unmapChunk(); err != nil {
		return err
	}
	// With a sparse chunk, a full disk would raise SIGBUS instead of returning an error.
	if _, err := l.file.WriteAt(zeroChunk[:], l.fileBytes); err != nil {
		return err
	}
	l.chunk, err = unix.Mmap(int(l.file.Fd()), l.fileBytes, chunkBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	l.fileBytes += chunkBytes
	return err
}

func (l *Log) unmapChunk() error {
	chunk := l.chunk
	l.chunk, l.usedBytes = nil, 0
	if chunk == nil {
		return nil
	}
	return unix.Munmap(chunk)
}

// Close closes the file, and returns an error if an event could not be recorded. Later events are
// discarded.
func (l *Log) Close() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	err := errors.Join(l.err, l.unmapChunk(), l.file.Close())
	l.err = os.ErrClosed
	return err
}

// ReadLog passes the events of the log at path to recorder, in order. It skips a record that was
// torn when its process was killed, and returns an error for any other damage.
func ReadLog(path string, recorder Recorder) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	chunk := make([]byte, chunkBytes)
	for index := 0; ; index++ {
		size, err := file.ReadAt(chunk, int64(index)*chunkBytes)
		if chunkErr := readChunk(chunk[:size], recorder); chunkErr != nil {
			return fmt.Errorf("history log %s, chunk %d: %w", path, index, chunkErr)
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

func readChunk(chunk []byte, recorder Recorder) error {
	var event Event
	for len(chunk) >= recordHeaderBytes {
		size := int(binary.LittleEndian.Uint16(chunk))
		if size <= recordHeaderBytes || size > len(chunk) ||
			binary.LittleEndian.Uint32(chunk[2:]) != crc32.Checksum(chunk[recordHeaderBytes:size], checksumTable) {
			break
		}
		if err := DecodeEvent(chunk[recordHeaderBytes:size], &event); err != nil {
			return err
		}
		recorder.Record(event)
		chunk = chunk[size:]
	}
	if rest := chunk[min(len(chunk), maxRecordBytes):]; !bytes.Equal(rest, zeroChunk[:len(rest)]) {
		return errors.New("data follows a damaged record")
	}
	return nil
}
