package sqlite

import (
	"bytes"

	"modernc.org/libc"
	sqlite3 "modernc.org/sqlite/lib"
)

// Row is the current row of a statement. NULL reads as the zero value.
type Row struct {
	tls    *libc.TLS
	handle uintptr
}

// Int returns the column at index as an integer.
func (r Row) Int(index int) int64 {
	return sqlite3.Xsqlite3_column_int64(r.tls, r.handle, int32(index))
}

// Bytes returns a copy of the column at index, or nil if it is empty.
func (r Row) Bytes(index int) []byte { return bytes.Clone(r.borrowBytes(index)) }

// Text returns the column at index as text.
func (r Row) Text(index int) string {
	address := sqlite3.Xsqlite3_column_text(r.tls, r.handle, int32(index))
	return string(getBytes(address, r.getLength(index)))
}

// Value returns the column at index in its storage class: int64, float64, string, []byte or nil.
func (r Row) Value(index int) any {
	switch sqlite3.Xsqlite3_column_type(r.tls, r.handle, int32(index)) {
	case sqlite3.SQLITE_INTEGER:
		return r.Int(index)
	case sqlite3.SQLITE_FLOAT:
		return sqlite3.Xsqlite3_column_double(r.tls, r.handle, int32(index))
	case sqlite3.SQLITE_TEXT:
		return r.Text(index)
	case sqlite3.SQLITE_BLOB:
		return append([]byte{}, r.borrowBytes(index)...)
	default:
		return nil
	}
}

func (r Row) borrowBytes(index int) []byte {
	address := sqlite3.Xsqlite3_column_blob(r.tls, r.handle, int32(index))
	return getBytes(address, r.getLength(index))
}

func (r Row) getLength(index int) int {
	return int(sqlite3.Xsqlite3_column_bytes(r.tls, r.handle, int32(index)))
}
