//go:build oldrelease

package main

import (
	"errors"

	"github.com/gulmarfreight/callkernel"
)

// optionalKey has no effect, since b70e4a4 requires no routing key.
var optionalKey = callkernel.WithCodec(nil)

func checkReady(*callkernel.Node) error { return errors.ErrUnsupported }

func isRequestExpired(callResult) bool { return false }
