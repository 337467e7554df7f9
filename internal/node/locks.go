package node

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/membership"
)

// A node merges each lock of its directory into the one that it has accepted, and stores the result. So a missing, invalid or outdated
// file changes nothing. A lock with an unrelated id replaces the accepted one only if that is not in use: the node holds no replica
// under it, or has met no peer with it. Otherwise the node keeps the accepted one, and runs nothing if the service is its own.

// lockState holds the node's locks. Node.mutex guards it, except for the fields of lockedDirectory.
type lockState struct {
	lockedDirectory

	stored membership.StoredLocks
	input  lockInput
	// foreignID is the unrelated id in the lock file of the node's own service, or 0.
	foreignID directory.ServiceID
	// hasMetService is set by the multiplexer.
	hasMetService atomic.Bool

	isUnsaved, isSaving bool
	nextSaveTime        time.Duration
	// saveErr is the result of the latest save.
	saveErr error
	// firstLockTime is when the running node got the first lock of its service, or 0.
	firstLockTime time.Duration
}

// lockInput is what the latest acceptLocks has read.
type lockInput struct {
	source    *directory.Snapshot
	diskID    directory.ServiceID
	holdsData bool
}

// lockedDirectory combines the directory with the accepted locks. It is safe for concurrent use.
type lockedDirectory struct {
	getSource func() *directory.Snapshot
	latest    atomic.Pointer[lockedSnapshot]
}

type lockedSnapshot struct{ source, result *directory.Snapshot }

func (d *lockedDirectory) setLocks(locks directory.Locks) {
	source := d.getSource()
	d.latest.Store(&lockedSnapshot{source, source.WithLocks(locks)})
}

// getSnapshot returns the same pointer for as long as neither the directory nor the locks change.
func (d *lockedDirectory) getSnapshot() *directory.Snapshot {
	for {
		latest, source := d.latest.Load(), d.getSource()
		if latest.source == source {
			return latest.result
		}
		d.latest.CompareAndSwap(latest, &lockedSnapshot{source, source.WithLocks(latest.result.GetLocks())})
	}
}

// getLock returns the accepted lock of the node's service, or nil.
func (n *Node) getLock() *directory.Lock {
	return n.options.GetDirectory().GetLock(n.options.Self.Service)
}

// GetAcceptedLock returns the lock of the kernel's service that its node has accepted, or nil.
func (k *Kernel) GetAcceptedLock() *directory.Lock { return k.Node.getLock() }

// getDiskID returns the id in the node's record, or 0.
func (n *Node) getDiskID() directory.ServiceID { return directory.ServiceID(n.record.Deployment) }

// getPublishedLock returns the lock that "init" has written for the id of the node's disk, or nil.
func (n *Node) getPublishedLock() *directory.Lock {
	if lock := n.getLock(); lock != nil && lock.ID == n.getDiskID() && !n.options.IsDevelopment {
		return lock
	}
	return nil
}

// holdsData reports whether the node has a database or log entries of any instance.
func (n *Node) holdsData() bool {
	for _, status := range n.statuses {
		if status.HasData || status.LastIndex > 0 {
			return true
		}
	}
	return false
}

// checkLock returns an error unless the lock lets the node run instance.
func (n *Node) checkLock(instance string) error {
	if err := cmp.Or(n.checkDiskID(), n.checkLayout()); err != nil {
		return err
	}
	if lock := n.getLock(); lock != nil && !lock.HasInstance(instance) && !lock.IsRemoved(instance) {
		return base.Errorf(base.CodeNotReady,
			`the lock of service %s lacks instance %s. To add it, run "callkernel init %[1]s", and distribute the new lock`, lock.Service, instance)
	}
	return nil
}

// checkDiskID returns an error unless the node has a lock with the id of its disk. Recover needs none, since it also serves b445def9.
func (n *Node) checkDiskID() error {
	lock, service, diskID := n.getLock(), n.options.Self.Service, n.getDiskID()
	switch {
	case lock == nil && n.options.isRecovery:
		return nil
	case lock == nil:
		return base.Errorf(base.CodeNotReady, `the node has no lock of service %s. Run "callkernel init %[1]s", and distribute the lock file `+
			"with the directory", service)
	case n.locks.foreignID != 0:
		return newIDMismatchError(service, lock.ID, n.locks.foreignID)
	case slices.Contains(lock.Replaces, diskID):
		return base.Errorf(base.CodeWrongDatabase, `the disk has id %s of service %s, which "init --replace" has declared lost and replaced with %s. `+
			"Take backups of its databases if you need them, and start the node with an empty disk", diskID, service, lock.ID)
	case diskID != 0 && diskID != lock.ID:
		return newIDMismatchError(service, diskID, lock.ID)
	case diskID == 0 && !n.options.isRecovery:
		return base.Errorf(base.CodeNotReady, "the node has not joined service %s", service)
	}
	return nil
}

