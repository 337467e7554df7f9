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
			n.Forwarder.NoteUndeclaredHook(method)
		}
	}
	return nil
}
