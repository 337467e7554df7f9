package integration_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

var (
	listedLedger     = callkernel.Service{Instances: 4, Keyed: true}
	discoveredLedger = callkernel.Service{Instances: 4, Keyed: true, DNS: "set by newLedgerService"}
)

func requireReplicasNeeded(t *testing.T, err error) {
	t.Helper()
	require.ErrorIs(t, err, callkernel.NewError("replicas_needed", ""))
	require.ErrorContains(t, err, "copies of ledger.")
}

func TestRemovedLineOfDeadNodeKeepsTheOtherCopies(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 4, listedLedger)
	s.formService(0, 1, 2)
	s.recordEntries(1)
	s.abortNodes(2)
	s.publishNodes(0, 1)
	hasTwoCopies := func() bool { return s.countReplicas(hasReplicaData) == 8 }
	s.waitUntil("the node warns", func() bool {
		require.True(t, hasTwoCopies())
		return strings.Contains(s.nodes[0].GetStats().Problem, "keeps 3 copies of each instance, but has 2 nodes")
	})
	s.abortNodes(0, 1)
	s.startNodes(0, 1)
	s.recordEntries(2)
	s.requireFor(2*time.Second, "both nodes keep their copies after a restart", hasTwoCopies)

	s.publishNodes(0, 1, 3)
	s.startNodes(3)
	s.waitForCopies(3)
	s.settings.Replicas = 1
	s.publishNodes(0, 1, 3)
	s.waitForCopies(1)
	s.recordEntries(3)
}

func TestTwoNodesKeepTwoCopies(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 2, listedLedger)
	s.publishNodes(0, 1)
	s.startNodes(0, 1)
	s.recordEntries(1)
	require.Equal(t, 8, s.countReplicas(hasReplicaData))
	s.abortNodes(1)
	image := t.TempDir()
	require.NoError(t, os.CopyFS(image, os.DirFS(s.configs[1].DataDirectory)))
	s.startNodes(1)
	s.recordEntries(2)

	s.abortNodes(1)
	s.deleteDisk(1)
	require.NoError(t, os.CopyFS(s.configs[1].DataDirectory, os.DirFS(image)))
	s.startNodes(1)
	s.recordEntries(3)
}

// The replacement cannot store its copies, as if they were large. The second node must not leave with one of the last two.
func TestShutdownNamesCopiesThatAnEmptyNodeStillLacks(t *testing.T) {
	t.Parallel()
	for name, settings := range map[string]callkernel.Service{"listed": listedLedger, "DNS": discoveredLedger} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newLedgerService(t, 3, settings)
			s.formService(0, 1, 2)
			s.recordEntries(1)
			require.NoError(t, s.shutDownNodes(s.ctx, 0)[0])
			s.deleteDisk(0)
			restoreWrites := s.startNodeWithFullDisk(0)
			s.waitUntil("the empty node is known", func() bool {
				return s.countReplicas(func(replica callkernel.ReplicaStats) bool { return !replica.HasData }) == 4
			})
			ctx, cancel := context.WithTimeout(s.ctx, 2*time.Second)
			defer cancel()
			requireReplicasNeeded(t, s.shutDownNodes(ctx, 1)[0])
			require.Error(t, ctx.Err(), "Shutdown waits for the copies")

			s.startNodes(1)
			s.recordEntries(2)
			defer time.AfterFunc(time.Second, restoreWrites).Stop()
			require.NoError(t, s.shutDownNodes(s.ctx, 1)[0])
			s.deleteDisk(1)
			s.recordEntries(3)
		})
	}
}

