package sqlite

import (
	"sync"
	"unsafe"

	"modernc.org/libc"
	sqlite3 "modernc.org/sqlite/lib"
)

// slabBytes leaves room for the allocator's headers in one of its 64 KiB regions.
const slabBytes = 63 << 10

// pageCache implements https://sqlite.org/c3ref/pcache_methods2.html for one pager. The library's
// own cache takes 8 KiB for a 4 KiB page, shares one mutex and one LRU list among all connections of
// the process, and visits every page at the commit after a rebalance (journal/storage-speed.md).
type pageCache struct {
	pageBytes, extraBytes int
	// capacity is the number of pages above which unpinned ones are reused.
	capacity int

	pages map[uint32]*page
	// maxKey is at least the highest key in pages, and secondKey at least each key below maxKey. A
	// rebalance swaps pages through a huge temporary key, after which maxKey returns to secondKey.
	maxKey, secondKey uint32
	// oldest and newest are the ends of the list of unpinned pages.
	oldest, newest *page
	unpinnedCount  int

	freePages []*page
	slabs     []buffer
}

// page is a header in a slab. It follows the page's content, so that SQLite's small overreads of a
// corrupt page stay inside the slab.
type page struct {
	sqlite3.Tsqlite3_pcache_page
	older, newer *page
	key          uint32
	isUnpinned   bool
}

// pageCaches keeps the caches reachable while SQLite holds their addresses.
var pageCaches sync.Map

// installPageCache has no effect if the init function of another package has initialized the library.
func installPageCache(tls *libc.TLS) {
	const methodsBytes = int(unsafe.Sizeof(sqlite3.Tsqlite3_pcache_methods2{}))
	arguments := tls.Alloc(wordBytes + methodsBytes)
	defer tls.Free(wordBytes + methodsBytes)
	// The library's xInit stays: it creates the mutex of sqlite3PageMalloc, which is used with any cache.
	sqlite3.Xsqlite3_config(tls, sqlite3.SQLITE_CONFIG_GETPCACHE2, libc.VaList(arguments, arguments+wordBytes))
	methods := getPointer[sqlite3.Tsqlite3_pcache_methods2](arguments + wordBytes)
	*methods = sqlite3.Tsqlite3_pcache_methods2{
		FiVersion:   1,
		FxInit:      methods.FxInit,
		FxCreate:    getFunctionAddress(handleCacheCreate),
		FxCachesize: getFunctionAddress(handleCacheSize),
		FxPagecount: getFunctionAddress(handleCachePageCount),
		FxFetch:     getFunctionAddress(handleCacheFetch),
		FxUnpin:     getFunctionAddress(handleCacheUnpin),
		FxRekey:     getFunctionAddress(handleCacheRekey),
		FxTruncate:  getFunctionAddress(handleCacheTruncate),
		FxDestroy:   getFunctionAddress(handleCacheDestroy),
		FxShrink:    getFunctionAddress(handleCacheShrink),
	}
	sqlite3.Xsqlite3_config(tls, sqlite3.SQLITE_CONFIG_PCACHE2, libc.VaList(arguments, arguments+wordBytes))
}

func handleCacheShrink(_ *libc.TLS, address uintptr) {
	for cache := getPointer[pageCache](address); cache.oldest != nil; {
		cache.removePage(cache.oldest)
	}
}

// handleCacheCreate needs no special case for an in-memory database, whose pages SQLite never unpins.
func handleCacheCreate(_ *libc.TLS, pageBytes, extraBytes, _ int32) uintptr {
	cache := &pageCache{pageBytes: int(pageBytes), extraBytes: int(extraBytes), pages: map[uint32]*page{}}
	pageCaches.Store(cache, nil)
	return uintptr(unsafe.Pointer(cache))
}

func handleCacheDestroy(tls *libc.TLS, address uintptr) {
	cache := getPointer[pageCache](address)
	slabs := cache.slabs
	*cache = pageCache{}
	pageCaches.Delete(cache)
	for _, slab := range slabs {
		slab.free(tls)
	}
}

func handleCacheSize(_ *libc.TLS, address uintptr, capacity int32) {
	getPointer[pageCache](address).capacity = int(capacity)
}

func handleCachePageCount(_ *libc.TLS, address uintptr) int32 {
	return int32(len(getPointer[pageCache](address).pages))
}