func newIDMismatchError(service string, diskID, lockID directory.ServiceID) error {
	return base.Errorf(base.CodeWrongDatabase, "the disk has id %s of service %s, but the lock has %s. Give the node the lock of its disk, "+
		"or a disk of that lock or an empty one", diskID, service, lockID)
}

// loadLocks precedes the first handshake reply. Without a usable file, the node accepts the locks of its directory.
func (n *Node) loadLocks() error {
	stored, err := membership.LoadLocks(n.options.Environment.FileSystem, n.getReplicaDirectory())
	switch {
	case base.GetCode(err) == base.CodeCorrupt:
		n.logger.Warn("the file of accepted locks is damaged, and is replaced with the locks of the directory", "error", err)
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return addStorageCode(err)
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.locks.stored = stored
	locks := directory.Locks{}
	for name, accepted := range stored.Services {
		locks[name] = directory.LockState{Lock: accepted.Lock}
	}
	n.locks.setLocks(locks)
	return nil
}

// checkDevelopmentMode refuses a disk that was written with the other value of IsDevelopment, which Recover accepts. It also refuses
// IsDevelopment beside a lock, since the service would start empty despite that.
func (n *Node) checkDevelopmentMode() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if lock := n.locks.getSource().GetLock(n.options.Self.Service); lock != nil && n.options.IsDevelopment {
		return base.Errorf(base.CodeInvalidArgument, "the directory has the lock of service %s with id %s, so Development must not be set",
			lock.Service, lock.ID)
	}
	id := n.getDiskID()
	if lock := n.getLock(); id == 0 && lock != nil {
		id = lock.ID
	}
	switch isDevelopmentID := id == directory.DevelopmentID; {
	case id == 0 || isDevelopmentID == n.options.IsDevelopment || isDevelopmentID && n.options.isRecovery:
		return nil
	case isDevelopmentID:
		return base.Errorf(base.CodeWrongDatabase, "%s was created with Development. Set that again, or start with an empty disk. To keep the rows, "+
			`put a "callkernel backup" of each database on that disk before you run "callkernel init"`, n.getReplicaDirectory())
	}
	return base.Errorf(base.CodeWrongDatabase, "%s belongs to service %s with id %s, so Development must not be set", n.getReplicaDirectory(),
		n.options.Self.Service, id)
}

// acceptLocks brings the accepted locks up to date with the directory.
func (n *Node) acceptLocks() {
	state := &n.locks
	input := lockInput{state.getSource(), n.getDiskID(), n.holdsData()}
	if !state.hasMetService.Swap(false) && input == state.input {
		return
	}
	state.input, state.foreignID = input, 0
	received, locks := n.readLocks(input.source), directory.Locks{}
	accepted := map[string]membership.AcceptedLock{}
	for service, previous := range state.stored.Services {
		previous.IsInUse = previous.IsInUse || n.mux.HasMetService(service, previous.Lock.ID)
		accepted[service], locks[service] = previous, directory.LockState{Lock: previous.Lock}
	}
	for service, read := range received {
		if read.Lock != nil {
			accepted[service], read.Err = n.mergeLock(accepted[service], read.Lock)
		}
		locks[service] = directory.LockState{Lock: accepted[service].Lock, Err: read.Err}
	}
	isEqual := func(a, b membership.AcceptedLock) bool { return a.IsInUse == b.IsInUse && a.Lock.Equals(b.Lock) }
	if !maps.EqualFunc(accepted, state.stored.Services, isEqual) {
		if own := n.options.Self.Service; n.snapshot != nil && state.stored.Services[own].Lock == nil && accepted[own].Lock != nil {
			state.firstLockTime = n.getTime()
		}
		state.stored.Services, state.isUnsaved = accepted, true
		state.stored.AwaitsFirstLock = state.stored.AwaitsFirstLock && accepted[n.options.Self.Service].Lock == nil
	}
	if !locks.Equals(state.getSnapshot().GetLocks()) {
		state.setLocks(locks)
		n.mux.CheckLocks()
		if problem := n.explainLockErrors(); problem != "" {
			n.logger.Warn("a lock is not accepted", "problem", problem)
		}
	}
}

// readLocks returns the locks of source. In development mode, it derives one for the node's own service, which follows the
// directory, and one for each other service with an instance count.
func (n *Node) readLocks(source *directory.Snapshot) directory.Locks {
	service := n.options.Self.Service
	if !n.options.IsDevelopment {
		return source.GetLocks()
	}
	lock := n.getLock()
	if names := source.ListServiceNames(service); lock != nil && lock.InstanceCount == 0 {
		lock = lock.WithInstances(n.options.GetDirectory().ListServiceNames(service)...)
	} else if lock == nil && len(names) > 0 {
		lock = source.NewLock(service, directory.DevelopmentID)
	}
	locks := directory.Locks{service: {Lock: lock}}
	for _, other := range source.ListServices() {
		if other.Name != service && other.Instances > 0 {
			locks[other.Name] = directory.LockState{Lock: source.NewLock(other.Name, directory.DevelopmentID)}
		}
	}
	return locks
}

