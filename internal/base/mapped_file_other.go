//go:build !linux

package base

// OpenMappedFile opens an ordinary file, since only Linux can make the pages of a mapping writable in advance.
func OpenMappedFile(path string, hooks FileHooks, _ *SyncTracker) (File, error) {
	return NewSystemFileSystem(hooks).OpenFile(path)
}
