package sqlite

import (
	"errors"

	"modernc.org/libc"
	sqlite3 "modernc.org/sqlite/lib"
)

// rewriteChunkBytes is the size of RewriteWAL's writes. The unix VFS accepts less than 128 KiB.
const rewriteChunkBytes = 64 << 10

// AttachWAL must follow the first read in WAL mode, and precede GetWALSize and RewriteWAL. It
// requires synchronous=FULL. onCommit receives the WAL's length after each commit that wrote.
func (c *Conn) AttachWAL(onCommit func(walFrames int)) (err error) {
	c.onCommit = onCommit
	if c.wal, err = c.wrapFile(sqlite3.SQLITE_FCNTL_JOURNAL_POINTER, c.database.path+"-wal"); err != nil {
		return err
	}
	if err := errors.Join(c.installWriteBuffer(c.wal, walBufferBytes), c.installWriteBuffer(c.database, windowBytes)); err != nil {
		return err
	}
	c.database.index.walBuffer = &c.wal.pending
	c.wal.isWAL, c.wal.pending.isEnabled = true, true
	return nil
}

// IsInRollbackMode reports whether the database file's header selects a rollback journal. Unlike a
// statement, it does not open the WAL. A header that cannot be read selects nothing.
func (c *Conn) IsInRollbackMode() bool {
	const readVersionOffset, rollbackVersion = 19, 1
	version := c.tls.Alloc(wordBytes)
	defer c.tls.Free(wordBytes)
	return c.database.read(version, 1, readVersionOffset) == sqlite3.SQLITE_OK && *getPointer[byte](version) == rollbackVersion
}

// DisableCheckpointOnClose makes Close leave the database file and the WAL as they are.
func (c *Conn) DisableCheckpointOnClose() error {
	return c.enableOption(sqlite3.SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE)
}

// AssumePowersafeOverwrite declares, as the unix VFS does and a Go VFS cannot, that a power loss
// changes no byte outside an unsynced write. Otherwise SQLite pads each commit with further frames,
// and a commit that fails on those for lack of space is committed after a restart. It must be called
// before the first read.
func (c *Conn) AssumePowersafeOverwrite() {
	c.database.table.FxDeviceCharacteristics = getFunctionAddress(reportPowersafeOverwrite)
}

func reportPowersafeOverwrite(*libc.TLS, uintptr) int32 {
	return sqlite3.SQLITE_IOCAP_POWERSAFE_OVERWRITE
}

// Checkpoint copies the WAL into the database file, so that the next commit restarts the WAL. It
// fails with ClassBusy if a reader still needs the WAL after the busy timeout. copiedFrames
// includes the frames that earlier attempts copied.
func (c *Conn) Checkpoint() (copiedFrames int, err error) {
	output := c.tls.Alloc(wordBytes)
	defer c.tls.Free(wordBytes)
	code := sqlite3.Xsqlite3_wal_checkpoint_v2(c.tls, c.handle, 0, sqlite3.SQLITE_CHECKPOINT_RESTART, 0, output)
	return int(*getPointer[int32](output)), c.checkResult(code)
}

// GetSyncedBytes returns the number of bytes that were written to the WAL between its last two syncs.
func (c *Conn) GetSyncedBytes() int64 { return c.wal.syncedBytes }

// GetWALSize returns the size of the WAL file in bytes.
func (c *Conn) GetWALSize() (int64, error) {
	size, code := c.wal.getSize()
	return size, checkCode(c.tls, code)
}

// RewriteWAL writes the WAL's content over itself and syncs it. A sync alone is not enough after
// a failed one, since Linux then marks the unwritten pages as clean.
func (c *Conn) RewriteWAL() error {
	size, code := c.wal.getSize()
	if code != sqlite3.SQLITE_OK || size == 0 {
		return checkCode(c.tls, code)
	}
	var chunk buffer
	defer chunk.free(c.tls)
	if err := chunk.reserve(c.tls, rewriteChunkBytes); err != nil {
		return err
	}
	for offset := int64(0); offset < size; offset += rewriteChunkBytes {
		length := int32(min(size-offset, rewriteChunkBytes))
		code = c.wal.read(chunk.address, length, offset)
		if code == sqlite3.SQLITE_OK {
			code = c.wal.write(chunk.address, length, offset)
		}
		if code != sqlite3.SQLITE_OK {
			return newError(c.tls, code)
		}
	}
	return checkCode(c.tls, c.wal.sync(sqlite3.SQLITE_SYNC_FULL))
}
