// Package store holds the kernel's schema and SQL, and implements record.Storage.
//
// schema.sql has the first tables, and layout.go the encoding of their binary bodies.
//
// # Tables
//
// Every name has the prefix callkernel_. Tables that later formats have added are declared beside their code.
//
//	meta, epochs               the format version, identity, fence and shards; the commits of each Open
//	records                    calls, runs and one row per commit, which holds that commit's channel changes and acks
//	open_packs, closed_packs   about 24 KiB of short records of one large commit; a row in records supersedes a pack
//	payloads                   requests and responses over 1 KiB, in chunks of 250 KiB
//	channels                   per peer incarnation: its position, the last sequence number sent, and the set received
//	resident                   older records that Open must load
//	evicted, evicted_counts    waiting runs and long-running calls that Open does not load
//	backlog, ordering, timers, children, fairness
//	                           indexes of the calls that wait on disk
//	callees, shard_runs        calls that keep a callee from being removed; open keyed records of release b445def9
//	steps, signals, callbacks  saved steps and step errors; signals; the hashes of callback tokens
//	key_log, key_index         the 128-bit hashes of idempotency keys, and an index that lacks at most the latest 65,536
//	keys                       keys that outlast their position in key_log, and those of formats 1 and 2
//	summaries                  calls that only their idempotency key keeps
//	discarded                  the ids of rolled-back calls, at about 20 bytes per range and for ever
//	holds, rate_limits         held runs and pauses; the instance's share and used permits of each rate limit
//	search_blocks, search_entries
//	                           the hashes of labels, routing keys and idempotency keys
//	failures, failed_runs, compensations
//	                           what a re-drive needs
//	released_compensations     compensations that expired unsettled, at about 30 bytes each and for ever
//	repairs                    the repairs that have committed
//	plain_times                no rows; it exists once time arguments have no suffix
//	segments, expiry           the schedule of GC
//
// # Segments and GC
//
// A segment is a range of commits. It ends after 2,048 record writes or 3 MiB, or after a sixteenth of Retention or RetentionBytes.
// Only then are channels and resident updated, so a small commit usually changes one page. Open reads those two tables and at most the
// last two segments, however many finished records exist.
//
// GC deletes at most one segment per commit. Retention counts from the commit that closed a record, which stays while it is open, awaits
// an ack, has a pending hook or belongs to an open parent. A failed call, and a child of a failed run, first stays for FailureRetention.
// Channels are never deleted, so a duplicate is refused after any delay. All retentions and RejectionTimeout count the monotonic time in
// which the instance runs, so a crash or failover extends them, by up to 16 minutes.
//
// A summary has a 64-bit fingerprint of the request's value, which survives added, reordered and renamed fields, and up to 12 bytes per
// field, which cover removed ones. A call stays whole if it has failed, is from before format 6, or has a codec other than JSONCodec or
// BytesCodec. It also does if its request has an interface type, an embedded pointer that is nil or points to a zero struct, over 256
// field paths, a map with its own MarshalJSON, or a struct with or behind one.
//
// # Formats
//
//   - Format 5 adds payload envelopes and the gaps of schedules.
//   - Format 6 adds summaries.
//   - Format 7 adds the hooks that a call or run needs, and what replays and re-drives need: the order of steps, a run's number of children,
//     those that it stopped waiting for, the failures that it got and returned, the calls that OnAbort submitted to other instances, a
//     failed run's DisableCancel, effect and incarnation, and the executable under which evicted runs wait for signals.
//   - Format 8 adds the deadline clock, holds, pauses, callbacks, purges, priorities, the marks of early results, and whether a run is a child.
//
// internal/apitest/testdata/format-N has databases of each format with open records of every kind.
package store
