package archive

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// An empty store looks like a new archive, also if it is the mount point of a missing volume. So each process stores a record, tells
// the other nodes of its service, and checks that its own store has theirs. A node without such peers checks for the record of its
// previous process.

const (
	// processCheckIntervalCount is the number of Limits.Interval between two checks.
	processCheckIntervalCount = 10
	// toleratedMissCount is the number of consecutive checks in which a process can replace its deleted record.
	toleratedMissCount = 2
	// A process stores its record again in each recordRefreshInterval, and deletes those that are recordRetention older than its own.
	recordRefreshInterval = 10 * time.Minute
	recordRetention       = time.Hour
)

// Process identifies a process of a node.
type Process struct {
	Node string
	ID   uint64
}

// RecordFile keeps the name of the record of a node's latest process.
type RecordFile struct {
	Path string
	// Load returns "" if the file is missing or unreadable.
	Load func() (recordName string)
	Save func(recordName string) error
}

func formatRecordName(servicePrefix string, process Process) string {
	return fmt.Sprintf("%s%s%s-%016x", servicePrefix, processesDirectory, process.Node, process.ID)
}

// HasStoredRecord reports whether the other nodes can expect the record of this process.
func (a *Archiver) HasStoredRecord() bool { return a.hasStoredRecord.Load() }

// processMonitor is the state of runProcessMonitor.
type processMonitor struct {
	*Archiver
	// refreshAt is the monotonic time at which the record is due.
	refreshAt  time.Duration
	missCounts map[Process]int
	// isRecordSaved says that Options.RecordFile names the record of this process. Until then, lacksPreviousRecord says that the store has
	// neither the record that it names nor one of another node.
	isRecordSaved, lacksPreviousRecord bool
}

func (a *Archiver) runProcessMonitor() {
	monitor, interval := processMonitor{Archiver: a}, min(a.options.Limits.Interval, maxPollInterval)
	for delay := interval; sleep(a.lifetime, a.options.Scheduler, delay) == nil; {
		delay = interval
		if serviceID := a.options.GetServiceID(); serviceID != "" {
			err := monitor.checkRecords(formatServicePrefix(a.options.Service, serviceID))
			if a.reportResult(checkingProcesses, err); err == nil {
				delay *= processCheckIntervalCount
			}
			a.reportResult(sharingStore, monitor.explainMissingRecords())
		}
	}
}

// checkRecords stores the record of this process if that is due or missing, and counts the missing ones of the other processes.
func (m *processMonitor) checkRecords(servicePrefix string) error {
	expected := m.options.ListOtherProcesses()
	storedAt, err := m.listRecords(m.lifetime, servicePrefix)
	if err != nil {
		return err
	}
	missCounts := map[Process]int{}
	for _, process := range expected {
		if _, isStored := storedAt[formatRecordName(servicePrefix, process)]; !isStored {
			missCounts[process] = m.missCounts[process] + 1
		}
	}
	m.missCounts = missCounts
	ownStoredAt, isStored := storedAt[m.formatOwnRecordName(servicePrefix)]
	if !isStored || m.getTime() >= m.refreshAt {
		if _, err := m.client.putObject(m.lifetime, m.formatOwnRecordName(servicePrefix), nil); err != nil {
			return err
		}
		if m.refreshAt = m.getTime() + recordRefreshInterval; !m.hasStoredRecord.Swap(true) {
			m.options.Notify()
		}
	}
	if !m.isRecordSaved {
		// After an error, such as a full disk, the next check repeats it.
		_ = m.fileSlot.runWithSlot(m.lifetime, func() error { return m.checkPreviousRecord(servicePrefix, storedAt, len(expected) > 0) })
	}
	for _, name := range slices.Sorted(maps.Keys(storedAt)) {
		if m.isRecordSaved && isStored && ownStoredAt.Sub(storedAt[name]) > recordRetention {
			if err := m.client.deleteObject(m.lifetime, name); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkPreviousRecord saves the name of this process's record, unless the store seems not to be that of the previous process. Other nodes
// can have deleted that one's record.
func (m *processMonitor) checkPreviousRecord(servicePrefix string, storedAt map[string]time.Time, hasPeers bool) error {
	previous, ownName := m.options.RecordFile.Load(), m.formatOwnRecordName(servicePrefix)
	getNodePrefix := func(name string) string { return name[:strings.LastIndexByte(name, '-')+1] }
	m.lacksPreviousRecord = !hasPeers && strings.HasPrefix(previous, servicePrefix)
	for name := range storedAt {
		m.lacksPreviousRecord = m.lacksPreviousRecord && name != previous && getNodePrefix(name) == getNodePrefix(ownName)
	}
	if m.lacksPreviousRecord {
		return nil
	}
	err := m.options.RecordFile.Save(ownName)
	m.isRecordSaved = err == nil
	return err
}

func (m *processMonitor) explainMissingRecords() error {
	if m.lacksPreviousRecord {
		return fmt.Errorf("the archive of node %s lacks the objects that it has stored before its restart. Mount the archive's volume and restart "+
			"the node, or if the archive was replaced on purpose, delete %s", m.options.Node, m.options.RecordFile.Path)
	}
	var nodes []string
	for process, count := range m.missCounts {
		if count > toleratedMissCount {
			nodes = append(nodes, process.Node)
		}
	}
	if len(nodes) == 0 {
		return nil
	}
	slices.Sort(nodes)
	return fmt.Errorf("the archive of node %s lacks the objects that these nodes have stored: %s. No restore finds the commits in both archives, "+
		"so mount the same volume on all nodes, and give them the same ArchiveConfig", m.options.Node, base.ShortenText(strings.Join(nodes, ", "), 200))
}

func (a *Archiver) formatOwnRecordName(servicePrefix string) string {
	return formatRecordName(servicePrefix, Process{a.options.Node, a.options.ProcessID})
}

// listRecords returns Object.ModifiedAt of each record, by its name.
func (a *Archiver) listRecords(ctx context.Context, servicePrefix string) (map[string]time.Time, error) {
	storedAt := map[string]time.Time{}
	for object, err := range a.client.listObjects(ctx, servicePrefix+processesDirectory, "") {
		if err != nil {
			return nil, err
		}
		storedAt[object.Name] = object.ModifiedAt
	}
	return storedAt, nil
}

// readStoreTime returns a time that the clock of the store has passed, or the zero time if a request fails.
func (a *Archiver) readStoreTime(ctx context.Context, servicePrefix string) time.Time {
	_, _ = a.client.putObject(ctx, a.formatOwnRecordName(servicePrefix), nil) // An earlier record has an earlier time.
	storedAt, _ := a.listRecords(ctx, servicePrefix)                          // The map is nil after an error.
	return storedAt[a.formatOwnRecordName(servicePrefix)]
}
