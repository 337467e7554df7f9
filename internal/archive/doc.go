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
//   - A mark says that an instance has had no further commit until a time. A majority has confirmed its leader after that time.
//   - A discontinuity says that the times of commits jump at an index. A span is the part of a history between two of them.
//
// Invariants:
//  1. An object holds only committed data, and its name states its history and indexes. So two nodes that write at the same time, such as
//     a deposed leader and its successor, store overlapping truths, and neither needs a lock or a conditional write.
//  2. Except at the origin of a chain, a segment begins where a stored one ends.
//  3. The manifest of a base is stored after its pages and after the segments that make it consistent, and is deleted before them.
//  4. The time of a commit is that of its proposal, by its leader's clock, or a later one if that leader had no archive. Only the choice
//     of a state and the retention depend on it. A discontinuity is stored before the segment that has the commit after it.
//  5. No history begins while another node extends the latest one (other_writers.go).
//
// names.go has the names of the objects, and object.go their encoding. Encryption hides neither names, sizes nor times, and with a key
// file, an object that is not encrypted is refused. The directory testdata has archives of released builds, which never change.
//
// A segment has about 2 MiB at most, or one commit of up to 8 MiB. A base is read in parts of 4 MiB, at up to 64 MiB/s per node. A new one
// follows once the later segments exceed both the database and 64 MiB, at most every 10 minutes; a segment counts 16 KiB more for its
// request. One also follows a gap, a change of the key, and any commit once the latest base is a day or half of the retention old.
//
// A leader keeps the entries that the archive lacks on all replicas, and its successor continues at the end of the last stored segment.
// Marks reveal a lost end, so a node keeps its last one before a gap or a new history for the retention. An instance's objects are
// deleted once the service has lacked it for as long, unless a node still lists it. A restore verifies each page, the sequence of the
// commits, and the checksum of the whole database.
package archive
