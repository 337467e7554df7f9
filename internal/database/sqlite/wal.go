package sqlite

import (
	"modernc.org/libc"
	sqlite3 "modernc.org/sqlite/lib"
)

// rewriteChunkBytes is the size of RewriteWAL's writes. The unix VFS accepts less than 128 KiB.
const rewriteChunkBytes = 64 << 10

// SetCommitHook sets the function that receives the WAL's length after each commit that wrote.
func (c *Conn) SetCommitHook(hook func(walFrames int)) { c.onCommit = hook }

// DisableCheckpointOnClose makes Close leave the database file and the WAL as they are.
func (c *Conn) DisableCheckpointOnClose() error {
	return c.enableOption(sqlite3.SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE)
}

// AssumePowersafeOverwrite declares, as the unix VFS does and a Go VFS cannot, that a power loss
// changes no byte outside an unsynced write. Otherwise SQLite pads each commit with further frames,
// and a commit that fails on those for lack of space is committed after a restart. It must be called
// before the first read.
func (c *Conn) AssumePowersafeOverwrite() error {
	databaseFile, err := c.getFile(sqlite3.SQLITE_FCNTL_FILE_POINTER)
	if err != nil {
		return err
	}
	methods, err := c.copyMethods(databaseFile)
	if err != nil {
		return err
	}
	methods.FxDeviceCharacteristics = getFunctionAddress(reportPowersafeOverwrite)
	return nil
}

func reportPowersafeOverwrite(*libc.TLS, file) int32 { return sqlite3.SQLITE_IOCAP_POWERSAFE_OVERWRITE }

// Checkpoint copies the WAL into the database file, so that the next commit restarts the WAL. It
// fails with ClassBusy if a reader still needs the WAL after the busy timeout. copiedFrames
// includes the frames that earlier attempts copied.
func (c *Conn) Checkpoint() (copiedFrames int, err error) {
	output := c.tls.Alloc(wordBytes)
	defer c.tls.Free(wordBytes)
	code := sqlite3.Xsqlite3_wal_checkpoint_v2(c.tls, c.handle, 0, sqlite3.SQLITE_CHECKPOINT_RESTART, 0, output)
	return int(*getPointer[int32](output)), c.checkResult(code)
}

// GetWALSize returns the size of the WAL file in bytes.
func (c *Conn) GetWALSize() (int64, error) {
	wal, err := c.getFile(sqlite3.SQLITE_FCNTL_JOURNAL_POINTER)
	if err != nil {
		return 0, err
	}
	size, code := wal.getSize(c.tls)
	return size, checkCode(c.tls, code)
}

// RewriteWAL writes the WAL's content over itself and syncs it. A sync alone is not enough after
// a failed one, since Linux then marks the unwritten pages as clean.
func (c *Conn) RewriteWAL() error {
	wal, err := c.getFile(sqlite3.SQLITE_FCNTL_JOURNAL_POINTER)
	if err != nil {
		return err
	}
	size, code := wal.getSize(c.tls)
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
		if code = wal.read(c.tls, chunk.address, length, offset); code == sqlite3.SQLITE_OK {
			code = wal.write(c.tls, chunk.address, length, offset)
		}
		if code != sqlite3.SQLITE_OK {
			return newError(c.tls, code)
		}
	}
	return checkCode(c.tls, wal.sync(c.tls, sqlite3.SQLITE_SYNC_FULL))
}
