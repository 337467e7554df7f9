package sqlite

import (
	"modernc.org/libc"
	sqlite3 "modernc.org/sqlite/lib"
)

// GetColumnNames returns the names of the result columns.
func (s *Statement) GetColumnNames() []string {
	names := make([]string, sqlite3.Xsqlite3_column_count(s.conn.tls, s.handle))
	for index := range names {
		names[index] = libc.GoString(sqlite3.Xsqlite3_column_name(s.conn.tls, s.handle, int32(index)))
	}
	return names
}

// GetDeclaredType returns a result column's type as its table declares it, or "" for an expression.
func (s *Statement) GetDeclaredType(index int) string {
	return libc.GoString(sqlite3.Xsqlite3_column_decltype(s.conn.tls, s.handle, int32(index)))
}

// GetInt returns the column at index as an integer.
func (s *Statement) GetInt(index int) int64 {
	return sqlite3.Xsqlite3_column_int64(s.conn.tls, s.handle, int32(index))
}

// GetText returns the column at index as text.
func (s *Statement) GetText(index int) string {
	address := sqlite3.Xsqlite3_column_text(s.conn.tls, s.handle, int32(index))
	return string(getBytes(address, s.getLength(index)))
}

// GetValue returns the column at index in its storage class: int64, float64, string, []byte or nil.
func (s *Statement) GetValue(index int) any {
	switch sqlite3.Xsqlite3_column_type(s.conn.tls, s.handle, int32(index)) {
	case sqlite3.SQLITE_INTEGER:
		return s.GetInt(index)
	case sqlite3.SQLITE_FLOAT:
		return sqlite3.Xsqlite3_column_double(s.conn.tls, s.handle, int32(index))
	case sqlite3.SQLITE_TEXT:
		return s.GetText(index)
	case sqlite3.SQLITE_BLOB:
		return append([]byte{}, s.BorrowBytes(index)...)
	default:
		return nil
	}
}

// BorrowBytes returns the column at index. The slice is valid until the next use of the statement.
func (s *Statement) BorrowBytes(index int) []byte {
	address := sqlite3.Xsqlite3_column_blob(s.conn.tls, s.handle, int32(index))
	return getBytes(address, s.getLength(index))
}

func (s *Statement) getLength(index int) int {
	return int(sqlite3.Xsqlite3_column_bytes(s.conn.tls, s.handle, int32(index)))
}
