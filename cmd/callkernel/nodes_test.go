package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/admin"
	"github.com/gulmarfreight/callkernel/callkernelprom"
	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/membership"
	"github.com/gulmarfreight/callkernel/internal/placement"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/system"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

const testToken = "0123456789abcdef"

// nodeDeployment is the service "payments" on three nodes from OpenNode, with one certificate for all.
type nodeDeployment struct {
	*deployment

	nodes          []*callkernel.Node
	networks       []base.Network
	servers        []*admin.Server
	adminAddresses []string
	// register, if set, adds to the handler of chargeMethod.
	register func(*callkernel.Kernel)
	// adjustments change the configuration of each node.
	adjustments  []func(*callkernel.NodeConfig)
	adjustLimits func(*base.Limits)
}

// startListedNodes starts nodes that the directory lists, with the one instance payments.0.
func startListedNodes(t *testing.T, otherEntries ...string) *nodeDeployment {
	d := &nodeDeployment{}
	d.startListedNodes(t.Context(), t, otherEntries...)
	return d
}

func (d *nodeDeployment) startListedNodes(ctx context.Context, t *testing.T, otherEntries ...string) {
	content := "services: [{name: payments, instances: 1}]\ninstances:\n" + strings.Join(otherEntries, "")
	for index := range 3 {
		d.adminAddresses = append(d.adminAddresses, kerneltest.ReserveAddress(t))
		content += fmt.Sprintf("- {name: payments-%d, service: payments, address: %q, admin_address: %q}\n",
			index, kerneltest.ReserveAddress(t), d.adminAddresses[index])
	}
	d.startNodes(ctx, t, content, make([]string, 3))
}

func startDNSNodes(t *testing.T) *nodeDeployment {
	if runtime.GOOS != "linux" {
		t.Skip("needs several loopback addresses")
	}
	_, port, _ := net.SplitHostPort(kerneltest.ReserveAddress(t))
	_, adminPort, _ := net.SplitHostPort(kerneltest.ReserveAddress(t))
	d, hosts := &nodeDeployment{}, []string{"127.0.0.2", "127.0.0.3", "127.0.0.4"}
	var listenAddresses []string
	for _, host := range hosts {
		listenAddresses = append(listenAddresses, net.JoinHostPort(host, port))
		d.adminAddresses = append(d.adminAddresses, net.JoinHostPort(host, adminPort))
	}
	ctx := base.WithEnvironment(t.Context(), base.Environment{LookupHost: func(context.Context, string) ([]string, error) { return hosts, nil }})
	content := fmt.Sprintf("services: [{name: payments, instances: 4, dns: 'payments.test:%s', admin_port: %s}]", port, adminPort)
	d.startNodes(ctx, t, content, listenAddresses)
	return d
}

// contextTB gives the commands of a test another context.
type contextTB struct {
	testing.TB

	ctx context.Context
}

func (c contextTB) Context() context.Context { return c.ctx }

// startNodes sets Development for listed nodes, which have no entry in listenAddresses.
func (d *nodeDeployment) startNodes(ctx context.Context, t *testing.T, directoryContent string, listenAddresses []string) {
	d.deployment = &deployment{tb: contextTB{t, ctx}, certsDirectory: t.TempDir()}
	require.NoError(t, os.WriteFile(d.getPath("directory.yaml"), []byte(directoryContent), 0o600))
	d.flags = []string{"--directory", d.getPath("directory.yaml"), "--ca", d.getPath("ca.crt"), "--cert", d.getPath("operators/ada.crt"), "--timeout=1m"}
	for _, args := range [][]string{{"init"}, {"service", "payments"}, {"operator", "ada"}} {
		d.runCLI(0, append([]string{"certs", "--certs-dir=" + d.certsDirectory}, args...)...)
	}
	directory, err := callkernel.LoadDirectory(d.getPath("directory.yaml"))
	require.NoError(t, err)
	stem := d.getPath("services/payments")
	d.nodes, d.networks = make([]*callkernel.Node, len(listenAddresses)), make([]base.Network, len(listenAddresses))
	d.servers = make([]*admin.Server, len(listenAddresses))
	for index, address := range listenAddresses {
		d.startNode(index, callkernel.NodeConfig{
			Name: fmt.Sprint("payments-", index), Service: "payments", DataDirectory: t.TempDir(), Directory: directory, ListenAddress: address,
			TLS:    &callkernel.TLSConfig{CAFile: d.getPath("ca.crt"), CertFile: stem + ".crt", KeyFile: stem + ".key"},
			Logger: slog.New(slog.NewTextHandler(t.Output(), nil)), ShutdownGracePeriod: time.Millisecond, Development: address == "",
			Setup: func(_ context.Context, k *callkernel.Kernel) error {
				if chargeMethod.Handle(k, handleCharge); d.register != nil {
					d.register(k)
				}
				return nil
			},
		})
	}
}

