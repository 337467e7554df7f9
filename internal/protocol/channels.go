package protocol

import (
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol/undo"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// channel is a ChannelRecord with the resident records that belong to it.
type channel struct {
	record.ChannelRecord
	editFlags

	peer  *peer
	calls map[wire.Sequence]*call
	runs  map[wire.Sequence]*run
	// evicted counts the further calls and runs that wait on disk.
	evicted undo.Value[record.EvictedCounts]
	// retryingCallCount counts the calls whose short handler has failed and will run again.
	retryingCallCount int
}

func (ch *channel) hasOpenRecords() bool { return ch.countCalls()+ch.countRuns() > 0 }

// getLiveChannel returns the channel to the peer's current incarnation, or nil.
func (p *peer) getLiveChannel() *channel {
	if count := len(p.channels); count > 0 && !p.channels[count-1].Retired {
		return p.channels[count-1]
	}
	return nil
}

func (m *Machine) getChannel(id record.ChannelID) *channel { return m.channels[id-1] }

// GetPeerName returns the instance at the other end of a channel, or "" for id 0.
func (m *Machine) GetPeerName(id record.ChannelID) string {
	if id == 0 {
		return ""
	}
	return m.getChannel(id).Peer
}

func (m *Machine) addChannel(record record.ChannelRecord) *channel {
	ch := &channel{ChannelRecord: record, peer: m.getPeer(record.Peer), calls: map[wire.Sequence]*call{}, runs: map[wire.Sequence]*run{}}
	m.channels = append(m.channels, ch)
	ch.peer.channels = append(ch.peer.channels, ch)
	return ch
}

func (m *Machine) createChannel(p *peer, incarnation base.Incarnation) *channel {
	channels, peerChannels, dirtyChannels := m.channels, p.channels, m.transaction.changes.Channels
	ch := m.addChannel(record.ChannelRecord{ID: record.ChannelID(len(channels) + 1), Peer: p.name, Incarnation: incarnation})
	m.editChannel(ch)
	m.onRollback(func() {
		m.channels, p.channels = channels, peerChannels
		changes := &m.transaction.changes
		changes.Channels = slices.Delete(changes.Channels, len(dirtyChannels), len(dirtyChannels)+1)
	})
	return ch
}

// getLiveRecord returns the record of the live channel, or zero.
func (p *peer) getLiveRecord() record.ChannelRecord {
	if ch := p.getLiveChannel(); ch != nil {
		return ch.ChannelRecord
	}
	return record.ChannelRecord{}
}

// recordPosition stores the position of a peer together with whatever its frame changes.
func (m *Machine) recordPosition(ch *channel, position base.Position) {
	if position.Epoch == ch.Position.Epoch && position.Commit > ch.Position.Commit {
		m.editChannel(ch)
		ch.Position = position
	}
}
