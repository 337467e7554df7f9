package sqlite

import (
	"modernc.org/libc"
	sqlite3 "modernc.org/sqlite/lib"
)

// EnforceForeignKeys is PRAGMA foreign_keys, except that it also takes effect inside a transaction. Prepared
// statements are compiled again when they next start.
func (c *Conn) EnforceForeignKeys(isEnforced bool) error {
	arguments := c.tls.Alloc(2 * wordBytes)
	defer c.tls.Free(2 * wordBytes)
	values := libc.VaList(arguments, libc.Bool32(isEnforced), uintptr(0))
	return checkCode(c.tls, sqlite3.Xsqlite3_db_config(c.tls, c.handle, sqlite3.SQLITE_DBCONFIG_ENABLE_FKEY, values))
}