func (d *nodeDeployment) startNode(index int, config callkernel.NodeConfig) {
	ctx := d.tb.Context()
	environment := base.Environment{LookupHost: system.GetEnvironment(ctx).LookupHost, WrapNetwork: func(network base.Network) base.Network {
		d.networks[index] = network
		return network
	}}
	environment.ReportedDatabaseFormat, environment.AdjustLimits = system.GetEnvironment(ctx).ReportedDatabaseFormat, d.adjustLimits
	for _, adjust := range d.adjustments {
		adjust(&config)
	}
	node, err := callkernel.OpenNode(base.WithEnvironment(ctx, environment), config)
	require.NoError(d.tb, err)
	d.nodes[index] = node
	d.servers[index], err = admin.StartNode(node, admin.Options{Token: testToken, Metrics: callkernelprom.NewNodeHandler(node)})
	require.NoError(d.tb, err)
	d.tb.Cleanup(func() { d.stopAtOnce(index) })
}

// stopAtOnce stops a node as a crash does, without a handover.
func (d *nodeDeployment) stopAtOnce(index int) {
	_ = d.networks[index].Close() // It may be closed already.
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	_ = d.nodes[index].Shutdown(ctx) // It reports the end of ctx.
	<-d.nodes[index].Done()
	assert.NoError(d.tb, d.servers[index].Close())
}

// waitForStatus waits until the command's exit code is as expected, and isExpected accepts each instance.
func (d *nodeDeployment) waitForStatus(expectedExitCode int, isExpected func(adminapi.InstanceStatus) bool) (instances []adminapi.InstanceStatus) {
	d.tb.Helper()
	defer func() { d.tb.Log(captureCommand(d.tb, append(slices.Clone(d.flags), "status")...).stdout) }()
	kerneltest.WaitUntil(d.tb, "the status is as expected", func() bool {
		output := captureCommand(d.tb, append(slices.Clone(d.flags), "status", "--json")...)
		instances = decodeJSON[[]adminapi.InstanceStatus](d.tb, output.stdout)
		return output.exitCode == expectedExitCode && !slices.ContainsFunc(instances, func(i adminapi.InstanceStatus) bool { return !isExpected(i) })
	})
	return instances
}

func hasCopies(count int) func(adminapi.InstanceStatus) bool {
	return func(instance adminapi.InstanceStatus) bool {
		return instance.Result.Started && instance.Replica != nil && instance.Replica.Running && instance.Replica.Copies == count
	}
}

func (d *nodeDeployment) findNode(name string) int {
	return slices.IndexFunc(d.nodes, func(node *callkernel.Node) bool { return node.Config().Name == name })
}

// fetchPath verifies the host name of the node's certificate, as Prometheus and a browser do.
func (d *nodeDeployment) fetchPath(index int, path string) string {
	roots := x509.NewCertPool()
	authority, err := os.ReadFile(d.getPath("ca.crt"))
	require.NoError(d.tb, err)
	roots.AppendCertsFromPEM(authority)
	client := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}}
	response, err := client.Get("https://" + d.adminAddresses[index] + path)
	require.NoError(d.tb, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(d.tb, err)
	return string(body)
}

func TestCommandsFollowInstanceThroughFailover(t *testing.T) {
	t.Parallel()
	d := startDNSNodes(t)
	assert.Contains(t, d.waitForOutput("callkernel init", "status"), "no node runs the instance")
	d.runCLI(0, "init", "payments")
	// The node that creates the service hands instances over, during which their peers report them as unreachable.
	placed := placement.Compute([]string{"payments.0", "payments.1", "payments.2", "payments.3"},
		[]placement.Node{{Name: "payments-0"}, {Name: "payments-1"}, {Name: "payments-2"}}, 3)
	d.waitForStatus(0, func(instance adminapi.InstanceStatus) bool {
		return hasCopies(3)(instance) && instance.Replica.Leader == placed[instance.Instance][0]
	})
	id, err := chargeMethod.Submit(t.Context(), d.nodes[0], "key", "block")
	require.NoError(t, err)
	d.waitForOutput("has not returned", "calls", "show", id.String())
	caller := decodeOutput[adminapi.Trace](d.deployment, 0, "calls", "show", id.String()).Caller.Instance
	leader := decodeOutput[[]adminapi.InstanceStatus](d.deployment, 0, "status", "--instance", caller)[0].Replica.Leader

	d.stopAtOnce(d.findNode(leader))
	for _, instance := range d.waitForStatus(exitUnhealthy, hasCopies(2)) {
		assert.NotEqual(t, leader, instance.Replica.Leader)
	}
	assert.Regexp(t, caller+` +active +payments-\d.* 2/3 .*2 of its 3 copies`, d.waitForOutput("4 with problems", "status"))
	assert.Regexp(t, `payments +`+d.adminAddresses[d.findNode(leader)]+` .*connection refused`, d.runCLI(exitUnreachable, "nodes").stdout)
	assert.Regexp(t, caller+` +`+leader+` .*does not respond`, d.runCLI(exitUnreachable, "replicas").stdout)
	assert.Regexp(t, caller+` +`+leader+` +payments-\d +\d{4}-`, d.runCLI(exitUnreachable, "nodes").stdout)
	d.runCLI(0, "cancel", id.String())
	d.waitForOutput("is cancelled", "calls", "show", id.String())
}

