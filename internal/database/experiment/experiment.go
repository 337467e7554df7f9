// Package experiment selects variants of the storage path, so that one binary can compare them.
// CALLKERNEL_EXPERIMENT lists the variants to add, and with a leading "-" those to remove; "none"
// removes all defaults. journal/ holds the results.
package experiment

import (
	"os"
	"slices"
	"strings"
)

var names = strings.Split(os.Getenv("CALLKERNEL_EXPERIMENT"), ",")

// These variants are on by default.
var (
	Fdatasync        = isEnabled("fdatasync", true)
	MergeWAL         = isEnabled("wal", true)
	MergeCheckpoint  = isEnabled("checkpoint", true)
	Preallocate      = isEnabled("preallocate", true)
	FirstSavepoint   = isEnabled("first", true)
	ReserveRowGrowth = isEnabled("reserve", true)
	OnePassSweep     = isEnabled("onepass", true)
	LateSweep        = isEnabled("late", true)
	PageCache        = isEnabled("cache", true)
	FewerLocks       = isEnabled("locks", true)
	Chunks           = isEnabled("chunks", true)
)

// MultiRow writes records with multi-row statements.
var MultiRow = isEnabled("multirow", false)

func isEnabled(name string, isDefault bool) bool {
	return slices.Contains(names, name) || isDefault && !slices.Contains(names, "none") && !slices.Contains(names, "-"+name)
}
