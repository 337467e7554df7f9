package inspector

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/store"
)

// maxCountedFailures bounds the failed calls that a summary counts, which the status page asks for each second.
const maxCountedFailures = 10_000

// GetSummary implements adminapi.Inspector.
func (i *Inspector) GetSummary(ctx context.Context) (adminapi.Summary, error) {
	stats, err := i.GetStats(ctx)
	if err != nil {
		return adminapi.Summary{}, err
	}
	summary := adminapi.Summarize(stats)
	if i.options.GetStats == nil && i.meta.Fence != "" {
		summary.Problems = append(summary.Problems, i.meta.Fence)
	}
	if summary.Mode == base.ModeWaiting {
		return summary, nil
	}
	if err := i.readSnapshot(ctx, func(reader store.Reader) error {
		count, isComplete, err := reader.CountFailedCalls(maxCountedFailures)
		if err != nil {
			return err
		}
		summary.FailedCalls, summary.MoreFailedCalls = &count, !isComplete
		ids, err := reader.ListFailedCompensations()
		if len(ids) > 0 {
			summary.Problems = append(summary.Problems,
				fmt.Sprintf("failed compensations: %d, such as %s; re-drive each by its id unless its OnResult hook has replaced it, "+
					"or cancel it by its id to accept its failure", len(ids), ids[0]))
		}
		return err
	}); err != nil { // The other figures are needed most when the file is damaged.
		summary.Problems = append(summary.Problems, "the failed calls cannot be counted: "+err.Error())
	}
	return summary, nil
}

// GetStats implements adminapi.Inspector. Without a running kernel, it counts the stored open records.
func (i *Inspector) GetStats(ctx context.Context) (base.Stats, error) {
	if i.options.GetStats != nil {
		return i.options.GetStats(ctx)
	}
	stats, err := i.describeFile()
	if err != nil {
		return stats, err
	}
	counts := recordCounts{methods: map[string]base.MethodStats{}, peers: map[string]base.PeerStats{}}
	q := i.newQuery(ctx)
	err = q.runInSnapshot(func() error { return q.countRecords(&counts) })
	delete(counts.peers, "")
	stats.Methods, stats.Peers, stats.Pauses = listValuesByKey(counts.methods), listValuesByKey(counts.peers), counts.pauses
	return stats, err
}

// describeFile reports the mode in which the next Open starts.
func (i *Inspector) describeFile() (base.Stats, error) {
	stats := base.Stats{
		Instance: i.meta.Instance, Path: i.options.Path, Incarnation: i.meta.Incarnation.String(), Draining: i.meta.Draining, Mode: base.ModeActive,
	}
	info, err := os.Stat(i.options.Path)
	if err != nil {
		return stats, err
	}
	stats.Storage.DatabaseBytes = info.Size()
	identity, err := database.GetFileIdentity(i.options.Path)
	isReplica := strings.HasPrefix(i.meta.FileIdentity, record.GroupIdentityPrefix) && i.meta.FileIdentity != record.ForcedFileIdentity
	switch {
	case i.meta.Fence != "":
		stats.Mode = base.ModeFenced
	case i.meta.FileIdentity != identity && !isReplica:
		stats.Mode = base.ModeQuarantined
	case !i.meta.Confirmed:
		stats.Mode = base.ModeUnconfirmed
	}
	return stats, err
}

func (q *query) countRecords(counts *recordCounts) error {
	snapshot, err := q.reader.ReadSnapshot()
	for _, hold := range snapshot.Holds {
		if hold.Pause != nil {
			counts.pauses = append(counts.pauses, hold.Pause.Describe())
		}
	}
	for _, channel := range snapshot.Channels {
		counts.peers[channel.Peer] = base.PeerStats{Instance: channel.Peer, Incarnation: channel.Incarnation.String(), Retired: channel.Retired}
	}
	for index := range snapshot.Calls {
		counts.addEntry(q.newEntry(store.Record{Call: &snapshot.Calls[index]}), 0)
	}
	for index := range snapshot.Runs {
		counts.addEntry(q.newEntry(store.Record{Run: &snapshot.Runs[index]}), 0)
	}
	for _, evicted := range snapshot.Evicted {
		methodName, peerName := evicted.Method.String(), q.getPeerName(evicted.Channel)
		method, peer := counts.methods[methodName], counts.peers[peerName]
		method.Method, method.OpenRuns, method.BoundCalls = methodName, method.OpenRuns+evicted.Runs, method.BoundCalls+evicted.Calls
		peer.OpenRuns, peer.BoundCalls = peer.OpenRuns+evicted.Runs, peer.BoundCalls+evicted.Calls
		counts.methods[methodName], counts.peers[peerName] = method, peer
	}
	for _, queue := range snapshot.Backlog {
		// The calls of a queue share their method and route, so the first stands for all.
		heads, err := q.reader.ReadEntries(record.BacklogIndex, record.Entry{Key: queue.Key}, queue.Key, 1)
		if err != nil {
			return err
		}
		call, _, err := q.reader.ReadCall(heads[0].Call)
		q.recordError(err)
		counts.addEntry(q.newEntry(store.Record{Call: &call}), queue.Count)
	}
	return err
}

type recordCounts struct {
	methods map[string]base.MethodStats
	peers   map[string]base.PeerStats
	pauses  []base.Pause
}

// addEntry counts a resident record, or the first of backlogCalls waiting calls.
func (c *recordCounts) addEntry(entry *entry, backlogCalls int) {
	method, peer := c.methods[entry.Method], c.peers[entry.Peer]
	method.Method, peer.Instance = entry.Method, entry.Peer
	if entry.Kind == adminapi.KindRun {
		peer.OpenRuns++
	}
	if run := entry.stored.Run; run != nil {
		run.CountProblems(&method)
	} else if backlogCalls == 0 {
		entry.stored.Call.CountProblems(&method)
	}
	switch {
	case entry.State.IsFinal(): // The other counts cover only open records.
	case entry.State == base.StateInDoubt:
		method.InDoubtCalls++
	case entry.Kind == adminapi.KindRun:
		method.OpenRuns++
	case entry.Bound:
		method.BoundCalls++
		peer.BoundCalls++
	default:
		method.BacklogCalls += backlogCalls
		peer.BacklogCalls += backlogCalls
	}
	c.methods[entry.Method], c.peers[entry.Peer] = method, peer
}

func listValuesByKey[T any](values map[string]T) (list []T) {
	for _, key := range slices.Sorted(maps.Keys(values)) {
		list = append(list, values[key])
	}
	return list
}