func TestOldNodesOutlastTheirStaleDNSAnswer(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 6, discoveredLedger)
	fresh := newLedgerServiceOnPort(t, 6, discoveredLedger, s.port)
	s.formService(0, 1, 2)
	s.recordEntries(1)
	fresh.publishNodes(makeIndexes(6)...)
	fresh.startNodes(3, 4, 5)
	fresh.waitUntil("the new nodes have reached the old ones", func() bool {
		return !slices.ContainsFunc(fresh.listStats(), func(stats callkernel.NodeStats) bool {
			return stats.Problem != "" && !strings.HasPrefix(stats.Problem, "The service exists.")
		})
	})
	defer time.AfterFunc(2*time.Second, func() { s.publishNodes(makeIndexes(6)...) }).Stop()
	require.Equal(t, make([]error, 3), s.shutDownNodes(s.ctx, 0, 1, 2))
	require.GreaterOrEqual(t, fresh.countReplicas(hasReplicaData), 12)
	fresh.publishNodes(3, 4, 5)
	fresh.recordEntries(2)
}

func TestLastNodesNameTheirCopies(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 3, discoveredLedger)
	s.formService(0, 1, 2)
	s.recordEntries(1)
	results := slices.DeleteFunc(s.shutDownNodes(s.ctx, 0, 1, 2), func(err error) bool { return err == nil })
	require.GreaterOrEqual(t, len(results), 2, "only one node of three is dispensable")
	for _, err := range results {
		requireReplicasNeeded(t, err)
	}
	s.startNodes(0, 1, 2)
	s.recordEntries(2)
}

// A transfer of leadership briefly leaves a group without a leader, which must not end the wait of a voter.
// Slow syncs lengthen that period.
func TestNodesThatLeaveTogetherKeepEveryMajority(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 6, callkernel.Service{Instances: 1, Keyed: true, DNS: discoveredLedger.DNS})
	s.ctx = base.WithEnvironment(s.ctx, base.Environment{FileHooks: base.FileHooks{BeforeSync: func(string) error {
		time.Sleep(20 * time.Millisecond)
		return nil
	}}})
	s.formService(makeIndexes(6)...)
	s.recordEntries(1)
	s.waitForCopies(3)
	isFollower := func(index int) bool {
		return len(s.nodes[index].GetStats().Replicas) > 0 && len(s.nodes[index].ListKernels()) == 0
	}
	leaving := slices.DeleteFunc(makeIndexes(6), func(index int) bool { return len(s.nodes[index].GetStats().Replicas) == 0 })
	remainingFollower := leaving[slices.IndexFunc(leaving, isFollower)]
	leaving = slices.DeleteFunc(leaving, func(index int) bool { return index == remainingFollower })
	require.Equal(t, make([]error, 2), s.shutDownNodes(s.ctx, leaving...))
	require.GreaterOrEqual(t, s.countReplicas(hasReplicaData), 3)
	s.waitForCopies(3)
	s.recordEntries(2)
}

func TestLeavingNodesRunTheirInstancesWhileTheyWait(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 6, discoveredLedger)
	s.formService(3, 4, 5)
	s.publishNodes(makeIndexes(6)...)
	restoreWrites := []func(){s.startNodeWithFullDisk(0), s.startNodeWithFullDisk(1), s.startNodeWithFullDisk(2)}
	s.waitUntil("a new node is a learner", func() bool { return s.countReplicas(hasReplicaData) < s.countReplicas(isAnyReplica) })
	results := make(chan error, 3)
	for _, node := range s.nodes[3:] {
		go func() { results <- node.Shutdown(s.ctx) }()
	}
	s.requireFor(time.Second, "every Shutdown waits", func() bool { return len(results) == 0 })
	s.recordEntries(1)
	require.Empty(t, results)
	for _, restore := range restoreWrites {
		restore()
	}
	for range 3 {
		require.NoError(t, <-results)
	}
	s.recordEntries(2)
}

func TestRemovedLinesOfRunningNodesMoveTheirCopies(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 6, listedLedger)
	s.formService(0, 1, 2)
	s.recordEntries(1)
	s.publishNodes(3, 4, 5, 0, 1, 2)
	s.startNodes(3, 4, 5)
	s.waitUntil("a new node has a replica", func() bool { return len(s.nodes[3].GetStats().Replicas) > 0 })
	s.publishNodes(3, 4, 5)
	require.Equal(t, make([]error, 3), s.shutDownNodes(s.ctx, 0, 1, 2))
	s.waitForCopies(3)
	s.recordEntries(2)
}

