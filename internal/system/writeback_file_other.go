//go:build !linux

package system

import "github.com/gulmarfreight/callkernel/internal/base"

// EnableWriteback returns file, since only Linux can start writeback without waiting for it.
func EnableWriteback(file base.File) base.File { return file }
