//go:build oldrelease

package main

import (
	"errors"

	"github.com/gulmarfreight/callkernel"
)

func checkReady(*callkernel.Node) error { return errors.ErrUnsupported }

func isRequestExpired(callResult) bool { return false }
