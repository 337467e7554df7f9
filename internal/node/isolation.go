package node

import (
	"errors"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// A second deployment can form while the nodes of the first and every peer that knows it are down. The peers fence its instances
// later, but a caller accepts only the deployment that it is connected to. So a deployment closes its links to other services
// while most of its instances are fenced and its directory or DNS leads to another one.
//
// The fences are stored, so this outlasts a restart of either side. A peer knows one database of each instance, so it cannot
// fence most instances of both deployments.

var errIsolated = errors.New("most instances of this deployment are fenced, and the service has another deployment")

func (f *failures) wasFenced() bool { return base.GetCode(f.problem) == base.CodeFenced }

func (n *Node) updateIsolation() {
	isIsolated := !n.usesLocks && len(n.members.foreignTargets) > 0 && n.areMostInstancesFenced()
	if isIsolated == n.isIsolated {
		return
	}
	var cause error
	if n.isIsolated = isIsolated; isIsolated {
		cause = errIsolated
		n.logger.Error("the node refuses all other services", "error", cause)
	}
	n.mux.SetIsolation(cause)
}

func (n *Node) areMostInstancesFenced() bool {
	service := n.getService()
	if service.Instances == 0 { // Each instance has its node's name, so the directory leads callers to only one database.
		return false
	}
	isFenced := map[string]bool{}
	for _, m := range n.members.listResponding() {
		for _, name := range m.report.Fenced {
			isFenced[name] = true
		}
	}
	leaders := *n.leaders.Load()
	fenced := slices.DeleteFunc(slices.Clone(n.options.GetDirectory().ListServiceNames(service.Name)), func(name string) bool {
		known := n.instances[name]
		return leaders[name].isReady || !isFenced[name] && (known == nil || !known.wasFenced()) // A ready one has been recovered.
	})
	return 2*len(fenced) > service.Instances
}
