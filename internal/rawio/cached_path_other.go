//go:build !linux

package rawio

import "io/fs"

// CachedPath works only on Linux.
type CachedPath struct{}

// NewCachedPath ignores its arguments.
func NewCachedPath(string, fs.FileInfo) CachedPath { return CachedPath{} }

// IsSameFile always returns false.
func (CachedPath) IsSameFile() bool { return false }
