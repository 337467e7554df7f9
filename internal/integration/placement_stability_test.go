package integration_test

import (
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
)

func TestLateReloadOfTheDirectoryMovesNoInstanceInCircles(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 4, callkernel.Service{Instances: 8, Keyed: true})
	late := new(callkernel.Directory)
	s.listNodesIn(late, 0, 1, 2)
	s.configs[0].Directory = late
	s.formService(0, 1, 2)
	s.publishNodes(0, 1, 2, 3)
	s.startNodes(3)
	s.waitUntil("each node runs its share", func() bool {
		require.Zero(t, s.countReplicas(func(replica callkernel.ReplicaStats) bool { return replica.Term > 20 }))
		return !slices.ContainsFunc(s.nodes, func(node *callkernel.Node) bool { return len(node.ListKernels()) != 2 })
	})
	s.waitForCopies(3)
	s.recordEntries(1)
}

// unreachableNetwork refuses every dial to one node.
type unreachableNetwork struct {
	base.Network
	peer string
}

func (n unreachableNetwork) Dial(peer, address string) {
	if peer == n.peer {
		address = net.JoinHostPort(getLedgerHost(200).String(), address[strings.LastIndex(address, ":")+1:]) // The port is reserved.
	}
	n.Network.Dial(peer, address)
}

func TestBrokenLinkMovesNoInstanceInCircles(t *testing.T) {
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
	s.requireFor(15*time.Second, "terms stay low", func() bool {
		return s.countReplicas(func(replica callkernel.ReplicaStats) bool { return replica.Term > 20 }) == 0
	})
	s.waitUntil("every instance runs", func() bool { return s.countKernels() == 8 })
}
