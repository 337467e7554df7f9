//go:build oldrelease

package main

import (
	"context"
	"errors"

	"github.com/gulmarfreight/callkernel"
)

// The build for an old release only runs an instance from Open, and has no replicas to report.

func (*application) runNode(context.Context, *callkernel.Directory) error {
	return errors.ErrUnsupported
}
func (*application) reportKernelStats(context.Context) {}
func isLinearizable([]event) bool                      { return false }
