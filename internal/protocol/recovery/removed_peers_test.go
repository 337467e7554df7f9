package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

func TestRemovedPeerIsUnaccountedUnlessDatabaseHadItsRemoval(t *testing.T) {
	const removedPeer = "booking-2"
	addChannels := func(d *storedDatabase, drainBeforeLoss wire.DrainState) {
		d.channels = append(d.channels,
			&record.ChannelRecord{ID: 2, Peer: removedPeer, Predecessor: lostIncarnation, Retired: true, Drain: drainBeforeLoss},
			&record.ChannelRecord{ID: 3, Peer: removedPeer, Drain: wire.DrainedAndRemoved})
	}
	for name, test := range map[string]struct {
		prepare       func(*storedDatabase, []record.RemovalDigest)
		isUnaccounted bool
	}{
		"never met":                  {func(*storedDatabase, []record.RemovalDigest) {}, true},
		"lock stored after the loss": {func(d *storedDatabase, digests []record.RemovalDigest) { d.meta.KnownRemovals = digests }, true},
		"lock stored before it":      {func(d *storedDatabase, digests []record.RemovalDigest) { d.meta.RemovalsBeforeLoss = digests }, false},
		"only drained before it":     {func(d *storedDatabase, _ []record.RemovalDigest) { addChannels(d, wire.Drained) }, true},
		"removed before it":          {func(d *storedDatabase, _ []record.RemovalDigest) { addChannels(d, wire.DrainedAndRemoved) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			d := newStoredDatabase(t, record.BackupFileIdentity)
			lock := d.snapshot.NewLock("booking", 0x1234).WithInstances(removedPeer).WithRemoved(removedPeer)
			d.snapshot = d.snapshot.WithLocks(directory.Locks{"booking": {Lock: lock}})
			test.prepare(d, []record.RemovalDigest{record.ComputeRemovalDigest(lock)})
			report, _ := d.recoverFromPage(t, wire.RecordPage{})
			if !test.isUnaccounted {
				require.Empty(t, report.Unaccounted)
				return
			}
			require.Len(t, report.Unaccounted, 1)
			require.Equal(t, removedPeer, report.Unaccounted[0].Peer)
		})
	}
}
