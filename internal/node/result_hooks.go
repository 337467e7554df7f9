package node

import (
	"maps"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/protocol"
)

// resultHooks lists the methods for which the node's executable registers an OnResult hook. A node knows them once it has started a
// kernel, or has submitted a call to a node with the same executable.
type resultHooks struct {
	isKnown bool
	methods []base.MethodName
}

func (n *Node) getResultHooks() resultHooks {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	hooks := &n.requests.resultHooks
	if hooks.isKnown || n.takeoverCount == 0 {
		return *hooks
	}
	for _, name := range slices.Sorted(maps.Keys(n.instances)) {
		if kernel := n.instances[name].kernel; kernel != nil && kernel.startedEngine != nil {
			for _, registration := range kernel.registrations {
				if registration.Function != nil && registration.Function.Kind() == protocol.ResultHook {
					hooks.methods = append(hooks.methods, registration.Name)
				}
			}
			hooks.isKnown = true
			break
		}
	}
	return *hooks
}

func (n *Node) adoptResultHooks(hooks resultHooks) {
	if hooks.isKnown {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.requests.resultHooks = hooks
	}
}

// describeResultHook lets a call that is forwarded keep the hook of this release.
func (n *Node) describeResultHook(call *protocol.CallRequest) {
	if hooks := n.getResultHooks(); hooks.isKnown {
		call.RequiresResultHook = slices.Contains(hooks.methods, call.Method)
	} else {
		call.SubmitterBuild = engine.GetBuild(&n.options.Environment)
	}
}

// resolveSubmitterBuild clears a SubmitterBuild that is this node's own, and then returns the hooks for the submitter.
func (n *Node) resolveSubmitterBuild(call *protocol.CallRequest) resultHooks {
	if call.SubmitterBuild == 0 || call.SubmitterBuild != engine.GetBuild(&n.options.Environment) {
		return resultHooks{}
	}
	call.SubmitterBuild = 0
	return n.getResultHooks()
}
