//go:build !oldrelease

package main

import (
	"context"

	"github.com/gulmarfreight/callkernel"
)

func checkReady(opened *callkernel.Node) error { return opened.CheckReady() }

func isRequestExpired(result callResult) bool { return result.IsRequestExpired }

func initService(ctx context.Context, opened *callkernel.Node) error {
	_, err := opened.InitService(ctx, callkernel.InitOptions{})
	return err
}
