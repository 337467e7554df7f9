package apitest_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// damageFixture is a database with finished calls, pending calls and the service's rows.
type damageFixture struct {
	files               kerneltest.DiskSnapshot
	doneIDs, pendingIDs []callkernel.CallID
}

const damageCallCount = 60

// newDamageFixture copies the files of a stopped instance, or of an idle one as a kill would leave them.
func newDamageFixture(t *testing.T, node *kerneltest.Node, isKilled bool) *damageFixture {
	f := &damageFixture{}
	startNode(node, handleCharge)
	f.doneIDs = callRange(node, charge, damageCallCount)
	requireAllDone(t, node, charge, f.doneIDs)
	node.Restart() // What precedes this is in the database file, and what follows in the WAL.
	for request := range damageCallCount {
		f.pendingIDs = append(f.pendingIDs, kerneltest.Call(node, book, request))
	}
	if !isKilled {
		node.Stop()
	}
	f.files = node.TakeDiskSnapshot()
	node.Stop()
	require.Equal(t, isKilled, len(f.files[node.Config.Path+"-wal"]) > 0)
	return f
}

// restoreWithFlip rolls the node's disk back, with one inverted bit in the file at path. It returns the index of that bit.
func (f *damageFixture) restoreWithFlip(node *kerneltest.Node, path string, random *rand.Rand) int {
	files, bitIndex := maps.Clone(f.files), random.IntN(8*len(bytes.TrimRight(f.files[path], "\x00")))
	files[path] = bytes.Clone(files[path])
	files[path][bitIndex/8] ^= 1 << (bitIndex % 8)
	node.RollBackDisk(files)
	return bitIndex
}

// readEverything fails the test on a wrong value, and returns the first error.
func (f *damageFixture) readEverything(t *testing.T, node *kerneltest.Node) (err error) {
	if err := node.Open(); err != nil {
		return err
	}
	ctx, k := node.Cluster.Context, node.Kernel
	defer func() {
		// A kernel that has stopped reports the cause here.
		if stopErr := k.Shutdown(context.Background()); stopErr != nil {
			err = stopErr
		}
		node.Kernel = nil
	}()
	if err := k.Start(ctx); err != nil {
		return err
	}
	if err := k.ConfirmInstance(ctx, k.Instance().Name); err != nil { // The fixture is older than the restart proof.
		return err
	}
	for request, id := range f.doneIDs {
		response, err := charge.Wait(ctx, k, id)
		if err != nil {
			return err
		}
		require.Equal(t, 2*request, response)
	}
	for _, id := range f.pendingIDs {
		status, err := k.GetStatus(ctx, id)
		if err != nil {
			return err
		}
		require.Equal(t, callkernel.StatePending, status.State)
	}
	return k.View(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		var rightCount, rowCount int
		err := tx.QueryRowContext(ctx, "SELECT count(DISTINCT value) FILTER (WHERE kind = 'charge' AND value BETWEEN 0 AND ?), count(*) FROM effects",
			damageCallCount-1).Scan(&rightCount, &rowCount)
		if err == nil {
			require.Equal(t, [2]int{damageCallCount, damageCallCount}, [2]int{rightCount, rowCount})
		}
		return err
	})
}

func TestRandomBitFlipsGiveNoWrongValue(t *testing.T) {
	flipCount := 250
	if testing.Short() {
		flipCount = 25
	}
	for index, test := range []struct {
		isKilled bool
		suffix   string
	}{{false, ""}, {false, ""}, {true, ""}, {true, "-wal"}, {true, ".replicas/log-1"}} {
		t.Run(fmt.Sprintf("killed=%t,suffix=%s", test.isKilled, test.suffix), func(t *testing.T) {
			_, nodes := newCluster(t, "payments-1", "booking-1")
			node, random := nodes[0], rand.New(rand.NewPCG(uint64(index), 0))
			node.Config.Logger = slog.New(slog.DiscardHandler)
			startNode(nodes[1]) // The witness confirms the new database, and is then unreachable.
			node.Start()
			require.NoError(t, node.Kernel.WaitActive(node.Cluster.Context))
			node.Stop()
			nodes[1].Stop()
			fixture, detectedCount := newDamageFixture(t, node, test.isKilled), 0
			for range flipCount {
				bitIndex := fixture.restoreWithFlip(node, node.Config.Path+test.suffix, random)
				// Each flip needs several syncs, so it gets its own timeout.
				ctx, cancel := context.WithTimeout(t.Context(), kerneltest.Timeout)
				node.Cluster.Context = ctx
				err := fixture.readEverything(t, node)
				if cancel(); err != nil {
					require.ErrorIs(t, err, callkernel.ErrCorrupt, "bit %d", bitIndex)
					detectedCount++
				}
			}
			t.Logf("%d of %d flips were reported as corrupt; the others were repaired, or hit bytes that nothing read", detectedCount, flipCount)
			if !test.isKilled || strings.Contains(test.suffix, "log") { // After a kill, the log rewrites every page of so young a database.
				require.Positive(t, detectedCount)
			}
		})
	}
}

func TestFlippedAmountIsNotDelivered(t *testing.T) {
	_, caller, callee := startPair(t, handleCharge)
	completeCall(t, caller, charge, 1)
	callee.Stop()
	kerneltest.Call(caller, charge, 1500)
	caller.Stop()
	content := readDatabaseFile(t, caller)
	require.Contains(t, string(content), "1500")
	require.NoError(t, os.WriteFile(caller.Config.Path, bytes.ReplaceAll(content, []byte("1500"), []byte("9500")), 0o600))

	callee.Start()
	err := caller.Open()
	if err == nil {
		_ = caller.Kernel.Start(caller.Cluster.Context) // Shutdown returns the cause of a failure.
		receiveValue(t, caller.Kernel.Done())
		err, caller.Kernel = caller.Kernel.Shutdown(context.Background()), nil
	}
	require.True(t, errors.Is(err, callkernel.ErrCorrupt), "error: %v", err)
	require.Equal(t, []int{1}, listEffects(t, callee, "charge"))
}

func TestWriteOfOtherProgramBeforeOpenIsAdopted(t *testing.T) {
	_, node := startSingleNode(t, handleCharge)
	id := completeCall(t, node, charge, 1)
	for round, query := range []string{"UPDATE effects SET value = 2", "CREATE INDEX by_kind ON effects (kind); UPDATE effects SET value = 3"} {
		node.Stop()
		execOutsideKernel(t, node, query)
		node.Start()
		require.Equal(t, []int{round + 2}, listEffects(t, node, "charge"))
		requireDone(t, node, charge, id, 1)
	}
}
