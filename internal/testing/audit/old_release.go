//go:build oldrelease

package main

import (
	"context"

	"github.com/gulmarfreight/callkernel"
)

func initService(ctx context.Context, opened *callkernel.Node) error { return opened.InitService(ctx) }
