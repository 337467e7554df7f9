// Package undo restores the protocol's variables when a database transaction is rolled back.
//
// A variable that a transaction changes, and that is not part of a record, is a [Value]. Its only setter
// needs the transaction's [Log], so the undo cannot be forgotten.
package undo

import "slices"

// Log holds the inverses of the changes of the current transaction. The zero value is empty.
type Log struct{ inverses []func() }

// Add registers the inverse of a change that a [Value] cannot express, such as an insertion into a map.
func (l *Log) Add(inverse func()) { l.inverses = append(l.inverses, inverse) }

// Len returns the number of changes since the last Commit or Rollback.
func (l *Log) Len() int { return len(l.inverses) }

// Commit keeps the changes.
func (l *Log) Commit() { l.inverses = nil }

// Rollback reverts the changes, newest first.
func (l *Log) Rollback() {
	for _, inverse := range slices.Backward(l.inverses) {
		inverse()
	}
	l.inverses = nil
}

// Value is a variable that a rollback restores. The zero value holds the zero T. What a T refers to must be
// replaced, never modified.
type Value[T any] struct{ current T }

// NewValue returns a Value that holds initial.
func NewValue[T any](initial T) Value[T] { return Value[T]{initial} }

// Get returns the current value.
func (v *Value[T]) Get() T { return v.current }

// Set changes the value in the transaction of log.
func (v *Value[T]) Set(log *Log, value T) {
	previous := v.current
	log.Add(func() { v.current = previous })
	v.current = value
}
