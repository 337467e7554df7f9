package apitest_test

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/certs"
	"github.com/gulmarfreight/callkernel/internal/certs/certstest"
	"github.com/gulmarfreight/callkernel/internal/testing/dnsserver"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// The nodes of payments share one certificate and one port. The caller is an unchanged program with its own certificate.
func TestServiceFromDNSScalesWithItsRows(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has several loopback addresses by default")
	}
	s := newNodeService(t, 4, callkernel.Service{})
	getAddress := func(index int) netip.Addr { return netip.AddrFrom4([4]byte{127, 0, 0, byte(2 + index)}) }
	var firstIndex, endIndex atomic.Int32
	server, err := dnsserver.Start(func(string) (addresses []netip.Addr) {
		for index := firstIndex.Load(); index < endIndex.Load(); index++ {
			addresses = append(addresses, getAddress(int(index)))
		}
		return addresses
	})
	require.NoError(t, err)
	t.Cleanup(server.Close)
	_, port, _ := net.SplitHostPort(kerneltest.ReserveAddress(t))
	directory, err := callkernel.NewDirectoryWithServices(
		[]callkernel.Service{{Name: "payments", Instances: 4, Keyed: true, DNS: "payments.test.:" + port}, {Name: "booking", Replicas: 1}},
		callkernel.Instance{Name: "booking-1", Service: "booking", Address: kerneltest.ReserveAddress(t)})
	require.NoError(t, err)
	authority, resolver := certstest.NewAuthority(t), dnsserver.NewResolver(server.GetAddress())
	serviceFiles := callkernel.TLSConfig(certstest.IssueFiles(t, authority, certs.RoleService, "payments"))
	callerFiles := callkernel.TLSConfig(certstest.IssueFiles(t, authority, certs.RoleInstance, "booking-1"))
	for index := range s.configs {
		config := &s.configs[index]
		config.Service, config.Directory, config.Resolver, config.TLS, config.Insecure = "payments", directory, resolver, &serviceFiles, false
		config.Development = false
		config.ListenAddress = net.JoinHostPort(getAddress(index).String(), port)
	}
	caller, err := callkernel.Open(s.ctx, callkernel.Config{
		Instance: "booking-1", Path: filepath.Join(t.TempDir(), "booking.db"), Directory: directory, TLS: &callerFiles, Resolver: resolver,
		Logger: s.configs[0].Logger,
	})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, caller.Shutdown(context.WithoutCancel(s.ctx))) })
	kerneltest.InitService(s.ctx, t, caller, directory)
	require.NoError(t, caller.Start(s.ctx))
	requireRowCounts := func(expectedCount int) {
		for amount := range 16 {
			var id callkernel.CallID
			require.NoError(t, caller.Update(s.ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
				id, err = charge.Call(ctx, tx, amount, callkernel.WithRoutingKey(fmt.Sprint(amount)))
				return err
			}))
			count, err := charge.Wait(s.ctx, caller, id)
			require.NoError(t, err)
			require.Equal(t, expectedCount, count)
		}
	}

	endIndex.Store(3)
	allNodes := s.nodes
	s.nodes = allNodes[:3]
	s.startAllNodes()
	s.waitUntil("a node asks for the initialization", func() bool {
		return strings.Contains(s.nodes[0].GetStats().Problem, `If it is new, run "callkernel init payments".`)
	})
	shortCtx, cancel := context.WithTimeout(s.ctx, 10*time.Millisecond)
	defer cancel()
	_, err = s.nodes[0].GetKernel(shortCtx)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	lock := kerneltest.InitService(s.ctx, t, s.nodes[2], directory)
	requireRowCounts(1)

	s.nodes = allNodes
	s.startNode(3)
	endIndex.Store(4)
	require.Equal(t, lock, kerneltest.InitService(s.ctx, t, s.nodes[3]), "a second initialization changes nothing")
	s.waitForKernelCounts(3, 1, 1, 1, 1)
	requireRowCounts(2)

	require.NoError(t, s.nodes[0].Shutdown(s.ctx))
	for _, node := range s.nodes[1:] {
		assert.Len(t, node.GetStats().Replicas, 4, "the replicas are copied before Shutdown returns")
	}
	firstIndex.Store(1)
	requireRowCounts(3)
}
