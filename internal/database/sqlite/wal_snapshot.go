package sqlite

import (
	"encoding/binary"

	sqlite3 "modernc.org/sqlite/lib"
)

// indexedFramesOffset is that of the page numbers in the first region of the WAL index. Each region has them in its first half.
const indexedFramesOffset = 136

// GetWALSnapshot returns the salt of the WAL as the open transaction sees it, and the number of frames that it may read, including its
// own. isOpen is false without a transaction in WAL mode. It may be called during a read of the Layer.
func (c *Conn) GetWALSnapshot() (salt [8]byte, frameCount int, isOpen bool) {
	wal := c.findWAL()
	if wal == nil {
		return salt, 0, false
	}
	binary.NativeEndian.PutUint32(salt[:], wal.Fhdr.FaSalt[0])
	binary.NativeEndian.PutUint32(salt[4:], wal.Fhdr.FaSalt[1])
	return salt, int(wal.Fhdr.FmxFrame), wal.FreadLock >= 0
}

// IsReadingWAL reports whether the open transaction uses the WAL, whose frames then cannot be overwritten.
func (c *Conn) IsReadingWAL() bool {
	wal := c.findWAL()
	return wal != nil && wal.FreadLock > 0
}

// findWAL returns nil unless the main database has an open WAL.
func (c *Conn) findWAL() *sqlite3.TWal {
	if c.isClosing {
		return nil
	}
	tree := getPointer[sqlite3.TBtree](getPointer[sqlite3.TDb](getPointer[sqlite3.Tsqlite3](c.handle).FaDb).FpBt)
	return getPointer[sqlite3.TWal](getPointer[sqlite3.TPager](getPointer[sqlite3.TBtShared](tree.FpBt).FpPager).FpWal)
}

// GetIndexedPageNumber returns the page that the WAL index has for the frame with the zero-based frameIndex, which must be in the
// snapshot. It returns 0 if that region of the index cannot be mapped.
func (c *Conn) GetIndexedPageNumber(frameIndex int) uint32 {
	const numbersBytes = indexRegionBytes / 2
	offset := indexedFramesOffset + 4*frameIndex
	if address := c.mapIndexRegion(offset / numbersBytes); address != 0 {
		return *getPointer[uint32](address + uintptr(offset%numbersBytes))
	}
	return 0
}

// mapIndexRegion returns the address of an existing region of the open WAL index, or 0. SQLite itself maps only the regions that it searches.
func (c *Conn) mapIndexRegion(regionIndex int) uintptr {
	if regionIndex < len(c.index.regions) && c.index.regions[regionIndex] != 0 {
		return c.index.regions[regionIndex]
	}
	if c.index.region == 0 {
		return 0
	}
	output := c.tls.Alloc(wordBytes)
	defer c.tls.Free(wordBytes)
	if handleIndexMap(c.tls, c.database.address, int32(regionIndex), indexRegionBytes, 0, output) != sqlite3.SQLITE_OK {
		return 0
	}
	return *getPointer[uintptr](output)
}
