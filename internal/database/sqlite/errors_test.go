package sqlite

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"modernc.org/libc"
	sqlite3 "modernc.org/sqlite/lib"
)

func TestFullWALIndexIsRecognizedAndStaysAnIOError(t *testing.T) {
	tls := libc.NewTLS()
	defer tls.Close()
	for errno, expected := range map[syscall.Errno]bool{syscall.ENOSPC: true, syscall.EDQUOT: true, syscall.EIO: false} {
		*getErrno(tls) = int32(errno)
		err := newError(tls, sqlite3.SQLITE_IOERR_SHMSIZE)
		assert.Equal(t, expected, IsWALIndexFull(err), errno)
		assert.Equal(t, ClassIO, GetClass(err), errno)
	}
}

func TestReadFailureInRollbackDoesNotHideFullDisk(t *testing.T) {
	var conn Conn
	code := conn.convertFileError(syscall.ENOSPC, sqlite3.SQLITE_IOERR_WRITE)
	conn.convertFileError(syscall.EIO, sqlite3.SQLITE_IOERR_READ)
	err := conn.attachFileError(&Error{ExtendedCode: code})
	assert.False(t, IsStatementFailure(err))
	assert.ErrorIs(t, err, syscall.ENOSPC)
}
