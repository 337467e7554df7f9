package node

import (
	"context"

	"github.com/gulmarfreight/callkernel/internal/archive"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol"
)

// ArchiveOptions is ArchiveConfig of the root package, whose durations are in Options.Limits.
type ArchiveOptions struct {
	Store      archive.Store
	Keys       archive.Keys
	IsReadOnly bool
}

// startArchiver precedes the opening of the log.
func (n *Node) startArchiver() {
	options := &n.options
	if options.Archive == nil || options.Archive.IsReadOnly || options.isRecovery {
		return
	}
	n.archiver = archive.NewArchiver(archive.Options{
		Store: options.Archive.Store, Keys: options.Archive.Keys, Node: options.Self.Name, Service: options.Self.Service,
		ListInstances: func() []string { return options.GetDirectory().ListServiceNames(options.Self.Service) },
		Scheduler:     n.scheduler, Random: n.newRandom(), Logger: n.logger, Limits: options.Limits.Archive,
	})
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
	}
	if n.options.Limits.Replication.ErasureInterval > 0 {
		source.CommitMarker = func(ctx context.Context) error { return opened.Apply(ctx, (*protocol.Machine).CommitMarker) }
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