func TestNodeWithoutInstanceIsReadyAndExportsItsReplicas(t *testing.T) {
	t.Parallel()
	d := startListedNodes(t)
	leader := d.findNode(d.waitForStatus(0, hasCopies(3))[0].Replica.Leader)
	follower := (leader + 1) % 3
	for _, index := range []int{leader, follower} {
		assert.Equal(t, "ok\n", d.fetchPath(index, "/healthz"))
		kerneltest.WaitUntil(t, "the node is ready", func() bool { return d.fetchPath(index, "/readyz") == "ok\n" })
	}
	assert.Contains(t, d.runCLI(0, "status", "--address", d.adminAddresses[leader]).stdout, "1 healthy")
	assert.Contains(t, d.runCLI(0, "replicas", "--address", d.adminAddresses[follower]).stdout, "voter")
	assert.Contains(t, d.fetchPath(follower, "/metrics"), `callkernel_replica_is_running{instance_name="payments.0"} 0`)

	d.stopAtOnce(follower)
	d.waitForStatus(exitUnhealthy, hasCopies(2))
	metrics := d.fetchPath(leader, "/metrics")
	for _, line := range []string{
		`up{instance_name="payments.0"} 1`,
		`instance_copies{instance_name="payments.0"} 2`,
		`instance_desired_copies{instance_name="payments.0"} 3`,
		fmt.Sprintf(`replica_is_responding{instance_name="payments.0",replica_node="payments-%d"} 0`, follower),
	} {
		assert.Contains(t, metrics, "\ncallkernel_"+line+"\n")
	}
}

func TestStatusShowsSingleCopyAndWaitingKernel(t *testing.T) {
	t.Parallel()
	d := newDeployment(t, "web-1", "payments-1", "payments-2", "payments-3")
	require.NoError(t, d.Directory.ReplaceWithServices(nil, d.Directory.ListInstances()...))
	var group sync.WaitGroup
	for _, node := range d.Nodes {
		group.Go(node.Start)
	}
	group.Wait()
	assert.Regexp(t, `payments-1 +active +payments-1 +3/3 +\d`, d.waitForOutput("4 healthy", "status"))
	assert.Regexp(t, `web-1 +active +web-1 +single`, d.runCLI(0, "status", "--service", "web").stdout)
	d.Nodes[2].Stop()
	d.Nodes[3].Stop()
	assert.Regexp(t, `payments-1 +waiting .*waits for a majority`, d.waitForOutput("waits for a majority", "status"))
}

func TestProblemOfNodeDecidesExitCodeOfStatus(t *testing.T) {
	t.Parallel()
	d := startListedNodes(t)
	follower := (d.findNode(d.waitForStatus(0, hasCopies(3))[0].Replica.Leader) + 1) % 3
	config := d.nodes[follower].Config()
	kerneltest.WaitUntil(t, "the record has the format", func() bool {
		other := d.nodes[(follower+1)%3].Config()
		stored, _ := membership.Load(system.GetEnvironment(t.Context()).FileSystem, other.DataDirectory+"/"+other.Name+".db.replicas")
		return stored.Record.DatabaseFormat == record.FormatVersion
	})
	d.stopAtOnce(follower)
	d.tb = contextTB{t, base.WithEnvironment(t.Context(), base.Environment{ReportedDatabaseFormat: record.FormatVersion - 1})}
	d.startNode(follower, config)
	d.waitForStatus(exitUnhealthy, func(instance adminapi.InstanceStatus) bool {
		return hasCopies(3)(instance) && len(instance.Result.Problems) == 0
	})
}

func TestStatusNamesFenceOfSingleCopy(t *testing.T) {
	t.Parallel()
	d := &nodeDeployment{}
	d.startNodes(t.Context(), t, fmt.Sprintf("instances: [{name: payments-0, service: payments, address: %q, admin_address: %q}]",
		kerneltest.ReserveAddress(t), kerneltest.ReserveAddress(t)), make([]string, 1))
	d.waitForOutput("1 healthy", "status")
	config := d.nodes[0].Config()
	restored := config
	restored.DataDirectory = t.TempDir()
	d.runCLI(0, "backup", "--database", config.DataDirectory+"/payments-0.db", restored.DataDirectory+"/payments-0.db")
	d.stopAtOnce(0)
	d.startNode(0, restored)
	assert.Contains(t, d.waitForOutput("fenced", "status"), "callkernel recover payments-0")
}
