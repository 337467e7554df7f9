package store

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/database"
)

// In a table that is sorted by key, each new idempotency key would rewrite a page of its own. So keys are
// appended to callkernel_key_log, and found through entries that map their hash to their id
// (journal/idempotency-keys.md).
//
// Each row of the log has an entry in memory or in callkernel_key_index. The hashes are divided into
// partitions, whose entries move to the index in turn. The id of the latest row determines which have moved,
// so Open rebuilds the rest from the log. An entry can outlast its row: a lookup always compares the key.
//
// The hash function and these constants are part of the storage format.
const (
	keyHashCount      = 1 << 31
	keyPartitionCount = 1024
	// keysPerFlush is the number of new keys after which the next partition moves.
	keysPerFlush = 64
)

type keyEntry struct{ hash, id int64 }

// hashKey returns the hash of an entry, and the short name that identifies key. It is cryptographic, since clients choose the keys.
func hashKey(key string) (hash int64, shortName []byte) {
	const shortNameBytes = 16
	digest := sha256.Sum256([]byte(key))
	return int64(binary.BigEndian.Uint32(digest[:]) % keyHashCount), digest[sha256.Size-shortNameBytes:]
}

func getKeyPartition(hash int64) int64 { return hash / (keyHashCount / keyPartitionCount) }

// keyBuffer holds the entries that are not in the index.
type keyBuffer struct {
	partitions map[int64][]keyEntry
	// images holds the value of a partition before each of its changes in the current transaction.
	images []partitionImage
}

type partitionImage struct {
	partition int64
	entries   []keyEntry
}

// addEntry returns the entries that are due for the index, and forgets them.
func (b *keyBuffer) addEntry(entry keyEntry) (due []keyEntry) {
	partition := getKeyPartition(entry.hash)
	b.replacePartition(partition, append(b.partitions[partition], entry))
	if entry.id%keysPerFlush != 0 {
		return nil
	}
	return b.replacePartition(entry.id/keysPerFlush%keyPartitionCount, nil)
}

func (b *keyBuffer) replacePartition(partition int64, entries []keyEntry) (previous []keyEntry) {
	previous, b.partitions[partition] = b.partitions[partition], entries
	b.images = append(b.images, partitionImage{partition, previous})
	return previous
}

func (b *keyBuffer) commit() { b.images = b.images[:0] }

func (b *keyBuffer) rollBack() {
	for _, image := range slices.Backward(b.images) {
		b.partitions[image.partition] = image.entries
	}
	b.commit()
}

// loadKeyBuffer replays the keys of one round, in which every partition has moved once.
func (s *Store) loadKeyBuffer() {
	s.keys.partitions = map[int64][]keyEntry{}
	s.query(`SELECT hash, id FROM callkernel_key_log WHERE id > (SELECT max(id) FROM callkernel_key_log) - ? ORDER BY id`,
		func(row database.Row) {
			s.state.lastKeyID = row.Int(1)
			s.keys.addEntry(keyEntry{hash: row.Int(0), id: s.state.lastKeyID})
			s.keys.commit()
		}, int64(keyPartitionCount*keysPerFlush))
}

// indexKey must follow the insertion of each row of the log.
func (s *Store) indexKey(entry keyEntry) {
	for _, due := range s.keys.addEntry(entry) {
		s.exec(`INSERT INTO callkernel_key_index VALUES (?, ?)`, due.hash, due.id)
	}
}

// pruneKeyIndex follows the deletion of the first deletedCount rows of the log, which ended with last. Their
// own entries are on a page each, so it searches one random range of hashes for obsolete entries instead. About
// one entry in entriesPerDeletedKey is then obsolete, and none once the log is empty.
func (s *Store) pruneKeyIndex(last keyEntry, deletedCount int64) {
	const entriesPerDeletedKey = 8
	rowCount := s.state.lastKeyID - last.id + deletedCount
	width := keyHashCount * entriesPerDeletedKey * deletedCount / rowCount
	for _, start := range []int64{last.hash, last.hash - keyHashCount} { // The range wraps around.
		s.exec(`DELETE FROM callkernel_key_index WHERE hash BETWEEN ? AND ? AND id <= ?`, start, start+width, last.id)
	}
}
