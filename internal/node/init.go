package node

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/membership"
	"github.com/gulmarfreight/callkernel/internal/mux"
)

// probeTimeout is how long InitService waits for the nodes of other services whose hosts neither accept nor refuse a connection.
const probeTimeout = 2 * time.Second

// InitOptions configures InitService.
type InitOptions struct {
	// ReplacedID is an id of the service whose disks are all lost, or 0.
	ReplacedID directory.ServiceID
	// Lock is a lock of the service that the node may not have received, or nil.
	Lock *directory.Lock
}

// initCall is one call of InitService. Node.mutex guards it.
type initCall struct {
	options   InitOptions
	startTime time.Duration
	probe     *mux.ServiceProbe
	// request is nil until the call has something to ask of the nodes.
	request *initRequest
	// foundersPresentTime is when no founder was last missing.
	foundersPresentTime time.Duration
	// conflict names a node that stores another id. It ends the call only once the node knows that it cannot join that id.
	conflict error
	// silentNodes are the nodes of other services that have accepted a connection and not answered. They may store an id.
	silentNodes []string
	// mayCreateInstances is set once checkInstancesAreNew has succeeded.
	mayCreateInstances bool
	// savedID is the latest id that every node has reported as saved.
	savedID directory.ServiceID
}

// InitService creates the instances of the directory that have never existed, and returns the service's lock. In development mode,
// it waits for the service and returns nil.
func (n *Node) InitService(ctx context.Context, options InitOptions) (lock *directory.Lock, _ error) {
	if options.Lock != nil && options.Lock.Service != n.options.Self.Service {
		return nil, base.Errorf(base.CodeInvalidArgument, "node %s belongs to service %s, not to %s", n.options.Self.Name, n.options.Self.Service,
			options.Lock.Service)
	}
	call := &initCall{options: options, startTime: n.getTime(), foundersPresentTime: n.getTime(), probe: n.mux.NewServiceProbe()}
	n.update(func() { n.init.calls = append(n.init.calls, call) })
	defer n.update(func() {
		n.init.calls = slices.DeleteFunc(n.init.calls, func(other *initCall) bool { return other == call })
	})
	var refusal error
	err := n.waitUntil(ctx, &n.waiters, func() bool {
		if n.options.IsDevelopment {
			return n.isFormed()
		}
		lock, refusal = n.advanceInit(call)
		return lock != nil || refusal != nil
	})
	switch {
	case err == nil:
		return lock, refusal
	case call.conflict != nil:
		return nil, call.conflict
	case len(call.silentNodes) > 0:
		return nil, fmt.Errorf("%w; these nodes may know service %s by another id, and accept a connection but have not answered: %s. "+
			"Repeat the command once they answer or are stopped", err, n.options.Self.Service, formatNames(call.silentNodes))
	}
	var unresponsive []string
	if n.update(func() { unresponsive = n.members.listUnresponsiveTargets() }); len(unresponsive) > 0 {
		return nil, fmt.Errorf("%w; these nodes have not answered with the same id and settings: %s", err, formatNames(unresponsive))
	}
	return nil, fmt.Errorf("%w%s", err, n.describeProblem())
}

// advanceInit updates the request of call. It returns neither a lock nor an error while the call has to wait.
func (n *Node) advanceInit(call *initCall) (*directory.Lock, error) {
	lock, replacedIDs, err := n.findExistingLock(call.options)
	if err != nil {
		return nil, err
	}
	request := initRequest{DiscardedID: n.chooseDiscardedID(call, lock)}
	if err := n.checkReplacement(call.options.ReplacedID); err != nil {
		return nil, err
	}
	request.IsApproved, call.conflict = n.checkStoredIDs(call, lock, replacedIDs)
	hasID := n.record.Deployment != 0 && n.getDiskID() != request.DiscardedID
	if call.conflict != nil && (hasID || lock != nil || n.mayDrawID()) {
		return nil, call.conflict
	}
	names := n.options.GetDirectory().ListServiceNames(n.options.Self.Service)
	if len(names) == 0 {
		return nil, base.Errorf(base.CodeInvalidArgument, "service %s is not in the directory of node %s", n.options.Self.Service, n.options.Self.Name)
	}
	if n.getService().Instances == 0 && request.IsApproved {
		request.Instances = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !n.isUncreated(name, lock) })
	}
	if len(request.Instances) > 0 && !call.mayCreateInstances {
		if call.mayCreateInstances, err = n.checkInstancesAreNew(request.Instances, lock, replacedIDs); !call.mayCreateInstances {
			// A node with that id answers only after it has discarded it.
			n.publishRequest(call, initRequest{DiscardedID: request.DiscardedID})
			return nil, err
		}
	}
	var result *directory.Lock
	switch {
	case !request.IsApproved:
	case lock != nil && (!hasID || lock.InstanceCount > 0):
		result = lock
	case lock != nil && len(request.Instances) == 0:
		result = lock.WithInstances(names...)
	case hasID && n.isFormed() && len(request.Instances) == 0 && n.record.savedDigest == n.record.digest:
		result = n.options.GetDirectory().NewLock(n.options.Self.Service, n.getDiskID())
	case lock == nil && !n.isIDSavedEverywhere(call):
		request.Instances = nil
	}
	if result != nil {
		if result = n.fenceUnreplacedService(result, call.options.ReplacedID); result != nil {
			return result.WithReplaced(replacedIDs...), nil
		}
	}
	n.publishRequest(call, request)
	return nil, nil //nolint:nilnil // The call continues.
}