func TestNewNodesDoNotFormAServiceWhenTheOldLinesAreRemovedTooEarly(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 6, listedLedger)
	s.formService(0, 1, 2)
	s.recordEntries(1)
	s.abortNodes(0, 1, 2)
	s.publishNodes(makeIndexes(6)...)
	s.startNodes(3, 4, 5)
	s.publishNodes(3, 4, 5)
	s.requireFor(2*time.Second, "no instance is created", func() bool { return s.countReplicas(isAnyReplica) == 0 })
	require.Contains(t, s.nodes[3].GetStats().Problem, "left the directory before this one had joined them: ledger-0, ledger-1, ledger-2")
	s.publishNodes(makeIndexes(6)...)
	s.startNodes(0, 1, 2)
	s.recordEntries(2)
}

// formationCounter forwards log records to output, and counts those that report a new replication group.
type formationCounter struct {
	output io.Writer
	count  atomic.Int64
}

func (c *formationCounter) Write(record []byte) (int, error) {
	if bytes.Contains(record, []byte(`msg="group is formed"`)) {
		c.count.Add(1)
	}
	return c.output.Write(record)
}

func TestInitAfterRestartWithPartialDNSCreatesNothing(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 9, callkernel.Service{Instances: 12, Keyed: true, DNS: discoveredLedger.DNS})
	all := makeIndexes(9)
	formations := &formationCounter{output: t.Output()}
	for index := range s.configs {
		s.configs[index].Logger = slog.New(slog.NewTextHandler(formations, &slog.HandlerOptions{Level: slog.LevelDebug}))
	}
	s.formService(all...)
	s.recordEntries(1)
	holders, commitIndexes := map[string][]int{}, map[string]uint64{}
	for index, node := range s.nodes[:3] {
		for _, replica := range node.GetStats().Replicas {
			holders[replica.Instance], commitIndexes[replica.Instance] = append(holders[replica.Instance], index), replica.CommitIndex
		}
	}
	s.abortNodes(all...)
	require.GreaterOrEqual(t, formations.count.Swap(0), int64(s.settings.Instances), "groups formed by the first start")

	s.publishNodes(0, 1, 2)
	s.startNodes(0, 1, 2)
	require.NoError(t, s.nodes[0].InitService(s.ctx))
	s.waitUntil("the node names the missing instances", func() bool {
		for index, node := range s.nodes[:3] {
			for _, replica := range node.GetStats().Replicas {
				// Only an instance that has kept its majority may add a replica, which must have that instance's history.
				if replica.HasData && !slices.Contains(holders[replica.Instance], index) {
					require.Len(t, holders[replica.Instance], 2, replica.Instance)
					require.GreaterOrEqual(t, replica.LastIndex, commitIndexes[replica.Instance], replica.Instance)
				}
			}
		}
		return strings.Contains(s.nodes[0].GetStats().Problem, "Start the nodes that have one")
	})
	require.Zero(t, formations.count.Load(), "groups formed with partial DNS")
	s.publishNodes(all...)
	s.startNodes(all[3:]...)
	s.recordEntries(1)
	s.recordEntries(2)
	require.Zero(t, formations.count.Load(), "groups formed since the restart")
}

