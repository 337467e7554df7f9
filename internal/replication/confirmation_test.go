package replication

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A former member can know a later start of a removed replica of this node, which would look like a clone.
func TestEmptyReplicaWithLoggedStartRaisesItsGenerationOnce(t *testing.T) {
	node, err := openLog(t, nil, nil)
	require.NoError(t, err)
	node.mutex.Lock()
	defer node.mutex.Unlock()
	g := node.addGroup(soleInstance)
	g.startConfirmation()
	g.logState()
	require.True(t, g.isLogged)
	receiveConfiguration := func(index uint64) (generation uint64) {
		g.handleReply(node.findPeer("b"), &message{Kind: kindReply, Reply: &reply{Configuration: configuration{Index: index}}})
		return g.Starts.get("a").Generation
	}

	generation := receiveConfiguration(7)

	require.GreaterOrEqual(t, generation, (&confirmation{configuration: configuration{Index: 7}}).getLeastGeneration())
	require.Equal(t, generation, receiveConfiguration(9))
}
