package sqlite

import sqlite3 "modernc.org/sqlite/lib"

// SetCommitCallback makes onCommit receive the WAL's length after each commit that wrote.
func (c *Conn) SetCommitCallback(onCommit func(walFrames int)) { c.onCommit = onCommit }

// DisableCheckpointOnClose makes Close leave the database file and the WAL as they are.
func (c *Conn) DisableCheckpointOnClose() error {
	return c.enableOption(sqlite3.SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE)
}

// CanCheckpoint reports whether neither a transaction nor a running query of this connection has a snapshot.
func (c *Conn) CanCheckpoint() bool {
	return sqlite3.Xsqlite3_txn_state(c.tls, c.handle, 0) == sqlite3.SQLITE_TXN_NONE
}

// CheckpointMode says what a complete checkpoint does with the WAL.
type CheckpointMode int32

// RestartWAL lets the next commit overwrite the WAL from its start, and TruncateWAL empties the file.
const (
	RestartWAL  CheckpointMode = sqlite3.SQLITE_CHECKPOINT_RESTART
	TruncateWAL CheckpointMode = sqlite3.SQLITE_CHECKPOINT_TRUNCATE
)

// Checkpoint copies the WAL into the database file. It fails with ClassBusy if a reader still needs the WAL after
// the busy timeout. copiedFrames includes the frames that earlier attempts copied, and is 0 after a truncation.
func (c *Conn) Checkpoint(mode CheckpointMode) (copiedFrames int, err error) {
	output := c.tls.Alloc(wordBytes)
	defer c.tls.Free(wordBytes)
	code := sqlite3.Xsqlite3_wal_checkpoint_v2(c.tls, c.handle, 0, int32(mode), 0, output)
	return int(*getPointer[int32](output)), c.checkResult(code)
}
