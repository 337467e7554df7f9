//go:build legacy

// The releases before b70e4a4 have no nodes, labels or signals.

package main

import (
	"context"
	"errors"

	ck "github.com/gulmarfreight/callkernel"
)

var openNode = openKernel

func buildLabelOptions(map[string]string) []ck.CallOption { return nil }

func sendSignal(context.Context, *ck.Tx, ck.CallID, command) error { return errors.ErrUnsupported }

func executeSignalStep(context.Context, *ck.Run, Step, *[]string) error { return errors.ErrUnsupported }

func executeNodeCommand(context.Context, command, ck.CallID) (any, error) {
	return nil, errors.ErrUnsupported
}
