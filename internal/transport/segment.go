package transport

import (
	"bytes"
	"encoding/binary"
	"io"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// After the handshake, each direction is a sequence of segments: a kind byte, a 24-bit big-endian
// length and that many bytes. A frame of at most maxSegmentBytes is one segment. A larger frame is
// split into chunks, between which small frames can pass; only one is in progress at a time.
const (
	segmentHeaderBytes = 4
	segmentLengthBits  = 24
	maxSegmentBytes    = 256 << 10
	// chunkBytes is the length of every chunk except the last of its frame.
	chunkBytes = 64 << 10
)

type segmentKind uint32

const (
	segmentFrame     segmentKind = 1
	segmentChunk     segmentKind = 2
	segmentLastChunk segmentKind = 3
)

func appendSegment(buffer *bytes.Buffer, kind segmentKind, content []byte) {
	buffer.Grow(segmentHeaderBytes + len(content))
	buffer.Write(binary.BigEndian.AppendUint32(buffer.AvailableBuffer(), uint32(kind)<<segmentLengthBits|uint32(len(content))))
	buffer.Write(content)
}

// sendQueue holds the frames that wait for the writer goroutine.
type sendQueue struct {
	// smallFrames holds buffers of bufferPool, each with the segments of about chunkBytes of frames.
	smallFrames []*bytes.Buffer
	// largeFrames[0] lacks the chunks that were already taken.
	largeFrames [][]byte
	byteCount   int
}

func (q *sendQueue) isEmpty() bool { return len(q.smallFrames)+len(q.largeFrames) == 0 }

// pushFrame copies or retains frame, as base.Conn.Send describes.
func (q *sendQueue) pushFrame(frame []byte) {
	if q.byteCount += len(frame); len(frame) > maxSegmentBytes {
		q.largeFrames = append(q.largeFrames, frame)
		return
	}
	if count := len(q.smallFrames); count == 0 || q.smallFrames[count-1].Len() >= chunkBytes {
		q.smallFrames = append(q.smallFrames, bufferPool.Get())
	}
	q.byteCount += segmentHeaderBytes
	appendSegment(q.smallFrames[len(q.smallFrames)-1], segmentFrame, frame)
}

// popSegments returns a buffer of bufferPool with about chunkBytes of small frames and then one chunk, so that neither
// kind of frame starves the other.
func (q *sendQueue) popSegments() (buffer *bytes.Buffer) {
	if len(q.smallFrames) > 0 {
		buffer = popFirst(&q.smallFrames)
	} else {
		buffer = bufferPool.Get()
	}
	if q.byteCount -= buffer.Len(); len(q.largeFrames) == 0 {
		return buffer
	}
	rest := q.largeFrames[0]
	q.byteCount -= min(len(rest), chunkBytes)
	if len(rest) > chunkBytes {
		appendSegment(buffer, segmentChunk, rest[:chunkBytes])
		q.largeFrames[0] = rest[chunkBytes:]
	} else {
		appendSegment(buffer, segmentLastChunk, popFirst(&q.largeFrames))
	}
	return buffer
}

func popFirst[T any](queue *[]T) T {
	first := (*queue)[0]
	clear((*queue)[:1])
	*queue = (*queue)[1:]
	return first
}

var chunkPool base.Pool[[chunkBytes]byte]

// frameReader reassembles frames. It allocates at most one segment ahead of the received data.
type frameReader struct {
	source io.Reader
	header [segmentHeaderBytes]byte
	chunks [][]byte
	// borrowed backs the latest frame, or is nil.
	borrowed *bytes.Buffer
}

// readSegment reads one segment and returns the frame that it completes, or nil. A frame of at most
// base.MaxBorrowedFrameBytes is valid until the next call.
func (r *frameReader) readSegment() ([]byte, error) {
	if r.borrowed != nil {
		releaseBuffer(r.borrowed)
		r.borrowed = nil
	}
	if _, err := io.ReadFull(r.source, r.header[:]); err != nil {
		return nil, err
	}
	header := binary.BigEndian.Uint32(r.header[:])
	kind, length := segmentKind(header>>segmentLengthBits), int(header&(1<<segmentLengthBits-1))
	if err := r.validateSegment(kind, length); err != nil {
		return nil, err
	}
	var content []byte
	switch {
	case kind == segmentChunk:
		content = chunkPool.Get()[:]
	case length <= base.MaxBorrowedFrameBytes:
		r.borrowed = bufferPool.Get()
		r.borrowed.Grow(length)
		content = r.borrowed.AvailableBuffer()[:length]
	default:
		content = make([]byte, length)
	}
	if _, err := io.ReadFull(r.source, content); err != nil {
		return nil, err
	}
	var frame []byte
	switch kind {
	case segmentFrame:
		frame = content
	case segmentChunk:
		r.chunks = append(r.chunks, content)
	case segmentLastChunk:
		frame = bytes.Join(append(r.chunks, content), nil)
		for _, chunk := range r.chunks {
			chunkPool.Put((*[chunkBytes]byte)(chunk))
		}
		r.chunks = nil
	}
	return frame, nil
}

func (r *frameReader) validateSegment(kind segmentKind, length int) error {
	isWrongChunkLength := kind == segmentChunk && length != chunkBytes
	if kind < segmentFrame || kind > segmentLastChunk || length > maxSegmentBytes || isWrongChunkLength {
		return base.Errorf(base.CodeMalformedFrame, "invalid segment header: kind %d, length %d", kind, length)
	}
	if kind != segmentFrame && len(r.chunks)*chunkBytes+length > base.MaxFrameBytes {
		return base.Errorf(base.CodeMalformedFrame, "frame exceeds the limit of %d bytes", base.MaxFrameBytes)
	}
	return nil
}