// isIDSavedEverywhere reports whether every node has saved the id of a new service. A node that crashes with a replica but without
// that id would take the id of any lock, also of the one that is being replaced.
func (n *Node) isIDSavedEverywhere(call *initCall) bool {
	if n.isUnanimous() {
		call.savedID = n.getDiskID()
	}
	return call.savedID != 0 && call.savedID == n.getDiskID()
}

// fenceUnreplacedService returns lock with a higher generation for each instance if replacedID, which may be 0, is about to be replaced
// by a service that was created as a new one. Its databases lack the rows of replacedID, and nothing else would fence them. It returns nil
// while another node may know a higher generation.
func (n *Node) fenceUnreplacedService(lock *directory.Lock, replacedID directory.ServiceID) *directory.Lock {
	switch {
	case replacedID == 0 || slices.Contains(lock.Replaces, replacedID) || n.record.IsRestored:
		return lock
	case !n.members.hasReportsOfAllNodes() || n.record.Deployment != 0 && !n.isUnanimous():
		return nil
	}
	fenced := *lock
	fenced.Generations = map[string]uint16{}
	for _, name := range n.options.GetDirectory().WithLocks(directory.Locks{lock.Service: {Lock: lock}}).ListServiceNames(lock.Service) {
		if lock.HasInstance(name) {
			fenced.Generations[name] = max(lock.Generations[name], n.record.Generations[name], n.record.Retirements[name].Generation) + 1
		}
	}
	return &fenced
}

func (n *Node) publishRequest(call *initCall, request initRequest) {
	if previous := call.request; previous == nil || previous.DiscardedID != request.DiscardedID || previous.IsApproved != request.IsApproved ||
		!slices.Equal(previous.Instances, request.Instances) {
		call.request = &request
		n.signal.Notify()
	}
}

// findExistingLock returns the merge of the node's lock and that of options, or nil if there is none or options replaces it. replacedIDs
// are the ids that the resulting lock has to replace.
func (n *Node) findExistingLock(options InitOptions) (lock *directory.Lock, replacedIDs []directory.ServiceID, err error) {
	service := n.options.Self.Service
	if lock = n.getLock(); n.locks.foreignID != 0 {
		return nil, nil, n.checkDiskID()
	}
	if options.Lock != nil {
		if lock, err = lock.Merge(options.Lock); err != nil {
			return nil, nil, base.Errorf(base.CodeWrongDatabase, "the lock file of service %s contradicts the lock of node %s: %w",
				service, n.options.Self.Name, err)
		}
	}
	if options.ReplacedID != 0 {
		replacedIDs = append(replacedIDs, options.ReplacedID)
	}
	switch id := n.getDiskID(); {
	case lock == nil:
		return nil, replacedIDs, nil
	case lock.ID == options.ReplacedID:
		return nil, append(replacedIDs, lock.Replaces...), nil
	case id != 0 && id != lock.ID && n.holdsData():
		return nil, nil, base.Errorf(base.CodeWrongDatabase, "the disk of node %s has id %s of service %s, but the lock has %s. If an earlier "+
			`"init --replace %[4]s" has not finished, repeat it. Otherwise use the lock of these disks, or the disks of that lock`,
			n.options.Self.Name, id, service, lock.ID)
	}
	return lock, append(replacedIDs, lock.Replaces...), nil
}

// chooseDiscardedID returns the replaced id, or that of a formation which cannot finish because a founder has left the directory or DNS.
func (n *Node) chooseDiscardedID(call *initCall, lock *directory.Lock) directory.ServiceID {
	isMissing := func(node membership.Node) bool { return !n.members.isReporting(node.Name) && !n.isListed(node) }
	if lock != nil || n.record.Formation != membership.Forming || n.record.IsRestored || !n.members.hasReportsOfAllNodes() ||
		!slices.ContainsFunc(n.record.Nodes, isMissing) {
		call.foundersPresentTime = n.getTime()
	}
	switch {
	case n.getTime()-call.foundersPresentTime >= responseTimeout:
		return n.getDiskID()
	case call.request != nil && call.request.DiscardedID != 0:
		return call.request.DiscardedID
	}
	return call.options.ReplacedID
}