func handleCacheFetch(tls *libc.TLS, address uintptr, key uint32, createMode int32) uintptr {
	const createNever, createIfEasy = 0, 1
	cache := getPointer[pageCache](address)
	fetched := cache.pages[key]
	switch {
	case fetched != nil:
		cache.pinPage(fetched)
	case createMode == createNever: // SQLite asks only for a cached page.
	case createMode == createIfEasy && len(cache.pages)-cache.unpinnedCount >= cache.capacity-cache.capacity/10:
		// SQLite now spills a dirty page, which unpins it, and asks again.
	default:
		fetched = cache.addPage(tls, key)
	}
	return uintptr(unsafe.Pointer(fetched))
}

func handleCacheUnpin(_ *libc.TLS, address, pageAddress uintptr, discard int32) {
	cache, unpinned := getPointer[pageCache](address), getPointer[page](pageAddress)
	if discard != 0 {
		cache.removePage(unpinned)
		return
	}
	unpinned.older, unpinned.newer, unpinned.isUnpinned = cache.newest, nil, true
	if cache.newest == nil {
		cache.oldest = unpinned
	} else {
		cache.newest.newer = unpinned
	}
	cache.newest = unpinned
	cache.unpinnedCount++
}

func handleCacheRekey(_ *libc.TLS, address, pageAddress uintptr, oldKey, newKey uint32) {
	cache := getPointer[pageCache](address)
	delete(cache.pages, oldKey)
	if oldKey == cache.maxKey {
		cache.maxKey = cache.secondKey
	}
	if replaced := cache.pages[newKey]; replaced != nil {
		cache.removePage(replaced)
	}
	cache.setKey(getPointer[page](pageAddress), newKey)
}

func handleCacheTruncate(_ *libc.TLS, address uintptr, firstKey uint32) {
	cache := getPointer[pageCache](address)
	if firstKey > cache.maxKey {
		return
	}
	cache.maxKey, cache.secondKey = 0, 0
	for key, cached := range cache.pages {
		if key >= firstKey {
			cache.removePage(cached)
		} else {
			cache.setKey(cached, key)
		}
	}
}

// addPage returns a pinned page with undefined content, or nil if memory is exhausted.
func (c *pageCache) addPage(tls *libc.TLS, key uint32) *page {
	if len(c.pages) >= c.capacity && c.oldest != nil {
		c.removePage(c.oldest)
	}
	if len(c.freePages) == 0 && c.addSlab(tls) != nil {
		return nil
	}
	added := c.freePages[len(c.freePages)-1]
	c.freePages = c.freePages[:len(c.freePages)-1]
	*getPointer[uintptr](added.FpExtra) = 0 // This tells SQLite that the page is new.
	c.setKey(added, key)
	return added
}

func (c *pageCache) addSlab(tls *libc.TLS) error {
	const headerBytes = unsafe.Sizeof(page{})
	slotBytes := (c.pageBytes + int(headerBytes) + c.extraBytes + wordBytes - 1) &^ (wordBytes - 1)
	var slab buffer
	if err := slab.reserve(tls, max(slabBytes, slotBytes)); err != nil {
		return err
	}
	c.slabs = append(c.slabs, slab)
	for index := range slab.capacity / slotBytes {
		content := slab.address + uintptr(index*slotBytes)
		header := content + uintptr(c.pageBytes)
		clear(getBytes(header, int(headerBytes))) // The GC's write barrier reads the old value of a pointer.
		getPointer[page](header).Tsqlite3_pcache_page = sqlite3.Tsqlite3_pcache_page{FpBuf: content, FpExtra: header + headerBytes}
		c.freePages = append(c.freePages, getPointer[page](header))
	}
	return nil
}

func (c *pageCache) setKey(cached *page, key uint32) {
	cached.key, c.pages[key] = key, cached
	if key != c.maxKey {
		c.maxKey, c.secondKey = max(c.maxKey, key), max(c.secondKey, min(c.maxKey, key))
	}
}

func (c *pageCache) pinPage(cached *page) {
	if !cached.isUnpinned {
		return
	}
	if cached.older == nil {
		c.oldest = cached.newer
	} else {
		cached.older.newer = cached.newer
	}
	if cached.newer == nil {
		c.newest = cached.older
	} else {
		cached.newer.older = cached.older
	}
	cached.isUnpinned = false
	c.unpinnedCount--
}

func (c *pageCache) removePage(cached *page) {
	c.pinPage(cached)
	delete(c.pages, cached.key)
	c.freePages = append(c.freePages, cached)
}
