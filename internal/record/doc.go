// Package record defines the durable state of an instance, and the interface through which the protocol
// reads and writes it. Package protocol edits records and package store encodes them; neither imports the other.
//
// A copy of a record by assignment is a snapshot: whatever a record refers to (slices, maps, pointers) is
// replaced, never modified. A rollback relies on that.
package record
