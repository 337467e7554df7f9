//go:build !oldrelease

package main

import "github.com/gulmarfreight/callkernel"

// optionalKey lets the audit make calls without a routing key.
var optionalKey = callkernel.WithOptionalRoutingKey()

func checkReady(opened *callkernel.Node) error { return opened.CheckReady() }

func isRequestExpired(result callResult) bool { return result.IsRequestExpired }
