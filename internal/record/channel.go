package record

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// ChannelID numbers the channel records of one database from 1.
type ChannelID uint32

// ChannelRecord holds both directions of the channel to one incarnation of a peer. It is never
// deleted.
type ChannelRecord struct {
	ID          ChannelID
	Peer        string
	Incarnation base.Incarnation
	// Position is the peer's latest commit that this instance has seen.
	Position base.Position
	// LastSequence belongs to the last call that was bound to the peer.
	LastSequence wire.Sequence
	// Received holds the sequence number of every call that was ever received from the peer.
	Received SequenceSet
	// Retired says that either incarnation was replaced, or that the peer's was declared lost.
	Retired bool
	// Predecessor is the earlier incarnation of this instance to which the channel belongs, or 0.
	Predecessor base.Incarnation
	// Service is the peer's service. It is empty until the first session of wire version 3 or later.
	Service string
	Drain   wire.DrainState
	// RemovedOnNode is set only by release b445def9, which let a drained name return.
	RemovedOnNode string
	// HasListedRecords says that a finished recovery of this incarnation has read the peer's records of all predecessors. It needs Format7.
	HasListedRecords bool
	// UpdatedAt is the local commit that last stored the record.
	UpdatedAt base.RecordID
}

// Binding identifies a call at its callee, also after the run is gone.
type Binding struct {
	ChannelTag uint64
	Sequence   wire.Sequence
}
