package base

import "errors"

// ErrFailedCalls is wrapped by the error of a drain that has nothing else left.
var ErrFailedCalls = errors.New("failed calls that can be re-driven")

// ErrStoredKeys is wrapped by the error of a drain that is refused because the removal would delete idempotency keys.
var ErrStoredKeys = errors.New("idempotency keys that have not expired")
