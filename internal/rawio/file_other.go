//go:build !linux

package rawio

import "errors"

// DirectFile exists only on Linux.
type DirectFile struct{}

// OpenDirectFile returns errors.ErrUnsupported.
func OpenDirectFile(string) (*DirectFile, error) { return nil, errors.ErrUnsupported }

// WriteSynced returns errors.ErrUnsupported.
func (*DirectFile) WriteSynced([]byte, int64) error { return errors.ErrUnsupported }

// Close does nothing.
func (*DirectFile) Close() error { return nil }
