//go:build oldrelease

package main

import (
	"context"
	"errors"

	"github.com/gulmarfreight/callkernel"
)

func checkReady(*callkernel.Node) error { return errors.ErrUnsupported }

func isRequestExpired(callResult) bool { return false }

func initService(ctx context.Context, opened *callkernel.Node) error { return opened.InitService(ctx) }
