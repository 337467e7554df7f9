//go:build !nooptionalkey

package main

import "github.com/gulmarfreight/callkernel"

// optionalKey lets the audit make calls without a routing key.
var optionalKey = callkernel.WithOptionalRoutingKey()
