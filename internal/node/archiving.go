package node

import (
	"context"
	"path/filepath"

	"github.com/gulmarfreight/callkernel/internal/archive"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/membership"
	"github.com/gulmarfreight/callkernel/internal/protocol"
)

// ArchiveOptions is ArchiveConfig of the root package, whose durations are in Options.Limits.
type ArchiveOptions struct {
	Store archive.Store
	// KeyFile is nil without encryption.
	KeyFile    *archive.KeyFile
	IsReadOnly bool
}

// startArchiver precedes the opening of the log.
func (n *Node) startArchiver() {
	options := &n.options
	if options.Archive == nil || options.Archive.IsReadOnly || options.isRecovery {
		return
	}
	n.archiver = archive.NewArchiver(archive.Options{
		Store: options.Archive.Store, KeyFile: options.Archive.KeyFile, Node: options.Self.Name, Service: options.Self.Service,
		ProcessID: n.processID, GetServiceID: n.getArchivedServiceID, ListOtherProcesses: n.listArchivingProcesses, Notify: n.signal.Notify,
		RecordFile:    n.buildRecordFile(),
		ListInstances: func() []string { return options.GetDirectory().ListServiceNames(options.Self.Service) },
		Scheduler:     n.scheduler, Random: n.newRandom(), Logger: n.logger, Limits: options.Limits.Archive,
	})
}

func (n *Node) buildRecordFile() archive.RecordFile {
	files, directory := n.options.Environment.FileSystem, n.getReplicaDirectory()
	return archive.RecordFile{
		Path: filepath.Join(directory, membership.ArchiveRecordFileName),
		Load: func() string {
			name, _ := membership.LoadArchiveRecord(files, directory) // It is empty after an error.
			return name
		},
		Save: func(name string) error { return membership.SaveArchiveRecord(files, directory, name) },
	}
}

// getArchivedServiceID implements archive.Options.GetServiceID. It takes the mutex.
func (n *Node) getArchivedServiceID() (id string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if lock := n.getLock(); lock != nil && lock.ID == n.getDiskID() {
		return lock.ID.String()
	}
	return ""
}

// listArchivingProcesses implements archive.Options.ListOtherProcesses. It takes the mutex.
func (n *Node) listArchivingProcesses() (processes []archive.Process) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, m := range n.members.listResponding() {
		if m.report.HasArchiveRecord && m.report.Deployment == n.record.Deployment {
			processes = append(processes, archive.Process{Node: m.report.Node, ID: m.report.ProcessID})
		}
	}
	return processes
}

// startShipper follows the opening of an engine, which needs the lock.
func (n *Node) startShipper(started *instance) {
	if n.archiver == nil {
		return
	}
	opened := started.engine
	source := archive.Source{
		Instance: started.name, ServiceID: n.getLock().ID.String(), Cursor: started.writer.OpenCursor(), IsActive: opened.IsActive,
		ReadGeneration: func(ctx context.Context) (uint16, error) {
			generation := new(uint16) // The function can outlast a Read whose context has ended.
			if err := opened.Read(ctx, func(machine *protocol.Machine) { *generation = protocol.GetGeneration(machine.GetIncarnation()) }); err != nil {
				return 0, err
			}
			return *generation, nil
		},
		CommitMarker:  func(ctx context.Context) error { return opened.Apply(ctx, (*protocol.Machine).CommitMarker) },
		ErasesContent: n.options.Limits.Replication.ErasureInterval > 0,
	}
	started.shipper = n.archiver.StartShipper(source)
}

// getArchiveStats returns nil unless the node archives the instance.
func (e *execution) getArchiveStats() *base.ArchiveStats {
	if e.shipper == nil {
		return nil
	}
	return new(e.shipper.GetStats())
}
