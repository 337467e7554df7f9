package sqlite

import (
	"sync/atomic"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// FileHooks is the argument of InterceptFiles.
type FileHooks = base.FileHooks

var fileHooks atomic.Pointer[FileHooks]

// InterceptFiles applies hooks to every database that this process opens afterwards. New code uses
// base.Environment.FileHooks.
func InterceptFiles(hooks FileHooks) { fileHooks.Store(&hooks) }

// GetInterceptedHooks returns the argument of InterceptFiles, or nil.
func GetInterceptedHooks() *FileHooks { return fileHooks.Load() }
