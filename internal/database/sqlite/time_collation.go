package sqlite

import (
	"strings"
	"time"
	"unsafe"

	"modernc.org/libc"
	sqlite3 "modernc.org/sqlite/lib"
)

// TimeCollation is like BINARY, except that the texts of one UTC time are equal: with "+00:00", and as SQLite's date functions write it.
const TimeCollation = "callkernel_time"

func (c *Conn) addTimeCollation() error {
	name, err := c.allocateText(TimeCollation)
	if err != nil {
		return err
	}
	return c.checkResult(sqlite3.Xsqlite3_create_collation(c.tls, c.handle, name, sqlite3.SQLITE_UTF8, 0, getFunctionAddress(compareTimeTexts)))
}

func compareTimeTexts(_ *libc.TLS, _ uintptr, leftBytes int32, left uintptr, rightBytes int32, right uintptr) int32 {
	leftText, rightText := unsafe.String(getPointer[byte](left), leftBytes), unsafe.String(getPointer[byte](right), rightBytes)
	return int32(strings.Compare(shortenTimeText(leftText), shortenTimeText(rightText)))
}

// shortenTimeText removes the trailing parts of a time that are zero.
func shortenTimeText(text string) string {
	if len(text) <= len(time.DateOnly) || text[4] != '-' || text[7] != '-' {
		return text
	}
	if len(text) == len(time.DateTime+".000") && text[len(time.DateTime)] == '.' {
		text = strings.TrimSuffix(strings.TrimRight(text, "0"), ".")
	} else if len(text) >= len(time.DateTime+"+00:00") {
		text = strings.TrimSuffix(text, "+00:00")
	}
	if len(text) == len(time.DateTime) {
		text = strings.TrimSuffix(text, ":00")
	}
	return strings.TrimSuffix(text, " 00:00")
}
