package record

import (
	"github.com/gulmarfreight/callkernel/internal/base"
)

// Meta is the durable state of the instance itself.
type Meta struct {
	Instance    string
	Incarnation base.Incarnation
	// Predecessors are the earlier incarnations of the instance, which this one replaces.
	Predecessors []base.Incarnation
	// FileIdentity identifies the file in which the database was last trusted.
	FileIdentity string
	// Confirmed says that a witness knew of no other incarnation.
	Confirmed bool
	// Fence explains how the database was proven to have lost commits, or is empty.
	Fence    string
	Draining bool
	// Running is set from Start until a clean shutdown.
	Running bool
	// UncleanExits counts the consecutive processes that died soon after Start.
	UncleanExits int
	// InQuietPeriod says that no function that is suspected of killing the process is running.
	InQuietPeriod bool
	// FunctionStoppedAt is when such a function was last stopped, or 0 after a crash in a quiet period.
	FunctionStoppedAt base.WallTime
}
