//go:build oldrelease

package main

import (
	"context"

	"github.com/gulmarfreight/callkernel"
)

func initService(ctx context.Context, opened *callkernel.Node) error { return opened.InitService(ctx) }

// declareResultHooks has no effect, since b445def9 lacks NodeConfig.ResultHooks.
func declareResultHooks(*callkernel.NodeConfig) {}
