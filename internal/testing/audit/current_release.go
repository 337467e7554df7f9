//go:build !oldrelease

package main

import "github.com/gulmarfreight/callkernel"

func checkReady(opened *callkernel.Node) error { return opened.CheckReady() }

func isRequestExpired(result callResult) bool { return result.IsRequestExpired }
