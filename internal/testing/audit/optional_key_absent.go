//go:build nooptionalkey

package main

import "github.com/gulmarfreight/callkernel"

// optionalKey has no effect, since a release without WithOptionalRoutingKey requires no routing key.
var optionalKey = callkernel.WithCodec(nil)
