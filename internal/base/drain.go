package base

import "errors"

// ErrFailedCalls is wrapped by the error of a drain that has nothing else left.
var ErrFailedCalls = errors.New("failed calls that can be re-driven")

// ErrStoredKeys is wrapped by the error of a drain that is refused because the removal would delete idempotency keys.
var ErrStoredKeys = errors.New("idempotency keys that have not expired")

// NewEarlyRemovalError refuses to remove the drained instance from its lock while its database cannot store that removal.
func NewEarlyRemovalError(instance string) error {
	return Errorf(CodeInvalidArgument, "instance %s is drained but not removed, because only database format 8 makes a drain final. Upgrade "+
		`every node of its service, without KeepOldFormats, and repeat "callkernel drain %[1]s"; or pass --undo`, instance)
}
