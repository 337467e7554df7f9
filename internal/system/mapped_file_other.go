//go:build !linux

package system

import "github.com/gulmarfreight/callkernel/internal/base"

// OpenMappedFile opens an ordinary file, since only Linux can make the pages of a mapping writable in advance.
func OpenMappedFile(path string, hooks base.FileHooks, _ *SyncTracker) (base.File, error) {
	return NewFileSystem(hooks).OpenFile(path)
}
