// Package archive stores the commits of a service's instances outside its nodes, and restores any of their states
// (docs/backups.md, journal/archive.md).
//
// An Archiver belongs to a node, and runs a Shipper for each instance that is active there. A Reader needs only the Store.
//
// Terms:
//   - A history is a sequence of commits with increasing log indexes. A restore, a forced replica, a successor or a rolled-back disk
//     begins another one, with a higher ordinal.
//   - A segment holds the commits of a range of indexes. A chain is a sequence of segments without a gap.
//   - A base is a copy of the database's pages, read while commits continue. The commits of its period make it consistent.
//   - A mark says that an instance has had no further commit until a time.
//
// Invariants:
//  1. An object holds only committed data, and its name states its history and indexes. So two nodes that write at the same time, such as
//     a deposed leader and its successor, store overlapping truths, and neither needs a lock or a conditional write.
//  2. Except at the origin of a chain, a segment begins where a stored one ends.
//  3. The manifest of a base is stored after its pages and after the segments that make it consistent, and is deleted before them.
//  4. The time of a commit is one at which it had been committed, by the clock of a node. Only the choice of a state and the retention
//     depend on it.
package archive
