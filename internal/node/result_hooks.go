package node

import (
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol"
)

// A submitted call stores whether its submitter has a result hook, since the leader may be of a release without it. A node can submit
// before it has run Setup, so Options.ResultHooks declares those hooks (journal/declared-result-hooks.md).

// checkResultHooks compares the registrations of a Setup with Options.ResultHooks, and remembers the hooks that it omits.
func (k *Kernel) checkResultHooks() error {
	if k.isPinned() { // Its node has no Submit.
		return nil
	}
	n := k.Node
	n.mutex.Lock()
	defer n.mutex.Unlock()
	var registered []base.MethodName
	for _, registration := range k.registrations {
		if registration.Function != nil && registration.Function.Kind() == protocol.ResultHook {
			registered = append(registered, registration.Name)
		}
	}
	for _, method := range n.options.ResultHooks {
		if !slices.Contains(registered, method) {
			return base.Errorf(base.CodeInvalidArgument,
				"NodeConfig.ResultHooks lists %s, but Setup has registered no OnResult hook for it; register one, or remove it from the list", method)
		}
	}
	for _, method := range registered {
		if !slices.Contains(n.options.ResultHooks, method) {
			n.requests.undeclaredHooks[method] = true
		}
	}
	return nil
}

// checkHookIsDeclared returns an error if a Setup of this node has registered a result hook for method that Options.ResultHooks omits.
func (n *Node) checkHookIsDeclared(method base.MethodName) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if !n.requests.undeclaredHooks[method] {
		return nil
	}
	return base.Errorf(base.CodeInvalidArgument, "%s has an OnResult hook on node %s, so Submit needs that method in NodeConfig.ResultHooks; "+
		"a deploy could otherwise lose the hook of a node that has not run Setup", method, n.options.Self.Name)
}
