package wire

import (
	"cmp"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/binenc"
	"github.com/gulmarfreight/callkernel/internal/directory"
)

// DrainState is what an instance has stored of a peer's drain. The numbers are stored and sent.
type DrainState uint8

// The drain states.
const (
	NotDrained DrainState = 0
	// Drained says that the peer has finished its drain, and that nothing was open between the two.
	Drained DrainState = 1
	// DrainedAndRemoved says that the peer has left the directory since.
	DrainedAndRemoved DrainState = 2
)

// ShardQuery asks for a ShardReport. Only release b445def9 claims shards with it.
type ShardQuery struct {
	// Nonce identifies the claim.
	Nonce uint64
	// IsKeyQuery says that the sender claims nothing, and needs only ShardReport.HasKeys.
	IsKeyQuery bool
}

// ShardReport answers a ShardQuery from the committed state.
type ShardReport struct {
	Nonce uint64
	// Held has the shards of the asker's service that the sender owns or has claimed.
	Held directory.ShardSet
	// Instances lists the instances of that service that the sender has met, and that were neither drained nor retired.
	Instances []string
	// Schedules is set only by release b445def9, and is ignored.
	Schedules []ScheduleCursor
	// Released has the shards that the sender has ever given up. HasKeys says that it still has
	// idempotency keys from before its latest release.
	Released directory.ShardSet
	HasKeys  bool
}

func (m *ShardQuery) getKind() messageKind {
	if m.IsKeyQuery {
		return kindKeyQuery
	}
	return kindShardQuery
}

func (m *ShardReport) getKind() messageKind {
	if m.HasKeys || !m.Released.IsEmpty() {
		return kindShardReportAfterRelease
	}
	return kindShardReport
}

func (m *ShardQuery) codeFields(c binenc.Coder) binenc.Coder {
	binenc.Fixed64(&c, &m.Nonce)
	return c
}

func (m *ShardReport) codeFields(c binenc.Coder) binenc.Coder {
	binenc.Fixed64(&c, &m.Nonce)
	c.Array(m.Held[:])
	binenc.Slice(&c, &m.Instances, binenc.String)
	binenc.Slice(&c, &m.Schedules, CodeScheduleCursor)
	if m.getKind() == kindShardReportAfterRelease {
		c.Array(m.Released[:])
		c.Bool(&m.HasKeys)
	}
	return c
}

func (*ShardQuery) validateFields() error { return nil }

func (m *ShardReport) validateFields() error {
	// A service has at most one owner per shard. The factor leaves room for former owners.
	err := checkRange("Instances length", len(m.Instances), 0, 64*base.ShardCount)
	for index := 0; index < len(m.Instances) && err == nil; index++ {
		err = checkInstanceName("Instances", m.Instances[index])
	}
	return cmp.Or(err, checkScheduleCursors(m.Schedules))
}
