package bench

import (
	"cmp"
	"net"
	"os"
	"sync"
	"sync/atomic"
)

// floorLogBytes is the size of the floor's circular log, about that of the kernel's WAL.
const floorLogBytes = 4 << 20

// floorBatch is the content of one synced write, and the outputs that wait for it.
type floorBatch struct {
	records  []byte
	messages map[net.Conn][]byte
	results  []chan struct{}
}

func newFloorBatch() *floorBatch { return &floorBatch{messages: map[net.Conn][]byte{}} }

func (b *floorBatch) addMessage(conn net.Conn, message []byte) {
	b.messages[conn] = append(b.messages[conn], message...)
}

// floorLog is a group commit at the lowest cost: it overwrites blocks that already exist, so a sync
// writes no metadata, and a submitter that finds it idle commits without waking another goroutine.
type floorLog struct {
	file      *os.File
	syncCount atomic.Int64
	// offset and committing belong to the goroutine that set isCommitting.
	offset     int64
	committing *floorBatch

	// mutex guards the fields below.
	mutex        sync.Mutex
	pending      *floorBatch
	isCommitting bool
	err          error
}

func createFloorLog(path string) (*floorLog, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	// Single pages keep the page cache from using larger units, each of which a sync writes whole.
	page := make([]byte, os.Getpagesize())
	for range floorLogBytes / len(page) {
		if _, err := file.Write(page); err != nil {
			return nil, err
		}
	}
	return &floorLog{file: file, committing: newFloorBatch(), pending: newFloorBatch()}, file.Sync()
}

// submit lets fill add to the next batch, and makes sure that the batch is committed.
func (l *floorLog) submit(fill func(*floorBatch)) {
	l.mutex.Lock()
	fill(l.pending)
	wasCommitting := l.isCommitting
	l.isCommitting = true
	l.mutex.Unlock()
	if !wasCommitting && l.commitPending() {
		go func() {
			for hasMore := true; hasMore; {
				hasMore = l.commitPending()
			}
		}()
	}
}

// commitPending commits one batch. If hasMore is true, the caller must call it again.
func (l *floorLog) commitPending() (hasMore bool) {
	l.mutex.Lock()
	l.committing, l.pending = l.pending, l.committing
	l.mutex.Unlock()
	err := l.commitBatch(l.committing)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.err = cmp.Or(l.err, err)
	l.isCommitting = err == nil && len(l.pending.records) > 0
	return l.isCommitting
}

// commitBatch writes and syncs batch, releases its outputs and empties it.
func (l *floorLog) commitBatch(batch *floorBatch) error {
	if l.offset+int64(len(batch.records)) > floorLogBytes {
		l.offset = 0
	}
	if _, err := l.file.WriteAt(batch.records, l.offset); err != nil {
		return err
	}
	if err := syncData(l.file); err != nil {
		return err
	}
	l.offset += int64(len(batch.records))
	l.syncCount.Add(1)
	for conn, messages := range batch.messages {
		if len(messages) == 0 {
			continue
		}
		if _, err := conn.Write(messages); err != nil {
			return err
		}
		batch.messages[conn] = messages[:0]
	}
	for _, result := range batch.results {
		close(result)
	}
	batch.records, batch.results = batch.records[:0], batch.results[:0]
	return nil
}

// getError returns the first failure of a commit, or nil.
func (l *floorLog) getError() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.err
}
