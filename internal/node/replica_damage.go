package node

import (
	"errors"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/store"
)

// isReplicaDamaged reports whether err says that the files of a replica are damaged, so that the copy of another has to replace them.
// Inconsistent rows are the same in every replica, and an application can give its own errors any code.
func isReplicaDamaged(err error) bool {
	return base.GetCode(err) == base.CodeCorrupt && !errors.Is(err, store.ErrInconsistent) && !base.IsApplicationError(err)
}
