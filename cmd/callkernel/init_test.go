package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/admin"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// newInitDeployment returns the stopped single copies payments-1 and web-1, with certificates and a directory file.
func newInitDeployment(t *testing.T) *deployment {
	d := &deployment{tb: t, certsDirectory: t.TempDir()}
	content := "services: [{name: payments, replicas: 1}, {name: web, replicas: 1}]\ninstances:\n"
	for _, service := range []string{"payments", "web"} {
		content += fmt.Sprintf("- {name: %s-1, service: %[1]s, address: %q, admin_address: %q}\n",
			service, kerneltest.ReserveAddress(t), kerneltest.ReserveAddress(t))
	}
	require.NoError(t, os.WriteFile(d.getPath("directory.yaml"), []byte(content), 0o600))
	d.flags = []string{"--directory", d.getPath("directory.yaml"), "--ca", d.getPath("ca.crt"), "--cert", d.getPath("operators/ada.crt"), "--timeout=1m"}
	for _, args := range [][]string{{"init"}, {"instance"}, {"operator", "ada"}} {
		d.runCLI(0, append([]string{"certs", "--certs-dir=" + d.certsDirectory}, args...)...)
	}
	return d
}

// openEmptyKernel opens instance on an empty disk, and serves its admin API until stop is called.
func (d *deployment) openEmptyKernel(instance string) (_ *callkernel.Kernel, stop func()) {
	loaded, err := callkernel.LoadDirectory(d.getPath("directory.yaml"))
	require.NoError(d.tb, err)
	stem := d.getPath("instances/" + instance)
	k, err := callkernel.Open(d.tb.Context(), callkernel.Config{
		Instance: instance, Path: filepath.Join(d.tb.TempDir(), instance+".db"), Directory: loaded,
		Logger: slog.New(slog.NewTextHandler(d.tb.Output(), nil)),
		TLS:    &callkernel.TLSConfig{CAFile: d.getPath("ca.crt"), CertFile: stem + ".crt", KeyFile: stem + ".key"},
	})
	require.NoError(d.tb, err)
	server, err := admin.Start(k, admin.Options{})
	require.NoError(d.tb, err)
	stop = func() {
		assert.NoError(d.tb, server.Close())
		assert.NoError(d.tb, k.Shutdown(context.Background()))
	}
	d.tb.Cleanup(stop)
	return k, stop
}