// mergeLock returns previous with an error if it contradicts received.
func (n *Node) mergeLock(previous membership.AcceptedLock, received *directory.Lock) (membership.AcceptedLock, error) {
	merged, err := previous.Lock.Merge(received)
	if err == nil {
		return membership.AcceptedLock{Lock: merged, IsInUse: previous.IsInUse && merged.ID == previous.Lock.ID}, nil
	}
	isInUse, isOwn, diskID := previous.IsInUse, received.Service == n.options.Self.Service, n.getDiskID()
	if isOwn {
		isInUse = n.holdsData() && (diskID == 0 || diskID == previous.Lock.ID)
	}
	switch {
	case !isInUse:
		return membership.AcceptedLock{Lock: received}, nil
	case received.ID == previous.Lock.ID:
	case isOwn:
		n.locks.foreignID = received.ID
	default:
		err = fmt.Errorf(`%w; if that service has lost all its disks, run "callkernel init %s --replace %s"`, err, received.Service, previous.Lock.ID)
	}
	return previous, err
}

// noteCreation records that the node takes part in the creation of its service.
func (n *Node) noteCreation() {
	if state := &n.locks; n.getLock() == nil && !state.stored.AwaitsFirstLock {
		state.stored.AwaitsFirstLock, state.isUnsaved = true, true
	}
}

func (n *Node) saveLocks() {
	state := &n.locks
	if state.isSaving || !state.isUnsaved || n.getTime() < state.nextSaveTime {
		return
	}
	state.isSaving, state.isUnsaved = true, false
	stored := state.stored
	n.scheduler.Go(func() {
		err := membership.SaveLocks(n.options.Environment.FileSystem, n.getReplicaDirectory(), stored)
		n.update(func() {
			if state.isSaving = false; err != nil {
				if state.saveErr == nil {
					n.logger.Warn("saving the accepted locks failed, and is repeated", "error", err)
				}
				state.isUnsaved, state.nextSaveTime = true, n.getTime()+reportInterval
			}
			state.saveErr = err
			notifyAll(&n.fileTaskWaiters)
		})
	})
}

// explainOwnLock says why the lock keeps the node from running its instances, or returns "".
func (n *Node) explainOwnLock() string {
	if n.getLock() == nil && n.options.GetDirectory().GetLocks()[n.options.Self.Service].Err != nil {
		return n.explainLockErrors()
	}
	err := cmp.Or(n.checkDiskID(), n.checkLayout())
	if n.getService().Instances == 0 {
		err = n.checkLock(n.options.Self.Name)
	}
	if err == nil {
		return ""
	}
	return "No instance starts here, because " + getMessage(err) + "."
}

// getMessage returns the text of err without its code.
func getMessage(err error) string {
	if coded, isCoded := errors.AsType[*base.Error](err); isCoded {
		return coded.Message
	}
	return err.Error()
}

// explainLockErrors describes the first lock file that the node has not accepted or stored, or returns "".
func (n *Node) explainLockErrors() string {
	locks := n.options.GetDirectory().GetLocks()
	for _, service := range slices.Sorted(maps.Keys(locks)) {
		if state := locks[service]; state.Err != nil && n.options.IsDevelopment {
			return fmt.Sprintf("The directory changes the instances of service %s, which is ignored. Restore its settings, or start "+
				"that service and this one with empty disks.", service)
		} else if state.Err != nil && state.Lock != nil {
			return fmt.Sprintf("The lock file of service %s is ignored: %v. Correct the file.", service, state.Err)
		} else if state.Err != nil {
			return fmt.Sprintf(`The lock file of service %s is invalid: %v. Replace it with the output of "callkernel init %[1]s".`, service, state.Err)
		}
	}
	if err := n.locks.saveErr; err != nil {
		return fmt.Sprintf("The node cannot store its accepted locks, so a crash would make it forget which databases are retired: %v. "+
			"Free space on its disk, or replace that.", err)
	}
	return ""
}

// explainUnlockedServices names the services whose nodes get no stream for lack of a lock, or returns "".
func (n *Node) explainUnlockedServices() string {
	services := n.mux.ListUnlockedServices()
	if len(services) == 0 {
		return ""
	}
	return fmt.Sprintf(`The node has no lock of %s, so calls from and to those services wait. Distribute the lock files that "callkernel init" writes.`,
		formatNames(services))
}
