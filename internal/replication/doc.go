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
//
// A change is split into entries of at most 64 KiB, and those of 4 KiB or more are compressed with S2. A change of more than 8 MiB
// is proposed in slices of 2 MiB, each after the previous one has a majority, so that the node's other groups commit in between
// (part_files.go). It takes effect with its last slice. After an election, a leader that still has the transaction sends it again,
// and otherwise every replica discards the slices.
//
// These files begin with a description of their mechanism or format. The directory testdata has an example of each record and
// message.
//
//	log_writer.go, log_format.go  the two files of the log, and their rotation
//	message.go, peer.go           the frames between nodes, and their connections
//	shipping.go                   which follower gets an entry at once
//	election.go, timeouts.go      when a leader is replaced, also under overload
//	cold_start.go, membership.go  starts without a restart proof; demotion and replacement
//	snapshot.go                   copies of a database that is in use
//	health.go, quiescence.go      slow nodes, and idle ones
package replication
