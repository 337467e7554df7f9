// Package paths holds a property test: whatever interrupts a generated handler, its surviving effects are those of one path through it.
package paths
