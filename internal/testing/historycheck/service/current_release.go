//go:build !oldrelease

package main

import (
	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/historycheck/history"
)

func (p *program) addReleaseSettings(config *callkernel.NodeConfig) {
	config.KeepOldFormats = p.KeepOldFormats
	config.ResultHooks = []callkernel.AnyMethod{getMethod(history.East, history.PostWithHook), getMethod(history.West, history.PostWithHook)}
}