func TestServiceThatAPeerKnowsIsNotFormedAgain(t *testing.T) {
	t.Parallel()
	for name, settings := range map[string]callkernel.Service{"listed": listedLedger, "DNS": discoveredLedger} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newLedgerService(t, 3, settings)
			s.otherEntries = []callkernel.Instance{{Name: "shop-1", Service: "shop", Address: kerneltest.ReserveAddress(t)}}
			s.formService(0, 1, 2)
			config := s.configs[0]
			config.Name, config.Service, config.ListenAddress, config.DataDirectory = "shop-1", "shop", "", t.TempDir()
			config.Setup = func(context.Context, *callkernel.Kernel) error { return nil }
			shop, err := callkernel.OpenNode(s.ctx, config)
			require.NoError(t, err)
			defer func() { require.NoError(t, shop.Shutdown(s.ctx)) }()
			id, err := recordEntry.Submit(s.ctx, shop, "key", 100, callkernel.WithRoutingKey("100"))
			require.NoError(t, err)
			_, err = recordEntry.WaitAt(s.ctx, shop, id)
			require.NoError(t, err)

			// The peer restarts, so that only its database knows the service. The nodes start without their volumes.
			s.abortNodes(0, 1, 2)
			require.NoError(t, shop.Shutdown(s.ctx))
			shop, err = callkernel.OpenNode(s.ctx, config)
			require.NoError(t, err)
			_, err = shop.GetKernel(s.ctx)
			require.NoError(t, err)
			mounted := slices.Clone(s.configs)
			for index := range s.configs {
				s.configs[index].DataDirectory = t.TempDir()
			}
			s.startNodes(0, 1, 2)
			if settings.DNS != "" {
				require.ErrorContains(t, s.nodes[1].InitService(s.ctx), "has run before, as node shop-1 knows")
			}
			s.waitUntil("the node explains the refusal", func() bool {
				require.Zero(t, s.countReplicas(hasReplicaData))
				return strings.Contains(s.nodes[0].GetStats().Problem, "has run before, as node shop-1 knows")
			})
			s.abortNodes(0, 1, 2)
			s.configs = mounted
			s.startNodes(0, 1, 2)
			s.recordEntries(1)
		})
	}
}

// All three holders of an instance return empty. Only the records of the other nodes show that it has existed.
func TestListedInstanceIsNotCreatedAgainWithoutARestore(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 5, callkernel.Service{})
	all := makeIndexes(5)
	s.publishNodes(all...)
	s.startNodes(all...)
	s.waitUntil("each instance has 3 copies", func() bool {
		return s.countKernels() == 5 && s.countReplicas(func(replica callkernel.ReplicaStats) bool { return replica.Running && replica.Copies == 3 }) == 5
	})
	isFirstInstance := func(replica callkernel.ReplicaStats) bool { return replica.Instance == "ledger-0" && replica.HasData }
	holders := slices.DeleteFunc(all, func(index int) bool { return !slices.ContainsFunc(s.nodes[index].GetStats().Replicas, isFirstInstance) })
	s.abortNodes(holders...)
	for _, index := range holders {
		s.deleteDisk(index)
	}
	s.startNodes(holders...)
	s.waitUntil("the node asks for a restore", func() bool {
		require.Zero(t, s.countReplicas(isFirstInstance))
		return strings.Contains(s.nodes[0].GetStats().Problem, "restore a backup, or an empty file in its place")
	})

	s.abortNodes(0)
	require.NoError(t, os.WriteFile(filepath.Join(s.configs[0].DataDirectory, "ledger-0.db"), nil, 0o600))
	s.startNodes(0)
	s.waitUntil("the instance exists again", func() bool { return s.countReplicas(isFirstInstance) == 3 })
}

func TestRenamedNodesAreRefusedOnTheirOldVolumes(t *testing.T) {
	t.Parallel()
	for name, settings := range map[string]callkernel.Service{"listed": listedLedger, "DNS": discoveredLedger} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newLedgerService(t, 3, settings)
			s.formService(0, 1, 2)
			s.recordEntries(1)
			s.abortNodes(0, 1, 2)
			original := slices.Clone(s.configs)
			for _, getName := range []func(int) string{
				func(index int) string { return fmt.Sprint("renamed-", index) },
				func(index int) string { return original[(index+1)%3].Name },
			} {
				for index := range s.configs {
					s.configs[index].Name = getName(index)
				}
				s.publishNodes(0, 1, 2)
				for index, config := range s.configs {
					var err error
					s.nodes[index], err = callkernel.OpenNode(s.ctx, config)
					require.ErrorIs(t, err, callkernel.ErrWrongDatabase)
					require.ErrorContains(t, err, fmt.Sprintf("start it as %q", original[index].Name))
				}
			}
			s.configs = original
			s.publishNodes(0, 1, 2)
			s.startNodes(0, 1, 2)
			s.recordEntries(2)
		})
	}
}

