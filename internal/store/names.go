package store

import (
	"strings"
	"unicode/utf8"

	"github.com/gulmarfreight/callkernel/internal/database"
)

func (s *Store) loadEncoding() {
	s.query(`PRAGMA encoding`, func(row database.Row) { s.isUTF16 = row.Text(0) != "UTF-8" })
}

// convertName returns the SQL value of an idempotency key or a step name. A database that the service
// created as UTF-16 converts text, and stores invalid bytes, U+FFFE and U+FFFF all as U+FFFD. Such a name
// is a blob there, so that it stays distinct from others.
func (s *Store) convertName(name string) any {
	if s.isUTF16 && (!utf8.ValidString(name) || strings.ContainsAny(name, "\ufffe\uffff")) {
		return []byte(name)
	}
	return name
}
