package sqlite

import (
	"errors"

	"modernc.org/libc"
	sqlite3 "modernc.org/sqlite/lib"
)

// EnforceForeignKeys is PRAGMA foreign_keys, except that it also takes effect inside a transaction. Prepared
// statements are compiled again when they next start.
func (c *Conn) EnforceForeignKeys(isEnforced bool) error {
	return c.setOption(sqlite3.SQLITE_DBCONFIG_ENABLE_FKEY, isEnforced)
}

// EnforcesForeignKeys returns the setting of EnforceForeignKeys.
func (c *Conn) EnforcesForeignKeys() bool {
	return getPointer[sqlite3.Tsqlite3](c.handle).Fflags&sqlite3.SQLITE_ForeignKeys != 0
}

// EnableTriggers is like EnforceForeignKeys. Temporary triggers always fire.
func (c *Conn) EnableTriggers(isEnabled bool) error {
	return c.setOption(sqlite3.SQLITE_DBCONFIG_ENABLE_TRIGGER, isEnabled)
}

// RunWithWritableSchema suspends the defensive mode while fn runs, so that it can change sqlite_schema and the schema version.
func (c *Conn) RunWithWritableSchema(fn func() error) error {
	setWritable := func(isWritable bool) error {
		return errors.Join(c.setOption(sqlite3.SQLITE_DBCONFIG_DEFENSIVE, !isWritable), c.setOption(sqlite3.SQLITE_DBCONFIG_WRITABLE_SCHEMA, isWritable))
	}
	err := setWritable(true)
	if err == nil {
		err = fn()
	}
	return errors.Join(err, setWritable(false))
}

func (c *Conn) setOption(option int32, isEnabled bool) error {
	arguments := c.tls.Alloc(2 * wordBytes)
	defer c.tls.Free(2 * wordBytes)
	values := libc.VaList(arguments, libc.Bool32(isEnabled), uintptr(0))
	return checkCode(c.tls, sqlite3.Xsqlite3_db_config(c.tls, c.handle, option, values))
}
