package database

import (
	"fmt"
	"math/bits"
)

const (
	// minCacheBytes holds the pages of an ordinary transaction.
	minCacheBytes = 1 << 20
	// Each miss adds pagesPerMiss to the target, and each commit removes the target divided by cacheDecayDivisor. So one
	// miss per commit sustains a target of 1,024 pages.
	pagesPerMiss, cacheDecayDivisor = 2, 512
)

// cacheSizer lets the writer's page cache grow toward maxBytes only as far as it has misses. The kernel appends pages that only
// GC reads again. In a large cache, each of them takes memory that has left the CPU's caches, and SQLite scans the whole cache
// after most commits (journal/page-cache-target.md).
type cacheSizer struct {
	conn     *connection
	maxBytes int
	// targetBytes changes with each commit, and currentBytes only when that crosses a power of two.
	targetBytes, currentBytes int
	// missCount is the connection's counter without the misses that the target has yet to reflect. SQLite's counter wraps around.
	missCount int32
}

// start keeps the size from which a transaction spills at that of a cache of maxBytes, which is 90% of it.
func (s *cacheSizer) start(conn *connection, maxBytes int) error {
	*s = cacheSizer{conn: conn, maxBytes: maxBytes, currentBytes: maxBytes}
	if err := conn.configureMemory(maxBytes); err != nil || maxBytes <= minCacheBytes {
		return err
	}
	return conn.exec(fmt.Sprintf("PRAGMA cache_spill = -%d", maxBytes>>10*9/10))
}

// resize follows a transaction that has written writtenBytes.
func (s *cacheSizer) resize(writtenBytes, pageBytes int64) error {
	missCount := int32(s.conn.GetCacheMissCount())
	addedBytes := int64(uint32(missCount-s.missCount)) * pagesPerMiss * pageBytes
	s.missCount = missCount
	s.targetBytes = int(min(max(int64(s.targetBytes-s.targetBytes/cacheDecayDivisor)+addedBytes, writtenBytes), int64(s.maxBytes)))
	return s.setSize(min(1<<bits.Len(uint(max(s.targetBytes, minCacheBytes)-1)), s.maxBytes))
}

// maximize gives the statements until the next resize the whole cache, whose size is also the memory of a sort.
func (s *cacheSizer) maximize() error { return s.setSize(s.maxBytes) }

func (s *cacheSizer) setSize(size int) error {
	if size == s.currentBytes {
		return nil
	}
	s.currentBytes = size
	return s.conn.setCacheSize(size)
}

// RunWithoutCacheGrowth calls fn, whose statements read pages that will not be read again.
func (db *DB) RunWithoutCacheGrowth(fn func()) {
	missCount := db.writer.GetCacheMissCount()
	fn()
	db.cacheSizer.missCount += int32(db.writer.GetCacheMissCount() - missCount)
}
