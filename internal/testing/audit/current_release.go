//go:build !oldrelease

package main

import (
	"context"

	"github.com/gulmarfreight/callkernel"
)

func initService(ctx context.Context, opened *callkernel.Node) error {
	_, err := opened.InitService(ctx, callkernel.InitOptions{})
	return err
}

func declareResultHooks(config *callkernel.NodeConfig) {
	for _, method := range methods {
		config.ResultHooks = append(config.ResultHooks, method)
	}
}
