package wire

import (
	"cmp"
	"math"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/binenc"
)

// ScheduleCursor says how far a schedule of a service has been executed.
type ScheduleCursor struct {
	Name string
	// Fingerprint is a hash of the cron expression and the time zone.
	Fingerprint uint64
	// Through is the time up to which each tick was fired or skipped.
	Through base.WallTime
}

// CodeScheduleCursor is part of the wire format and of the storage format.
func CodeScheduleCursor(c *binenc.Coder, cursor *ScheduleCursor) {
	binenc.String(c, &cursor.Name)
	binenc.Fixed64(c, &cursor.Fingerprint)
	binenc.Int(c, &cursor.Through)
}

func checkScheduleCursors(cursors []ScheduleCursor) error {
	// The factor leaves room for the cursors of removed schedules.
	err := checkRange("Schedules length", len(cursors), 0, 64*base.MaxSchedules)
	for index := 0; index < len(cursors) && err == nil; index++ {
		err = cmp.Or(
			checkRange("ScheduleCursor.Name length", len(cursors[index].Name), 0, base.MaxNameBytes),
			checkRange("ScheduleCursor.Through", cursors[index].Through, 0, math.MaxInt64))
	}
	return err
}
