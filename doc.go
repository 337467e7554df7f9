// Package callkernel makes remote calls and cancels survive crashes, restarts and lost messages,
// so that each request takes effect exactly once.
//
// Every service instance embeds a [Kernel]. Calls, results, timers and outgoing messages live in
// the instance's own SQLite database and change in the same transaction as the service's tables.
// Instances talk to each other directly; there is no broker and no shared store.
//
// A program declares each [Method] and calls [OpenNode]. For each instance that the node runs,
// NodeConfig.Setup creates the tables with [Kernel.Migrate], and registers handlers and hooks.
//
// # Transaction functions
//
// Every function that receives a writable [Tx] runs on the instance's single writer and shares a
// commit with whatever else is ready. Such a function must be quick, must not wait for the network
// or for another transaction, and must have no effect outside its Tx: it can run more than once,
// and commits at most once. Slow or outside work belongs in a long handler, see [Method.Handle].
package callkernel
