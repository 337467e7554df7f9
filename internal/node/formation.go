package node

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/replication"
)

// hasHeardAllNodes reports whether every node that the directory or DNS names has just reported, with this node's layout.
func (n *Node) hasHeardAllNodes() bool {
	service, members := n.getService(), &n.members
	heard := map[string]bool{}
	for _, m := range members.listMembers(responseTimeout) {
		heard[m.report.Node], heard[m.address] = true, true
	}
	if self := members.byName[n.options.Self.Name]; self != nil {
		heard[self.address] = true
	}
	isUnheard := func(target string) bool { return !heard[target] }
	return (service.DNS == "" || len(members.addresses) > 0) && !slices.ContainsFunc(members.listTargets(), isUnheard)
}

// formGroups creates the groups of a counted service, exactly once. One node does that for each, after it has heard from all
// others that they know of no earlier formation. Two views of DNS could each look complete, so there it also takes a request.
func (n *Node) formGroups() {
	service := n.getService()
	if service.Instances == 0 || n.isFormed {
		n.wantsInit = false
		return
	}
	others := n.members.listMembers(responseTimeout)
	isHeld, isRequested := map[string]bool{}, service.DNS == "" || n.wantsInit || n.getTime() < n.initRequestExpiry
	for name, status := range n.statuses {
		isHeld[name] = status.HasData
	}
	for _, m := range others {
		for _, name := range m.report.Held {
			isHeld[name] = true
		}
	}
	missing := slices.DeleteFunc(slices.Clone(n.options.GetDirectory().ListServiceNames(service.Name)), func(name string) bool { return isHeld[name] })
	if n.isFormed = len(missing) == 0; n.isFormed {
		n.signal.Notify()
	}
	if n.replicas == nil || !isRequested || !n.hasHeardAllNodes() || len(n.targets.candidates) < service.Replicas {
		return
	}
	for _, name := range missing {
		if n.isCreator(name, others) {
			n.replicas.CreateGroup(name, replication.CreateEmpty) // It keeps a database file that it finds.
		}
	}
}

// isCreator reports whether this node forms the group of instance. That is the first node by name with a database file
// of it, which an empty group would replace, or else the first of all. others is sorted.
func (n *Node) isCreator(instance string, others []*member) bool {
	index := slices.IndexFunc(others, func(m *member) bool { return slices.Contains(m.report.Restored, instance) })
	if slices.Contains(n.restored, instance) {
		return index < 0 || n.options.Self.Name < others[index].report.Node
	}
	return index < 0 && (len(others) == 0 || n.options.Self.Name < others[0].report.Node)
}

func (n *Node) findRestoredInstances() error {
	service := n.getService()
	if service.Instances == 0 {
		return nil
	}
	fileNames, err := n.options.Environment.FileSystem.ListDirectory(n.getReplicaDirectory())
	for _, name := range n.options.GetDirectory().ListServiceNames(service.Name) {
		if slices.Contains(fileNames, filepath.Base(n.getDatabasePath(name))) {
			n.restored = append(n.restored, name)
		}
	}
	return addStorageCode(err)
}

// describeProblem returns a suffix for an error message.
func (n *Node) describeProblem() string {
	stats := n.GetStats()
	problems := []string{stats.Problem}
	for _, replica := range stats.Replicas {
		problems = append(problems, replica.Problem)
	}
	if index := slices.IndexFunc(problems, func(problem string) bool { return problem != "" }); index >= 0 {
		return "; " + problems[index]
	}
	return ""
}

// explainMissingInstances says why the instances of a counted service do not exist yet, or returns "".
func (n *Node) explainMissingInstances() string {
	service, targets := n.getService(), n.members.listTargets()
	switch {
	case service.Instances == 0 || n.isFormed:
		return ""
	case n.members.lookupErr != nil:
		return fmt.Sprintf("The nodes at %s are not known: %v.", service.DNS, n.members.lookupErr)
	case !n.hasHeardAllNodes():
		return fmt.Sprintf("Not all instances exist yet, and not all nodes answer with the same settings: %s.", strings.Join(targets, ", "))
	case n.options.IsObserver:
		return fmt.Sprintf("The service needs %d nodes to start, and has %d.", service.Replicas, len(targets))
	case len(n.targets.candidates) < service.Replicas:
		return fmt.Sprintf("The service needs %d nodes to start, but has %d.", service.Replicas, len(n.targets.candidates))
	case service.DNS != "":
		return `Not all instances exist yet. For a new service, run "callkernel init" once.`
	}
	return "The instances are being created."
}
