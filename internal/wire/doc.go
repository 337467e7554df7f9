// Package wire defines the messages between instances and their binary encoding.
//
// docs/protocol.md explains how they are used, and package transport how a connection carries frames.
//
// # Format
//
// A frame is a [Header], followed by messages up to its end. A message is a kind byte, followed by the fields that its codeFields
// method lists, in these encodings:
//
//	number, by default   unsigned varint
//	int                  zigzag varint
//	id                   8 bytes, little-endian
//	bool                 one byte, 0 or 1
//	flags                a number whose bits are the arguments of Coder.Flags, lowest first
//	text, bytes, list    a count, then the bytes or elements
//	call id, position    an epoch (id) and a number
//	method               service and name (text)
//	credit               calls and bytes (int)
//
// A message that gains fields gets a further kind or flag, so its earlier encoding stays valid. The kinds are:
//
//	1, 40, 60     Hello; with a stored drain; with the sender's clock
//	2, 24         Call; with CallTerms
//	3, 4          Cancel, Probe
//	5, 90         Refusal; with the caller's epoch (version 6)
//	6, 7          Status, Ack
//	8, 54         Demand; of a caller with spare credit
//	9, 52         Grant, Throttle
//	10, 11        Report, ReportAck
//	12, 41        Drain; for a removal
//	13, 16, 19    DrainAck, DrainNotice, DrainWait
//	14, 53        LeaseRequest; with a size
//	15            Lease
//	17, 18        Dependency, LateDependency
//	20, 21, 22    LateResult, LateAck, RecordQuery
//	23, 63, 91    RecordPage; the last one; with routing keys and labels (version 6)
//	42, 47        ShardQuery; about idempotency keys only
//	43, 46        ShardReport; after a release of shards
//	44, 45        OutcomeQuery, OutcomeReport
//	50, 51        BatchProbe, BatchProbeReply
//	61, 62        ClockQuery, ClockReport
//	64, 65        WallClockQuery, WallClockReport
//	70, 71        SignalBatch, SignalAck
//	100 to 103    PermitDemand, PermitGrant, ShareQuery, ShareReport (version 6)
//	110, 111      EffectQuery, EffectReport (version 7)
//	112           LateCancel (version 7)
//
// The header and the first two fields of Hello are the same in every version, so peers without a common one can report
// unsupported_version. A field outside its range closes the connection with malformed_frame, as do more than 65,536 messages, or lists
// that would take more than 8 MiB of memory. The directory testdata has a message of each kind and version.
//
// The shard of a routing key is its XXH64 hash modulo 1,024.
package wire
