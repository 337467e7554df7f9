package sqlite

import (
	"runtime/debug"
	"unsafe"

	sqlite3 "modernc.org/sqlite/lib"
)

const (
	// minTargetPages holds the pages of an ordinary transaction.
	minTargetPages = 128
	// Each miss adds pagesPerMiss to the target, and each commit removes the target divided by targetDecayDivisor. So
	// one miss per commit sustains a target of 1,024 pages.
	pagesPerMiss, targetDecayDivisor = 2, 512
)

// cacheTarget is the number of pages from which SQLite's cache reuses its oldest page instead of allocating one. The
// kernel appends pages that only GC reads again. In a full cache, each of them takes memory that has left the CPU's
// caches, and SQLite scans the whole cache after most commits (journal/page-cache-target.md).
//
// PRAGMA cache_size would also change when a transaction spills and how much a sort keeps in memory, and cannot run
// within a statement. So the target replaces only the cache's private field nMax, which is restored before Close.
//
// Invariant: min(minTargetPages, maxPages) <= nMax <= maxPages.
type cacheTarget struct {
	// pager and cache are nil while the target is disabled.
	pager *sqlite3.TPager
	cache *sqlite3.TPCache1
	// maxPages is the result of PRAGMA cache_size.
	maxPages uint32
	// missCount is the pager's counter at the latest read.
	missCount      uint32
	isGrowthPaused bool
}

// EnableCacheTarget makes the page cache grow to its size only as far as it has misses. The database must be in WAL
// mode, which fixes its page size, and PRAGMA cache_size must not be set afterwards.
func (c *Conn) EnableCacheTarget() {
	tree := getPointer[sqlite3.TBtree](getPointer[sqlite3.TDb](getPointer[sqlite3.Tsqlite3](c.handle).FaDb).FpBt)
	pager := getPointer[sqlite3.TPager](getPointer[sqlite3.TBtShared](tree.FpBt).FpPager)
	cache := getPointer[sqlite3.TPCache1](getPointer[sqlite3.TPCache](pager.FpPCache).FpCache)
	if isBuiltInCache(cache, pager.FpageSize) {
		c.cacheTarget = cacheTarget{pager: pager, cache: cache, maxPages: cache.FnMax}
		c.cacheTarget.setPages(minTargetPages)
	}
}

// isBuiltInCache reports false if the program has installed another implementation, whose handle can be any value. After
// its initialization, SQLite refuses SQLITE_CONFIG_GETPCACHE2.
func isBuiltInCache(cache *sqlite3.TPCache1, pageBytes int64) (isBuiltIn bool) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true)) // The setting belongs to this goroutine.
	defer func() { isBuiltIn = recover() == nil && isBuiltIn }()
	return cache.FpnPurgeable == cache.FpGroup+unsafe.Offsetof(sqlite3.TPGroup{}.FnPurgeable) &&
		int64(cache.FszPage) == pageBytes && cache.Fn90pct == cache.FnMax*9/10
}

// SetCacheGrowthPaused selects whether misses are ignored, for statements whose pages will not be read again.
func (c *Conn) SetCacheGrowthPaused(isPaused bool) { c.cacheTarget.isGrowthPaused = isPaused }

func (t *cacheTarget) setPages(pageCount uint32) {
	t.cache.FnMax = min(max(pageCount, minTargetPages), t.maxPages)
}

// recordRead precedes each read from a file. Those of a checkpoint or a sort are no misses.
func (t *cacheTarget) recordRead() {
	if t.cache == nil {
		return
	}
	missCount := t.pager.FaStat[sqlite3.PAGER_STAT_MISS]
	if missCount != t.missCount && !t.isGrowthPaused {
		t.setPages(t.cache.FnMax + pagesPerMiss)
	}
	t.missCount = missCount
}

func (t *cacheTarget) recordCommit() {
	if t.cache != nil {
		t.setPages(t.cache.FnMax - (t.cache.FnMax+targetDecayDivisor-1)/targetDecayDivisor)
	}
}

// disable restores nMax, which SQLite subtracts from the total of all caches when it frees this one.
func (t *cacheTarget) disable() {
	if t.cache != nil {
		t.setPages(t.maxPages)
	}
	*t = cacheTarget{}
}
