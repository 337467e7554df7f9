package base

import "errors"

// ErrFailedCalls is wrapped by the error of a drain that has nothing else left.
var ErrFailedCalls = errors.New("failed calls that can be re-driven")
