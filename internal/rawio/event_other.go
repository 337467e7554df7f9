//go:build !linux

package rawio

import "errors"

// Event exists only on Linux.
type Event struct{}

// OpenEvent always fails.
func OpenEvent() (*Event, error) { return nil, errors.ErrUnsupported }

// Signal does nothing.
func (*Event) Signal() {}

// WaitUntil returns at once.
func (*Event) WaitUntil(func() bool) {}

// Close does nothing.
func (*Event) Close() {}
