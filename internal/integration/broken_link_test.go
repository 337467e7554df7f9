package integration_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
)

// Neither process ever hears the other, as with a wrong address or a firewall rule from a deploy.
func TestInstancesLeaveNodesWhoseLinkIsBrokenFromTheirStart(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 4, callkernel.Service{Instances: 8, Keyed: true})
	s.formService(0, 1, 2, 3)
	s.abortNodes(0, 1)
	for index := range 2 {
		ctx := base.WithEnvironment(s.ctx, base.Environment{WrapNetwork: func(network base.Network) base.Network {
			return unreachableNetwork{network, s.configs[1-index].Name}
		}})
		var err error
		s.nodes[index], err = callkernel.OpenNode(ctx, s.configs[index])
		require.NoError(t, err)
	}
	hasBrokenLink := func(node *callkernel.Node) bool {
		return strings.Contains(node.GetStats().Problem, "although other nodes can")
	}
	s.waitUntil("both nodes report the link, and the others run every instance", func() bool {
		return hasBrokenLink(s.nodes[0]) && hasBrokenLink(s.nodes[1]) && len(s.nodes[2].ListKernels())+len(s.nodes[3].ListKernels()) == 8
	})
	s.recordEntries(1)
}
