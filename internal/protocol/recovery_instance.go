package protocol

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// recoveryInstance is the machine as a recovery.Instance.
type recoveryInstance struct{ machine *Machine }

func (i recoveryInstance) GetDirectory() *directory.Snapshot { return i.machine.directory }

func (i recoveryInstance) ListPeerNames() []string { return listKeys(i.machine.peers) }

func (i recoveryInstance) ListChannels(peer string) (channels []*record.ChannelRecord) {
	if i.machine.peers[peer] == nil {
		return nil
	}
	for _, ch := range i.machine.peers[peer].channels {
		channels = append(channels, &ch.ChannelRecord)
	}
	return channels
}

func (i recoveryInstance) GetChannel(id record.ChannelID) *record.ChannelRecord {
	return &i.machine.getChannel(id).ChannelRecord
}

func (i recoveryInstance) GetPeerName(id record.ChannelID) string { return i.machine.GetPeerName(id) }

func (i recoveryInstance) GetDialError(peer string) error {
	return i.machine.peers[peer].dialer.LastError
}

func (i recoveryInstance) ListCallsInDoubt() (calls []*record.CallRecord) {
	for _, c := range listByKey(i.machine.calls) {
		if c.State == base.StateInDoubt {
			calls = append(calls, &c.CallRecord)
		}
	}
	return calls
}

func (i recoveryInstance) ReadCall(id base.CallID) (record.CallRecord, error) {
	return i.machine.ReadCall(&Draft{}, id)
}

func (i recoveryInstance) ComputeResponseDigest(run *record.RunRecord) uint64 {
	if run.IsPurged {
		return 0
	}
	return i.machine.computeResponseDigest(run.ID, run.Response)
}

func (i recoveryInstance) ListRecords(after base.RecordID) ([]record.CallRecord, []record.RunRecord, base.RecordID) {
	return i.machine.storage.ListRecords(after, i.machine.limits.BatchSize)
}

func (i recoveryInstance) ContainsPosition(position base.Position) (contains, ok bool) {
	return i.machine.containsPosition(position)
}
