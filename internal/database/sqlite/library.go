package sqlite

import (
	"sync"

	"modernc.org/libc"
	sqlite3 "modernc.org/sqlite/lib"
)

// This file holds the process-wide settings, which the service's own use of the library shares.

// init makes the changes that are not thread-safe, before the service's goroutines can use the library.
// It does not initialize the library, so the service can still configure it, the page cache included.
func init() {
	sqlite3.PatchIssue199() // Corrects the page size on linux/arm64, as the module's driver does.
}

// initializeLibrary makes the changes that are safe while other goroutines use the library.
var initializeLibrary = sync.OnceValue(func() error {
	tls := libc.NewTLS()
	defer tls.Close()
	return checkCode(tls, sqlite3.Xsqlite3_initialize(tls))
})