func TestInitCreatesServicesOnce(t *testing.T) {
	t.Parallel()
	d := newInitDeployment(t)
	assert.Contains(t, d.runCLI(exitUnreachable, "init", "--all", "--wait=300ms").stderr, "service web: unreachable: node web-1")
	payments, stopPayments := d.openEmptyKernel("payments-1")
	web, _ := d.openEmptyKernel("web-1")
	d.runCLI(exitDenied, "init", "payments", "--cert", d.getPath("instances/payments-1.crt"), "web")

	printed := d.runCLI(0, "init", "payments", "--print")
	lock, err := directory.ParseLock("stdout", []byte(printed.stdout))
	require.NoError(t, err)
	lockFile := d.getPath("directory.yaml.payments.lock")
	assert.Contains(t, printed.stderr, "Service payments was created with id "+lock.ID.String())
	assert.NoFileExists(t, lockFile)

	output := d.runCLI(0, "init", "--all").stdout
	assert.Contains(t, output, fmt.Sprintf("Service payments exists with id %s. Distribute %s with the directory.\n", lock.ID, lockFile))
	assert.Contains(t, output, "Service web was created with id")
	chargeMethod.Handle(payments, handleCharge)
	require.NoError(t, payments.Start(t.Context()))
	require.NoError(t, web.Start(t.Context()))
	var id callkernel.CallID
	require.NoError(t, web.Update(t.Context(), func(ctx context.Context, tx *callkernel.Tx) (err error) {
		id, err = chargeMethod.Call(ctx, tx, "ok")
		return err
	}))
	_, err = chargeMethod.Wait(t.Context(), web, id)
	require.NoError(t, err)
	assert.Equal(t, fmt.Sprintf("Service payments exists with id %s.\n", lock.ID), d.runCLI(0, "init", "payments").stdout)
	assert.Contains(t, d.runCLI(exitUsage, "init", "payments", "--replace", lock.ID.String()).stderr, "these nodes hold replicas of it: payments-1")

	content, err := os.ReadFile(d.getPath("directory.yaml"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(d.getPath("later.yaml"), append(content, "- {name: web-2, service: web, address: '127.0.0.1:0'}\n"...), 0o600))
	assert.Contains(t, d.runCLI(exitFailure, "init", "web", "--directory", d.getPath("later.yaml")).stderr, "the directory of its nodes lacks web-2")

	stopPayments()
	require.NoError(t, os.Remove(lockFile))
	d.openEmptyKernel("payments-1")
	assert.Contains(t, d.runCLI(exitFailure, "init", "payments").stderr, fmt.Sprintf(`run "callkernel init payments --replace %s"`, lock.ID))
	assert.NoFileExists(t, lockFile)
	results := decodeOutput[[]initResult](d, 0, "init", "payments", "--replace", lock.ID.String())
	require.Len(t, results, 1)
	assert.True(t, results[0].IsCreated)
	assert.Contains(t, results[0].Lock, lock.ID.String())
	assert.NotEqual(t, lock.ID.String(), results[0].ID)
}

func TestInitRefusesInvalidArguments(t *testing.T) {
	t.Parallel()
	d := newInitDeployment(t)
	for expected, args := range map[string][]string{
		"name at least one service":              {},
		"or pass --all without a name":           {"--all", "web"},
		`service "shop" is not in`:               {"shop"},
		"--replace needs exactly one service":    {"--all", "--replace=0000000000000001"},
		`service id "12" is not a positive`:      {"web", "--replace=12"},
		"--print needs exactly one service":      {"--all", "--print"},
		"not from --instance or --service":       {"--all", "--service=web"},
		"callkernel confirm INSTANCE":            {"web", "--force"},
		"needs --directory instead of --address": {"web", "--address=localhost:1"},
	} {
		assert.Contains(t, d.runCLI(exitUsage, append([]string{"init"}, args...)...).stderr, expected)
	}
	require.NoError(t, os.WriteFile(d.getPath("directory.yaml.web.lock"), []byte("version: 1\n"), 0o600))
	assert.Contains(t, d.runCLI(exitUsage, "init", "web").stderr, "the file may be truncated")
}

// runInitOnReleasedNodes runs init against servers that, like b445def9, report one of memberships each and lack the route of init.
func runInitOnReleasedNodes(t *testing.T, directoryFile string, memberships ...base.MembershipStats) commandOutput {
	content := "instances:\n"
	for index, membership := range memberships {
		name, routes := fmt.Sprint("payments-", index), http.NewServeMux()
		routes.HandleFunc("GET /api/v1/node", func(writer http.ResponseWriter, _ *http.Request) {
			assert.NoError(t, json.NewEncoder(writer).Encode(base.NodeStats{
				Node: name, Service: "payments", Membership: membership, Replicas: []base.ReplicaStats{{Instance: name, HasData: true}},
			}))
		})
		routes.HandleFunc("GET /api/v1/stats", func(writer http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(writer, `{"incarnation": "%x"}`, t.Name()+name)
		})
		server := httptest.NewServer(routes)
		defer server.Close()
		content += fmt.Sprintf("- {name: %s, service: payments, address: '127.0.0.1:0', admin_address: %q}\n", name, server.Listener.Addr())
	}
	require.NoError(t, os.WriteFile(directoryFile, []byte(content), 0o600))
	return captureCommand(t, "init", "--all", "--insecure", "--wait=300ms", "--directory", directoryFile)
}

func TestInitAdoptsTheIDOfReleasedNodes(t *testing.T) {
	t.Parallel()
	directoryFile := filepath.Join(t.TempDir(), "directory.yaml")
	formed := base.MembershipStats{Deployment: "00000000000000ab", Formed: true, Replicas: 2}
	other := base.MembershipStats{Deployment: "00000000000000cd", Formed: true, Replicas: 2}
	assert.Contains(t, runInitOnReleasedNodes(t, directoryFile, formed, other).stderr, "but node payments-1 has 00000000000000cd")
	assert.Contains(t, runInitOnReleasedNodes(t, directoryFile, formed, base.MembershipStats{Formed: true, Replicas: 2}).stderr, "has no id yet")
	assert.Contains(t, runInitOnReleasedNodes(t, directoryFile, formed, formed).stdout, "Service payments exists with id 00000000000000ab. Distribute")
	assert.Contains(t, runInitOnReleasedNodes(t, directoryFile, other, other).stderr, "pass --replace 00000000000000ab")
}

func TestInitDrawsOneIDForReleasedSingleCopies(t *testing.T) {
	t.Parallel()
	directoryFile := filepath.Join(t.TempDir(), "directory.yaml")
	require.Zero(t, runInitOnReleasedNodes(t, directoryFile, base.MembershipStats{}).exitCode)
	lock, err := directory.LoadLock(directoryFile, "payments")
	require.NoError(t, err)
	repeated := runInitOnReleasedNodes(t, directoryFile, base.MembershipStats{})
	assert.Equal(t, fmt.Sprintf("Service payments exists with id %s.\n", lock.ID), repeated.stdout)

	withoutLock := runInitOnReleasedNodes(t, filepath.Join(t.TempDir(), "directory.yaml"), base.MembershipStats{})
	assert.Contains(t, withoutLock.stdout, lock.ID.String(), "a second checkout has got another id")
	t.Run("other databases", func(t *testing.T) {
		other := runInitOnReleasedNodes(t, filepath.Join(t.TempDir(), "directory.yaml"), base.MembershipStats{})
		require.Zero(t, other.exitCode)
		assert.NotContains(t, other.stdout, lock.ID.String())
	})
}

func TestStatusNamesTheLockProblemOfASingleCopy(t *testing.T) {
	t.Parallel()
	d := newInitDeployment(t)
	payments, stopPayments := d.openEmptyKernel("payments-1")
	d.runCLI(0, "init", "payments")
	require.NoError(t, payments.Start(t.Context()))
	stopPayments()

	loaded, err := callkernel.LoadDirectory(d.getPath("directory.yaml"))
	require.NoError(t, err)
	node, err := callkernel.OpenNode(t.Context(), callkernel.NodeConfig{
		Name: "payments-1", DataDirectory: t.TempDir(), Directory: loaded, TLS: payments.Config().TLS, Logger: payments.Config().Logger,
		Setup: func(context.Context, *callkernel.Kernel) error { return nil },
	})
	require.NoError(t, err)
	defer func() { assert.NoError(t, node.Shutdown(context.Background())) }()
	_, err = admin.StartNode(node, admin.Options{})
	require.NoError(t, err)
	require.Eventually(t, func() bool { return node.GetStats().Problem != "" }, kerneltest.Timeout, time.Millisecond)
	assert.Contains(t, d.runCLI(exitUnreachable, "status", "--service=payments").stdout, "Start the nodes that have one")
}

func TestDevelopmentNeedsLoopbackOrItsAuthority(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		listenAddress string
		initFlags     []string
		isAccepted    bool
	}{{"127.0.0.1:0", nil, true}, {":0", nil, false}, {":0", []string{"--development"}, true}} {
		root := t.TempDir()
		for _, args := range [][]string{append([]string{"init"}, test.initFlags...), {"instance", "web-1"}} {
			require.Zero(t, captureCommand(t, append([]string{"certs", "--certs-dir", root}, args...)...).exitCode)
		}
		listed, err := callkernel.NewDirectoryWithServices([]callkernel.Service{{Name: "web", Replicas: 1}},
			callkernel.Instance{Name: "web-1", Service: "web", Address: test.listenAddress})
		require.NoError(t, err)
		stem := filepath.Join(root, "instances", "web-1")
		k, err := callkernel.Open(t.Context(), callkernel.Config{
			Instance: "web-1", Path: filepath.Join(root, "web-1.db"), Directory: listed, Development: true,
			TLS: &callkernel.TLSConfig{CAFile: filepath.Join(root, "ca.crt"), CertFile: stem + ".crt", KeyFile: stem + ".key"},
		})
		if test.isAccepted {
			require.NoError(t, err)
			require.NoError(t, k.Shutdown(t.Context()))
		} else {
			require.ErrorContains(t, err, "callkernel certs init --development")
		}
	}
}
