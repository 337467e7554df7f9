package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/gulmarfreight/callkernel/internal/archive"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// A running node restores a lost instance in two steps. DownloadRestore writes a backup beside the instance's file, and changes nothing else.
// InstallRestore renames it, after which it is a restored file like one that the node had at its start (restore.go).

const (
	// downloadSuffix follows the name of an instance's file until InstallRestore.
	downloadSuffix = "-download"
	// downloadRetention is how long a complete download waits for InstallRestore.
	downloadRetention = time.Hour
	// generationTimeout bounds each wait of InstallRestore for the record of the service.
	generationTimeout = 10 * time.Second
	// restoreDialDuration is how long a request that lacks a node's report makes this node dial all others. The command repeats it meanwhile.
	restoreDialDuration = time.Minute
)

// downloadTable has the node's downloads. Node.mutex guards it.
type downloadTable struct {
	byInstance map[string]*download
	// reader is shared, so that it bounds the memory of all downloads. It is nil before the first one.
	reader *archive.Reader
	// dialUntil is on the node's clock.
	dialUntil time.Duration
}

// isRestoring reports whether a restore needs the reports of all nodes, of which a service without an instance count dials only neighbors.
func (n *Node) isRestoring() bool {
	return len(n.downloads.byInstance) > 0 || n.getTime() < n.downloads.dialUntil
}

// download exists from its start until its file is installed or removed. Node.mutex guards its fields, except for the counters.
type download struct {
	options               base.RestoreOptions
	byteCount, totalBytes atomic.Int64
	// discard makes its task remove the file and end.
	discard context.CancelFunc
	isDone  bool
	result  archive.Download
	err     error
}

func (d *download) getStatus() base.RestoreStatus {
	return base.RestoreStatus{
		State: base.RestoreDownloading, Bytes: d.byteCount.Load(), TotalBytes: d.totalBytes.Load(),
		RestoredUntil: d.result.CompleteUntil, Warning: d.result.Warning,
	}
}

// DownloadRestore starts or joins the download of instance, and waits for it. That continues after ctx has ended, which is then no error.
func (n *Node) DownloadRestore(ctx context.Context, instance string, options base.RestoreOptions) (status base.RestoreStatus, err error) {
	status.State = base.RestoreDownloading
	if waitErr := n.waitUntil(ctx, &n.fileTaskWaiters, func() bool {
		var isLost bool
		if isLost, err = n.checkIsLost(instance); err != nil || !isLost {
			status.State = base.RestoreNotNeeded
			return true
		}
		current := n.downloads.byInstance[instance]
		switch {
		case current == nil:
			n.startDownload(instance, options)
		case !current.options.At.Equal(options.At) || current.options.AllowEarlier != options.AllowEarlier:
			current.discard()
		case current.isDone:
			status, err = current.getStatus(), current.err
			if status.State = base.RestoreDownloaded; err != nil {
				current.discard()
			}
			return true
		default:
			status = current.getStatus()
		}
		return false
	}); waitErr != nil && ctx.Err() == nil {
		return status, waitErr
	}
	if status.State == base.RestoreDownloading {
		n.update(func() {
			if current := n.downloads.byInstance[instance]; current != nil {
				status = current.getStatus()
			}
		})
	}
	return status, err
}

// checkIsLost returns false if a node has a replica or a restored file of instance. It fails if this node cannot tell, or cannot restore it.
func (n *Node) checkIsLost(instance string) (isLost bool, _ error) {
	self, lock := n.options.Self.Name, n.getLock()
	hasCopy := func(m *member) bool {
		return slices.Contains(slices.Concat(m.report.Held, m.report.RestoredFiles), instance)
	}
	switch {
	case lock == nil:
		return false, base.Errorf(base.CodeInvalidArgument, "node %s has no lock of service %s; give it the lock file of the lost service, "+
			`and do not run "callkernel init"`, self, n.options.Self.Service)
	case !slices.Contains(n.options.GetDirectory().ListServiceNames(lock.Service), instance):
		return false, base.Errorf(base.CodeInvalidArgument, "service %s has no instance %q", lock.Service, instance)
	case n.statuses[instance].HasData || n.hasRestoredFile(instance) || slices.ContainsFunc(n.members.listResponding(), hasCopy):
		return false, nil
	case !n.members.hasReportsOfAllNodes():
		n.downloads.dialUntil = n.getTime() + restoreDialDuration
		return false, base.Errorf(base.CodeNotReady, "these nodes may have a replica of instance %s, and have not answered node %s: %s. "+
			"Start them, on empty disks if need be, or remove them from the directory or DNS", instance, self,
			formatNames(n.members.listUnresponsiveTargets()))
	case n.options.Archive == nil:
		return false, base.Errorf(base.CodeInvalidArgument, "no node has a replica or a backup of instance %s, and node %s has no NodeConfig.Archive",
			instance, self)
	case n.getService().Instances == 0 && instance != self:
		return false, base.Errorf(base.CodeInvalidArgument, "instance %s is restored by the node of its name, not by %s", instance, self)
	case n.isNewInstance(instance):
		return false, base.Errorf(base.CodeInvalidArgument, "instance %s is being created empty, by init, retire or Development", instance)
	}
	return true, nil
}

