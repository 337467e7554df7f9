package sqlite

import (
	"context"

	sqlite3 "modernc.org/sqlite/lib"
)

// backupStepPages is the number of pages that CopyTo copies between checks of its context.
const backupStepPages = 1024

// ReserveBytes makes VACUUM INTO leave byteCount unused bytes at the end of each page of the copy.
func (c *Conn) ReserveBytes(byteCount int32) error {
	_, err := c.controlFile(sqlite3.SQLITE_FCNTL_RESERVE_BYTES, byteCount)
	return err
}

func (c *Conn) controlFile(operation, input int32) (output int32, err error) {
	argument := c.tls.Alloc(wordBytes)
	defer c.tls.Free(wordBytes)
	*getPointer[int32](argument) = input
	code := sqlite3.Xsqlite3_file_control(c.tls, c.handle, 0, operation, argument)
	return *getPointer[int32](argument), checkCode(c.tls, code)
}

// CopyTo replaces the content of destination, in one transaction, with the snapshot that c has open. It fails with
// ClassBusy if another connection has changed destination since that last read.
func (c *Conn) CopyTo(ctx context.Context, destination *Conn) error {
	var schema buffer
	defer schema.free(c.tls)
	if err := schema.setText(c.tls, "main"); err != nil {
		return err
	}
	readVersion, err := destination.controlFile(sqlite3.SQLITE_FCNTL_DATA_VERSION, 0)
	if err != nil {
		return err
	}
	backup := sqlite3.Xsqlite3_backup_init(c.tls, destination.handle, schema.address, c.handle, schema.address)
	if backup == 0 {
		return destination.checkResult(sqlite3.SQLITE_ERROR)
	}
	code := sqlite3.Xsqlite3_backup_step(c.tls, backup, 0) // This only takes the locks.
	if version, _ := destination.controlFile(sqlite3.SQLITE_FCNTL_DATA_VERSION, 0); code == sqlite3.SQLITE_OK && version != readVersion {
		code = sqlite3.SQLITE_BUSY
	}
	for code == sqlite3.SQLITE_OK && ctx.Err() == nil {
		code = sqlite3.Xsqlite3_backup_step(c.tls, backup, backupStepPages)
	}
	finishCode := sqlite3.Xsqlite3_backup_finish(c.tls, backup)
	switch code {
	case sqlite3.SQLITE_OK:
		return ctx.Err()
	case sqlite3.SQLITE_DONE:
		return checkCode(c.tls, finishCode)
	default:
		return destination.attachFileError(c.attachFileError(newError(c.tls, code)))
	}
}
