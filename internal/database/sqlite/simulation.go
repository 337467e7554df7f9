package sqlite

import (
	"math"
	"math/rand/v2"
	"time"
	"unsafe"

	"modernc.org/libc"
	sqlite3 "modernc.org/sqlite/lib"
)

// Simulation replaces the clock and the random numbers that SQL sees.
type Simulation struct {
	GetTime func() time.Time
	Random  rand.Source
}

func handleCurrentTime(_ *libc.TLS, vfsAddress, output uintptr) int32 {
	const unixEpochJulianMilliseconds = 210_866_760_000_000
	c, _, _ := findVFS(vfsAddress)
	*getPointer[int64](output) = unixEpochJulianMilliseconds + c.options.Simulation.GetTime().UnixMilli()
	return sqlite3.SQLITE_OK
}

// replaceRandomFunctions overrides random and randomblob, whose generator is shared by the process.
func (c *Conn) replaceRandomFunctions() error {
	for argumentCount, text := range []string{"random", "randomblob"} {
		name, err := c.allocateText(text)
		if err != nil {
			return err
		}
		const flags = sqlite3.SQLITE_UTF8 | sqlite3.SQLITE_INNOCUOUS
		code := sqlite3.Xsqlite3_create_function(c.tls, c.handle, name, int32(argumentCount), flags, c.vfs, getFunctionAddress(drawRandomValue), 0, 0)
		if err := c.checkResult(code); err != nil {
			return err
		}
	}
	return nil
}

func drawRandomValue(tls *libc.TLS, context uintptr, argumentCount int32, arguments uintptr) {
	c, _, _ := findVFS(sqlite3.Xsqlite3_user_data(tls, context))
	random := c.options.Simulation.Random
	if argumentCount == 0 {
		sqlite3.Xsqlite3_result_int64(tls, context, max(int64(random.Uint64()), -math.MaxInt64)) // abs fails for the lowest integer.
		return
	}
	length := max(sqlite3.Xsqlite3_value_int(tls, *getPointer[uintptr](arguments)), 1)
	address := sqlite3.Xsqlite3_malloc(tls, length)
	if address == 0 {
		sqlite3.Xsqlite3_result_error_nomem(tls, context)
		return
	}
	defer sqlite3.Xsqlite3_free(tls, address)
	blob := unsafe.Slice(getPointer[byte](address), length)
	for index := range blob {
		blob[index] = byte(random.Uint64())
	}
	sqlite3.Xsqlite3_result_blob(tls, context, address, length, sqlite3.SQLITE_TRANSIENT)
}