// A new staging node gets the address of a stopped production node, which production's DNS still lists.
func TestNodeOfAnotherDeploymentGetsNoRows(t *testing.T) {
	t.Parallel()
	for name, isStagingFormed := range map[string]bool{"formed": true, "before init": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			production := newLedgerService(t, 4, discoveredLedger)
			staging := newLedgerServiceOnPort(t, 7, discoveredLedger, production.port)
			for index := range 3 { // The deployments use the same names.
				staging.configs[4+index].Name = production.configs[index].Name
			}
			production.formService(0, 1, 2, 3)
			production.recordEntries(1)
			production.recordEntries(2)
			production.abortNodes(3)
			if isStagingFormed {
				staging.formService(4, 5, 6)
			} else {
				staging.publishNodes(4, 5, 6)
				staging.startNodes(4, 5, 6)
			}
			staging.publishNodes(3, 4, 5, 6)
			staging.startNodes(3)
			if !isStagingFormed {
				staging.requireFor(3*time.Second, "staging holds nothing", func() bool { return staging.countReplicas(hasReplicaData) == 0 })
				require.NoError(t, staging.nodes[4].InitService(staging.ctx))
			}
			production.waitUntil("production reports the foreign node", func() bool {
				return strings.Contains(production.nodes[0].GetStats().Problem, "belong to another deployment")
			})
			staging.waitUntil("the new node runs an instance", func() bool { return len(staging.nodes[3].ListKernels()) == 1 })
			staging.recordEntries(1)
			production.recordEntries(3)
		})
	}
}

// The caller dials the stale address too, where a staging node would answer for every instance.
func TestCallerRefusesAnotherDeploymentOfItsCallee(t *testing.T) {
	t.Parallel()
	settings := callkernel.Service{Instances: 16, Keyed: true, DNS: discoveredLedger.DNS}
	production := newLedgerService(t, 6, settings)
	staging := newLedgerServiceOnPort(t, 6, settings, production.port)
	production.otherEntries = []callkernel.Instance{{Name: "shop-1", Service: "shop", Address: kerneltest.ReserveAddress(t)}}
	staging.otherEntries = []callkernel.Instance{{Name: "shop-1", Service: "shop", Address: kerneltest.ReserveAddress(t)}}
	production.formService(0, 1, 2)
	staging.formService(3, 4, 5)
	config := production.configs[0]
	config.Name, config.Service, config.ListenAddress, config.DataDirectory = "shop-1", "shop", "", t.TempDir()
	config.Setup = func(context.Context, *callkernel.Kernel) error { return nil }
	shop, err := callkernel.OpenNode(production.ctx, config)
	require.NoError(t, err)
	defer func() { require.NoError(t, shop.Shutdown(production.ctx)) }()
	recordEntryFromShop := func(amount int) {
		id, err := recordEntry.Submit(production.ctx, shop, fmt.Sprint(amount), amount, callkernel.WithRoutingKey(fmt.Sprint(amount)))
		require.NoError(t, err)
		_, err = recordEntry.WaitAt(production.ctx, shop, id)
		require.NoError(t, err)
	}
	recordEntryFromShop(100)
	production.publishNodes(makeIndexes(6)...)
	production.waitUntil("the stale records have arrived", func() bool {
		return strings.Contains(production.nodes[0].GetStats().Problem, "belong to another deployment")
	})
	recordEntryFromShop(101)
	time.Sleep(time.Second) // That call has made the caller look the name up again.
	for amount := range 16 {
		recordEntryFromShop(amount)
	}
	staging.recordEntries(1)
}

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

