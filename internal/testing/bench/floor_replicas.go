package bench

import (
	"bufio"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"sync"

	"github.com/gulmarfreight/callkernel/internal/directory"
)

// A replication connection starts with a token of 0, which no call has. Each batch follows as its length and its
// records, and is acknowledged with one byte.
const (
	floorLengthBytes = 4
	// maxUnsyncedBatches is far more than a follower can be behind, since each call waits for its batch.
	maxUnsyncedBatches = 1 << 16
)

var floorReplicationHello = make([]byte, floorResponseBytes)

// floorFollower is the leader's end of a replication connection.
type floorFollower struct {
	// getConn connects on its first call.
	getConn  func() (net.Conn, error)
	unsynced chan *floorBatch
	// buffer belongs to the goroutine that commits.
	buffer []byte
}

// newFloorFollowers returns the nodes after self in its service that complete a majority of replicaCount.
func newFloorFollowers(self directory.Instance, nodes []directory.Instance, replicaCount int, dial dialFunc) (followers []*floorFollower) {
	ownIndex := slices.IndexFunc(nodes, func(node directory.Instance) bool { return node.Name == self.Name })
	for offset := range replicaCount / 2 {
		follower := &floorFollower{unsynced: make(chan *floorBatch, maxUnsyncedBatches)}
		follower.getConn = sync.OnceValues(func() (net.Conn, error) {
			conn, err := dial(nodes[(ownIndex+1+offset)%len(nodes)])
			if err != nil {
				return nil, err
			}
			go follower.readAcknowledgements(conn)
			_, err = conn.Write(floorReplicationHello)
			return conn, err
		})
		followers = append(followers, follower)
	}
	return followers
}

func (f *floorFollower) sendBatch(batch *floorBatch) error {
	conn, err := f.getConn()
	if err != nil {
		return err
	}
	f.buffer = append(binary.LittleEndian.AppendUint32(f.buffer[:0], uint32(len(batch.records))), batch.records...)
	f.unsynced <- batch
	_, err = conn.Write(f.buffer)
	return err
}

// readAcknowledgements ends at the first error, after which the calls of the remaining batches time out.
func (f *floorFollower) readAcknowledgements(conn net.Conn) {
	defer conn.Close()
	for reader := bufio.NewReader(conn); ; {
		if _, err := reader.ReadByte(); err != nil || (<-f.unsynced).countSync() != nil {
			return
		}
	}
}

// storeReplicas syncs the batches of one leader in this node's log, until conn ends.
func (f *floor) storeReplicas(conn net.Conn, reader *bufio.Reader) {
	var records []byte
	length := make([]byte, floorLengthBytes)
	for batchCount := 1; ; batchCount++ {
		if _, err := io.ReadFull(reader, length); err != nil {
			return
		}
		start, size := len(records), int(binary.LittleEndian.Uint32(length))
		records = slices.Grow(records, size)[:start+size]
		if _, err := io.ReadFull(reader, records[start:]); err != nil {
			return
		}
		if reader.Buffered() > 0 {
			continue
		}
		f.log.submit(func(batch *floorBatch) {
			batch.replicaRecords = append(batch.replicaRecords, records...)
			batch.acknowledgements[conn] = append(batch.acknowledgements[conn], make([]byte, batchCount)...)
		})
		records, batchCount = records[:0], 0
	}
}