// checkReplacement refuses to replace an id under which a node that responds may hold commits.
func (n *Node) checkReplacement(id directory.ServiceID) error {
	var holders []string
	if id != 0 && n.getDiskID() == id && n.holdsData() {
		holders = append(holders, n.options.Self.Name)
	}
	for _, conn := range n.members.conns {
		if r := &conn.report; id != 0 && r.Deployment == uint64(id) && len(r.Held) > 0 {
			holders = append(holders, r.Node)
		}
	}
	if len(holders) == 0 {
		return nil
	}
	slices.Sort(holders)
	return base.Errorf(base.CodeInvalidArgument, `service %s with id %s is not replaced, because these nodes hold replicas of it: %s. `+
		`Follow "callkernel status", which names each instance that needs a restore`, n.options.Self.Service, id, formatNames(slices.Compact(holders)))
}

// checkStoredIDs compares the service's id with those in the locks of the other nodes and services. It needs no answer for a call
// that only reports or extends lock.
func (n *Node) checkStoredIDs(call *initCall, lock *directory.Lock, replacedIDs []directory.ServiceID) (isApproved bool, _ error) {
	service, replacedID := n.options.Self.Service, call.options.ReplacedID
	if call.silentNodes = nil; lock != nil && (replacedID == 0 || slices.Contains(lock.Replaces, replacedID)) {
		return true, nil
	}
	ids, isComplete := call.probe.CollectIDs()
	for _, conn := range n.members.conns {
		if conn.report.LockID != 0 && (conn.IsOutbound() || conn.node != "") {
			ids[conn.report.Node] = conn.report.LockID
		}
	}
	maps.DeleteFunc(ids, func(_ string, id directory.ServiceID) bool { return uint64(id) == n.options.Environment.ServiceID })
	for _, node := range slices.Sorted(maps.Keys(ids)) {
		if id := ids[node]; id != n.getDiskID() && (lock == nil || id != lock.ID) && !slices.Contains(replacedIDs, id) {
			return false, base.Errorf(base.CodeWrongDatabase, "node %s knows service %s by id %s, so it is not created again. Start its nodes with "+
				`their disks and that lock. If all disks are lost, restore the backups under that lock, or run "callkernel init %[2]s --replace %[3]s"`,
				node, service, id)
		}
	}
	call.silentNodes = call.probe.ListSilentNodes()
	isApproved = isComplete || n.getTime()-call.startTime >= probeTimeout && len(call.silentNodes) == 0
	if isApproved && lock != nil && !slices.Contains(slices.Collect(maps.Values(ids)), replacedID) {
		return false, base.Errorf(base.CodeInvalidArgument,
			"the lock of service %s has id %s, and no node that responds stores the id %s that is to be replaced",
			service, lock.ID, replacedID)
	}
	return isApproved, nil
}

// checkInstancesAreNew refuses to create names if lock, which may be nil, or the record could have forgotten them. It returns false and
// no error until every node has answered.
func (n *Node) checkInstancesAreNew(names []string, lock *directory.Lock, replacedIDs []directory.ServiceID) (areNew bool, _ error) {
	service, members := n.options.Self.Service, n.members.listMembers(responseTimeout)
	laterIndex := slices.IndexFunc(members, func(m *member) bool {
		return m.report.LockNameCount > lock.CountNames() && !slices.Contains(replacedIDs, m.report.LockID)
	})
	switch {
	case !n.members.hasReportsOfAllNodes():
		return false, nil
	case lock == nil && laterIndex < 0: // The service is being created.
		return true, nil
	case !n.isUnanimous(): // Another record may have names.
		return false, nil
	case laterIndex >= 0:
		return false, base.Errorf(base.CodeWrongDatabase, `%s may have existed, because node %s has a later lock of service %s than node %s. `+
			`Run "callkernel init %[3]s" with that lock file`, formatNames(names), members[laterIndex].report.Node, service, n.options.Self.Name)
	case len(n.record.Instances) == 0:
		return false, base.Errorf(base.CodeWrongDatabase, "%s may have existed, because no node has a disk of service %s that could show it. Start its "+
			`nodes with their disks. If all are lost, restore the backups, or run "callkernel init %[2]s --replace %[3]s"`,
			formatNames(names), service, lock.ID)
	}
	return true, nil
}

// isUncreated reports whether neither lock, which may be nil, nor a node knows that the listed instance has existed.
func (n *Node) isUncreated(instance string, lock *directory.Lock) bool {
	if lock != nil && (lock.HasInstance(instance) || lock.IsRemoved(instance)) || n.record.HasInstance(instance) {
		return false
	}
	m := n.members.findReporting(instance)
	return m == nil || m.report.RecordDigest != 0 // A single copy of b445def9 has no record.
}
