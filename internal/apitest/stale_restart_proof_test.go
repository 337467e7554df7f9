package apitest_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
)

// proofHost holds the restart proofs of one host in memory.
type proofHost struct {
	proofs map[string]*memoryProof
	// remainingStores is the number of stores that take effect, as before a kill. A negative value means all.
	remainingStores int
}

type memoryProof struct {
	host            *proofHost
	synced, pending uint64
}

func newProofHost() *proofHost {
	return &proofHost{proofs: map[string]*memoryProof{}, remainingStores: -1}
}

func (h *proofHost) openProof(name, _ string) (base.RestartProof, error) {
	if h.proofs[name] == nil {
		h.proofs[name] = &memoryProof{host: h}
		if !strings.Contains(name, " ") { // It is the proof of the node's log, which remainingStores does not limit.
			h.proofs[name].host = newProofHost()
		}
	}
	return h.proofs[name], nil
}

func (h *proofHost) storeValue(target *uint64, value uint64) {
	if h.remainingStores != 0 {
		h.remainingStores--
		*target = value
	}
}

func (p *memoryProof) LoadChecksums() (synced, pending uint64) { return p.synced, p.pending }
func (p *memoryProof) StorePendingChecksum(value uint64)       { p.host.storeValue(&p.pending, value) }
func (p *memoryProof) StoreSyncedChecksum(value uint64)        { p.host.storeValue(&p.synced, value) }
func (*memoryProof) Close() error                              { return nil }

func TestRestartProofIsRefusedAfterDatabaseRanOnAnotherHost(t *testing.T) {
	_, caller, callee := newPair(t)
	firstHost := newProofHost()
	caller.Environment.OpenRestartProof = firstHost.openProof
	startNode(callee, handleCharge)
	startNode(caller)
	completeCall(t, caller, charge, 1)
	caller.Environment.OpenRestartProof = newProofHost().openProof
	caller.Restart()
	completeCall(t, caller, charge, 2)
	callee.Stop()

	caller.Environment.OpenRestartProof = firstHost.openProof
	for range 2 { // A start that has waited proves nothing for the next one.
		caller.Restart()
		require.Equal(t, callkernel.ModeUnconfirmed, caller.GetStats().Mode)
	}
	callee.Start()
	completeCall(t, caller, charge, 3)
	callee.Stop()
	caller.Restart()
	require.Equal(t, callkernel.ModeActive, caller.GetStats().Mode)
}

func TestRestartProofSurvivesStartsThatStoreNoPosition(t *testing.T) {
	_, caller, callee := newPair(t)
	host := newProofHost()
	caller.Environment.OpenRestartProof = host.openProof
	startNode(callee, handleCharge)
	startNode(caller)
	completeCall(t, caller, charge, 1)
	callee.Stop()
	for range 3 {
		caller.Stop()
		host.remainingStores = 2 // Only those that precede the first commit.
		caller.Start()
		require.Equal(t, callkernel.ModeActive, caller.GetStats().Mode)
	}
}