func (n *Node) startDownload(instance string, options base.RestoreOptions) {
	ctx, cancel := context.WithCancel(n.lifetime)
	started, path := &download{options: options, discard: cancel}, n.getDatabasePath(instance)+downloadSuffix
	if n.downloads.byInstance == nil {
		n.downloads.byInstance = map[string]*download{}
	}
	n.downloads.byInstance[instance] = started
	serviceID := n.getLock().ID.String()
	n.scheduler.Go(func() {
		defer cancel()
		result, err := n.downloadDatabase(ctx, serviceID, instance, path, started)
		n.update(func() {
			if ctx.Err() == nil {
				started.isDone, started.result, started.err = true, result, err
			}
			notifyAll(&n.fileTaskWaiters)
		})
		_ = base.WaitWithTimeout(ctx, n.scheduler, n.scheduler.NewSignal(), downloadRetention) // Both ends have the same result.
		n.update(func() { started.isDone = false })
		unlock := n.formation.files.lockRenames()
		_ = n.options.Environment.FileSystem.Remove(path) // It may be installed, and the next download replaces a leftover.
		unlock()
		n.update(func() {
			delete(n.downloads.byInstance, instance)
			notifyAll(&n.fileTaskWaiters)
		})
	})
}

func (n *Node) downloadDatabase(ctx context.Context, serviceID, instance, path string, running *download) (archive.Download, error) {
	config, environment := n.options.Archive, n.options.Environment
	n.update(func() { environment.Random = n.newRandom() })
	keys := config.KeyFile.ReadKeys()
	reader, err := archive.OpenReader(ctx, archive.ReaderOptions{
		Store: config.Store, Keys: keys, Service: n.options.Self.Service, ServiceID: serviceID, Environment: environment,
	})
	if err != nil {
		return archive.Download{}, err
	}
	n.update(func() {
		if n.downloads.reader == nil {
			n.downloads.reader = reader
		}
		reader.ShareMemory(n.downloads.reader)
	})
	if !config.IsReadOnly {
		if reader, err = reader.CheckHasNoWriter(ctx, instance, n.options.Limits.Archive.Interval); err != nil {
			return archive.Download{}, err
		}
	}
	target := archive.Target{Instance: instance, At: running.options.At, AllowsEarlier: running.options.AllowEarlier}
	return reader.Download(ctx, target, path, &running.byteCount, &running.totalBytes)
}

// InstallRestore makes the download of instance its restored file. It does nothing if a node has a replica or such a file.
func (n *Node) InstallRestore(ctx context.Context, instance string) error {
	var installed *download
	var isLost bool
	var err error
	if n.update(func() {
		if isLost, err = n.checkIsLost(instance); isLost {
			if installed = n.downloads.byInstance[instance]; installed == nil || !installed.isDone || installed.err != nil {
				err = base.Errorf(base.CodeNotReady, "node %s has no complete download of instance %s; repeat the restore", n.options.Self.Name, instance)
			}
		}
	}); err != nil || !isLost {
		return err
	}
	defer installed.discard()
	version, err := n.formation.files.installDownload(instance)
	if err != nil {
		return fmt.Errorf("install the download of instance %s on node %s: %w", instance, n.options.Self.Name, addStorageCode(err))
	}
	n.logger.Warn("the instance is restored from the archive", "instance", instance, "restored_until", installed.result.CompleteUntil)
	n.update(func() {
		state := &n.formation
		state.files.versions = maps.Clone(state.files.versions)
		state.files.versions[instance] = version
		state.backups = append(slices.Clone(state.backups), instance)
		if n.statuses[instance].Term == 0 { // Otherwise the file replaces a group without data.
			state.restored = slices.Sorted(slices.Values(append(slices.Clone(state.restored), instance)))
		}
	})
	if generation := installed.result.LaterGeneration; generation != 0 {
		// Any node may recover the instance, and no peer may remember that generation. The record has it only past the format gate.
		n.waitAtMost(ctx, generationTimeout, func() bool { return n.getDiskID() != 0 && n.hasFormat(record.Format8) })
		n.noteGeneration(instance, instance, generation)
		n.waitAtMost(ctx, generationTimeout, n.isUnanimous)
	}
	return ctx.Err()
}

// installDownload never replaces a file.
func (f *restoredFiles) installDownload(instance string) (version engine.FileVersion, _ error) {
	defer f.lockRenames()()
	environment, path := f.node.options.Environment, f.node.getDatabasePath(instance)
	f.node.update(func() { environment.Random = f.node.newRandom() })
	names, err := environment.FileSystem.ListDirectory(filepath.Dir(path))
	if err != nil {
		return version, err
	}
	for _, taken := range []string{path, path + "-wal"} {
		if slices.Contains(names, filepath.Base(taken)) {
			return version, base.Errorf(base.CodeInvalidArgument, "%s: %w; stop the node, and move every file of the instance away", taken, fs.ErrExist)
		}
	}
	if err := f.renameDatabase(path+downloadSuffix, path); err != nil {
		return version, err
	}
	_, version, err = engine.ClassifyFile(path, instance, environment)
	if err = errors.Join(err, environment.FileSystem.SyncDirectory(filepath.Dir(path))); err != nil {
		return version, errors.Join(err, environment.FileSystem.Remove(path))
	}
	f.recordFile(instance, false)
	return version, nil
}
