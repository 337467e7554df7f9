package sqlite

import (
	"unsafe"

	"modernc.org/libc"
	sqlite3 "modernc.org/sqlite/lib"

	"github.com/gulmarfreight/callkernel/internal/directory"
)

// AddShardFunction defines the SQL function callkernel_shard(key) on c, which returns the shard of a routing key. A
// number counts as its text, and NULL gives NULL.
//
// The schema cannot refer to the function, since other programs could then no longer use the table.
func (c *Conn) AddShardFunction() error {
	var name buffer
	defer name.free(c.tls)
	if err := name.setText(c.tls, "callkernel_shard"); err != nil {
		return err
	}
	const flags = sqlite3.SQLITE_UTF8 | sqlite3.SQLITE_DETERMINISTIC | sqlite3.SQLITE_DIRECTONLY
	return c.checkResult(sqlite3.Xsqlite3_create_function(c.tls, c.handle, name.address, 1, flags, 0, getFunctionAddress(computeShard), 0, 0))
}

func computeShard(tls *libc.TLS, context uintptr, _ int32, arguments uintptr) {
	value := *getPointer[uintptr](arguments)
	if sqlite3.Xsqlite3_value_type(tls, value) == sqlite3.SQLITE_NULL {
		return
	}
	text := sqlite3.Xsqlite3_value_text(tls, value) // It must precede the length, which depends on the conversion.
	key := unsafe.String(getPointer[byte](text), sqlite3.Xsqlite3_value_bytes(tls, value))
	sqlite3.Xsqlite3_result_int(tls, context, int32(directory.GetShard(key)))
}