// A proxy gives each node a second address, as an AAAA record does.
func TestNodesWithTwoAddressesFormAndScale(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 4, discoveredLedger)
	var proxies sync.WaitGroup
	t.Cleanup(func() {
		s.abortNodes(0, 1, 2, 3)
		proxies.Wait()
	})
	for index, config := range s.configs {
		listener, err := new(net.ListenConfig).Listen(s.ctx, "tcp", net.JoinHostPort(getLedgerHost(100+index).String(), s.port))
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		proxies.Go(func() { forwardConnections(s.ctx, &proxies, listener, config.ListenAddress) })
	}
	s.publishNodes(0, 1, 2, 100, 101, 102)
	s.startNodes(0, 1, 2)
	require.NoError(t, s.nodes[0].InitService(s.ctx))
	s.recordEntries(1)
	s.publishNodes(0, 1, 2, 3, 100, 101, 102, 103)
	s.startNodes(3)
	s.waitUntil("the new node runs its share", func() bool { return len(s.nodes[3].ListKernels()) == 1 })
	require.NoError(t, s.shutDownNodes(s.ctx, 0)[0])
	s.waitForCopies(3)
	s.recordEntries(2)
}

func forwardConnections(ctx context.Context, tasks *sync.WaitGroup, listener net.Listener, target string) {
	copyAndClose := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source)
		_ = destination.Close()
	}
	for {
		client, err := listener.Accept()
		if err != nil {
			return
		}
		if server, err := new(net.Dialer).DialContext(ctx, "tcp", target); err != nil {
			_ = client.Close()
		} else {
			tasks.Go(func() { copyAndClose(client, server) })
			tasks.Go(func() { copyAndClose(server, client) })
		}
	}
}

func TestDiskImageFromBeforeReplicationNeverLeadsAlone(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 3, callkernel.Service{Instances: 1, Keyed: true, Replicas: 1})
	s.publishNodes(0)
	s.startNodes(0)
	s.recordEntries(1)
	s.abortNodes(0)
	image := t.TempDir()
	require.NoError(t, os.CopyFS(image, os.DirFS(s.configs[0].DataDirectory)))
	s.settings.Replicas = 0
	s.formService(0, 1, 2)
	s.recordEntries(2)

	s.abortNodes(0, 1, 2)
	s.deleteDisk(0)
	require.NoError(t, os.CopyFS(s.configs[0].DataDirectory, os.DirFS(image)))
	s.startNodes(0)
	s.requireFor(4*time.Second, "the image does not lead", func() bool {
		return s.countReplicas(func(replica callkernel.ReplicaStats) bool { return replica.Leader != "" }) == 0
	})
	require.Contains(t, s.nodes[0].GetStats().Replicas[0].Problem, "could be outdated")
	s.startNodes(1, 2)
	s.recordEntries(3)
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

func TestLostInstanceIsRestoredOnOneNodeWhileTheOthersRun(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 6, callkernel.Service{Instances: 2, Keyed: true, DNS: discoveredLedger.DNS})
	all := makeIndexes(6)
	s.formService(all...)
	isLost := func(replica callkernel.ReplicaStats) bool { return replica.Instance == "ledger.0" && replica.HasData }
	holders := slices.DeleteFunc(all, func(index int) bool { return !slices.ContainsFunc(s.nodes[index].GetStats().Replicas, isLost) })
	s.abortNodes(holders...)
	for _, index := range holders {
		s.deleteDisk(index)
	}
	s.startNodes(holders...)
	require.NoError(t, s.nodes[holders[0]].InitService(s.ctx))
	s.waitUntil("the node asks for a restore", func() bool {
		require.Zero(t, s.countReplicas(isLost))
		return strings.Contains(s.nodes[holders[0]].GetStats().Problem, "has a replica of ledger.0")
	})

	config := s.configs[holders[1]]
	s.abortNodes(holders[1])
	require.NoError(t, os.WriteFile(filepath.Join(config.DataDirectory, config.Name+".db.replicas", "ledger.0.db"), nil, 0o600))
	s.startNodes(holders[1])
	s.waitUntil("the instance runs", func() bool { // Its sibling fences it if they have met.
		return s.countKernels() == 2 || slices.ContainsFunc(s.nodes, func(node *callkernel.Node) bool {
			_, err := node.RecoverInstance(s.ctx, "ledger.0", callkernel.RecoverOptions{})
			return err == nil || callkernel.GetCode(err) == callkernel.CodeUnaccounted
		})
	})
	s.waitForCopies(3)
	s.recordEntries(1)
}
