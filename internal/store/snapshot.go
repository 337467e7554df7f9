package store

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// ReadSnapshot returns the channels, resident records and backlog sizes as of the last commit. It
// leaves Meta and Position unset. Its cost does not depend on the number of finished records.
func (r Reader) ReadSnapshot() (record.Snapshot, error) {
	loader := snapshotLoader{releasedRuns: map[base.RecordID]bool{}}
	if err := scanBodies(r, codeChannel, loader.addChannel, `SELECT body FROM callkernel_channels ORDER BY id`); err != nil {
		return record.Snapshot{}, err
	}
	if err := r.scanScope(scopeLoaded, loader.addRecord); err != nil {
		return record.Snapshot{}, err
	}
	if err := loader.decodeRuns(); err != nil {
		return record.Snapshot{}, err
	}
	var err error
	if loader.Evicted, err = r.readEvictedGroups(); err != nil {
		return record.Snapshot{}, err
	}
	if loader.Holds, err = r.readHolds(); err != nil {
		return record.Snapshot{}, err
	}
	if loader.RateLimits, err = r.readRateLimits(); err != nil {
		return record.Snapshot{}, err
	}
	err = r.querier.Query(`SELECT key, count(*) FROM callkernel_backlog GROUP BY key`, func(row database.Row) error {
		loader.Backlog = append(loader.Backlog, record.BacklogCount{Key: row.Int(0), Count: int(row.Int(1))})
		return nil
	})
	return loader.Snapshot, err
}

type snapshotLoader struct {
	record.Snapshot

	// storedRuns stay encoded until releasedRuns is complete, since nearly all of them are in it.
	storedRuns   []storedRecord
	releasedRuns map[base.RecordID]bool
}

func (l *snapshotLoader) decodeRuns() error {
	for _, stored := range l.storedRuns {
		if l.releasedRuns[stored.id] {
			continue
		}
		var run record.RunRecord
		if err := decodeBody(stored.body, &run, codeRun); err != nil {
			return err
		}
		if !run.IsEvicted {
			l.Runs = append(l.Runs, run)
		}
	}
	return nil
}

func (l *snapshotLoader) addRecord(stored storedRecord) error {
	switch kind, body := stored.kind, stored.body; kind {
	case kindCall:
		if stored.closedAt != 0 {
			return nil
		}
		var call record.CallRecord
		err := decodeBody(body, &call, codeCall)
		if call.IsResident() {
			l.Calls = append(l.Calls, call)
		}
		return err
	case kindRun:
		l.storedRuns = append(l.storedRuns, stored)
		return nil
	case kindCommit:
		return l.addCommit(body)
	default:
		return base.Errorf(base.CodeCorrupt, "a record has the unknown kind %d", kind)
	}
}

func (l *snapshotLoader) addCommit(body []byte) error {
	var commit commitRecord
	if err := decodeBody(body, &commit, codeCommit); err != nil {
		return err
	}
	for _, id := range commit.releasedRuns {
		l.releasedRuns[id] = true
	}
	for _, channel := range commit.channels {
		if err := l.addChannel(channel); err != nil {
			return err
		}
	}
	return nil
}

func (l *snapshotLoader) addChannel(channel *record.ChannelRecord) error {
	switch index := int(channel.ID) - 1; {
	case index == len(l.Channels):
		l.Channels = append(l.Channels, *channel)
	case index < 0 || index > len(l.Channels):
		return base.Errorf(base.CodeCorrupt, "channel %d follows %d channels", channel.ID, len(l.Channels))
	case channel.UpdatedAt > l.Channels[index].UpdatedAt:
		l.Channels[index] = *channel
	}
	return nil
}
