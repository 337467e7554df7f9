// Package replication keeps copies of each instance's database on several nodes of its service.
//
// Each instance has one Raft group, whose entries are the changed bytes of its commits. A Node runs the groups
// of one process. They share one log, which is the only file that a commit syncs, and one connection per peer.
// The node that leads a group lends the database to an engine through a Writer. The others apply its changes.
//
// Invariants, which the package's simulation checks:
//
//  1. Writer.Commit succeeds only for a change that is synced on a majority of the voters and on this node.
//  2. A database contains committed changes only, and a Writer starts from all of them.
//  3. Writer.Confirm succeeds only if the Writer's database had every change that was committed before the call.
//  4. A replica takes no part in Raft until the other voters have confirmed its term and log (confirmation.go), or its
//     host has proved that the log is complete (restart_proof.go). So the first three hold if a minority of the
//     replicas is lost, rolled back, cloned or damaged.
//  5. A group forms once (formation.go).
//
// One mutex guards a Node and its groups. It is released for file I/O and for waits.
package replication
