package integration_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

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
				staging.setDevelopment(false)
				staging.publishNodes(4, 5, 6)
				staging.startNodes(4, 5, 6)
			}
			staging.publishNodes(3, 4, 5, 6)
			staging.startNodes(3)
			if !isStagingFormed {
				staging.requireFor(3*time.Second, "staging holds nothing", func() bool { return staging.countReplicas(hasReplicaData) == 0 })
				staging.initLedger(4)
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
	kerneltest.InitService(production.ctx, t, shop, production.directory, staging.directory)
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
