//go:build oldrelease

package main

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/gulmarfreight/callkernel"
)

// The build for an old release only runs an instance from Open, and has no replicas, signals, schedules or queries.

func (*application) runNode(context.Context, *callkernel.Directory) error {
	return errors.ErrUnsupported
}
func (*application) reportKernelStats(context.Context)                       {}
func (*application) registerWorkflowHandlers()                               {}
func (*application) runWorkflowClient(context.Context, string, *atomic.Bool) {}
func (*application) runQueryClient(context.Context, string, *atomic.Bool)    {}
func (*cluster) startDiscovery() error                                       { return errors.ErrUnsupported }
func getShard(string) int                                                    { return 0 }
func isLinearizable([]event) bool                                            { return false }

// optionalKey has no effect, since an old release requires no routing key.
var optionalKey = callkernel.WithCodec(nil)
