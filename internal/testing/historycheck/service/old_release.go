//go:build oldrelease

package main

import "github.com/gulmarfreight/callkernel"

// addReleaseSettings has no effect, since b445def9 lacks KeepOldFormats and ResultHooks.
func (*program) addReleaseSettings(*callkernel.NodeConfig) {}
