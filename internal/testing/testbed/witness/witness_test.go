package witness

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
)

func TestConfirmationsReachAWitnessThatMissedThem(t *testing.T) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	ring, sockets := Ring{RunID: "run"}, make([]Socket, witnessCount)
	for index := range sockets {
		var err error
		sockets[index], err = Listen(ctx, "127.0.0.1:0")
		require.NoError(t, err)
		ring.Addresses = append(ring.Addresses, sockets[index].Address)
	}
	var mutex sync.Mutex
	known := []Totals{{}, {}, {}}
	for index, socket := range sockets {
		tasks.Go(func() { Serve(ctx, socket, ring, known[index], &mutex) })
	}

	reporter, expected := NewReporter(), make(checker.EpochTotals)
	recorder := reporter.WrapRecorder(new(checker.History))
	for epoch := range base.Epoch(3 * maxEpochsPerDatagram) {
		id := base.CallID{Epoch: 1<<63 + epoch, Counter: 1 << 40}
		recorder.Record(checker.Event{Kind: checker.KindCommitted, CallID: id})
		recorder.Record(checker.Event{Kind: checker.KindRolledBack, CallID: id})
		expected.AddCall(id)
	}
	// The node reaches only the first witness.
	tasks.Go(func() { reporter.Run(ctx, Ring{RunID: ring.RunID, Addresses: ring.Addresses[:1]}, 0) })
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		mutex.Lock()
		defer mutex.Unlock()
		assert.Equal(t, Totals{0: expected}, known[2])
	}, time.Minute, 10*time.Millisecond)
}
