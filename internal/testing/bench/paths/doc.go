// Package paths holds Go benchmarks of everything but the plain short call: long handlers,
// cancels, children, timers, lookups, large payloads, large databases and many peers. They use the
// public API with default settings, and read memory figures from Linux's /proc.
package paths
