package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// startLockedPayments creates three single copies of payments, of which the first has every shard. It returns their stop functions.
func startLockedPayments(t *testing.T) (d *deployment, stopByName map[string]func()) {
	d, stopByName = newInitDeployment(t), map[string]func(){}
	content := "services: [{name: payments, replicas: 1}]\ninstances:\n"
	for index, shards := range []string{", shards: 0-1023", "", ""} {
		content += fmt.Sprintf("- {name: payments-%d, service: payments, address: %q, admin_address: %q%s}\n",
			index+1, kerneltest.ReserveAddress(t), kerneltest.ReserveAddress(t), shards)
	}
	require.NoError(t, os.WriteFile(d.getPath("directory.yaml"), []byte(content), 0o600))
	d.runCLI(0, "certs", "--certs-dir="+d.certsDirectory, "instance")
	var kernels []*callkernel.Kernel
	for _, name := range []string{"payments-1", "payments-2", "payments-3"} {
		k, stop := d.openEmptyKernel(name)
		kernels, stopByName[name] = append(kernels, k), stop
	}
	d.runCLI(0, "init", "payments")
	for _, k := range kernels {
		require.NoError(t, k.Start(t.Context()))
	}
	return d, stopByName
}

func (d *deployment) loadPaymentsLock() *directory.Lock {
	lock, err := directory.LoadLock(d.getPath("directory.yaml"), "payments")
	require.NoError(d.tb, err)
	return lock
}

func TestDrainRemovesOnlyInstanceWithoutShardsFromLock(t *testing.T) {
	t.Parallel()
	d, _ := startLockedPayments(t)
	assert.Contains(t, d.runCLI(exitUsage, "drain", "payments-1", "--abandon-keys", "--abandon-failed").stderr, "owns shards 0-1023")
	d.runCLI(0, "drain", "payments-1", "--abandon-service")
	d.runCLI(0, "drain", "payments-1", "--undo")
	assert.Empty(t, d.loadPaymentsLock().Removed)

	assert.Contains(t, d.runCLI(0, "drain", "payments-3").stderr, "payments-3 is removed")
	assert.Equal(t, []string{"payments-3"}, d.loadPaymentsLock().Removed)
	assert.Contains(t, d.runCLI(0, "drain", "payments-3").stderr, "removed already")
	assert.Contains(t, d.runCLI(exitFailure, "drain", "payments-3", "--undo").stderr, "final")
	assert.Contains(t, d.runCLI(exitUnhealthy, "status").stdout, "a drained name is final")
}

func TestDrainIsFinalForOperatorWithMissingOrEarlierLock(t *testing.T) {
	t.Parallel()
	d, _ := startLockedPayments(t)
	d.waitForOutput(`"database_format": 9`, "nodes", "--json")
	earlier := d.loadPaymentsLock()
	content, err := os.ReadFile(d.getPath("directory.yaml"))
	require.NoError(t, err)
	otherFile := d.getPath("other.yaml") // The nodes do not read its locks.
	require.NoError(t, os.WriteFile(otherFile, content, 0o600))
	flags := d.flags
	d.flags = append([]string{"--directory", otherFile}, flags[2:]...)
	d.runCLI(0, "drain", "payments-3")
	written, err := directory.LoadLock(otherFile, "payments")
	require.NoError(t, err)
	assert.Equal(t, earlier.WithRemoved("payments-3"), written)

	d.flags = flags
	assert.Contains(t, d.runCLI(exitUsage, "drain", "payments-3", "--undo").stderr, "complete and final")
}

func TestDrainRemovesNoInstanceOfReleasedNodeFromLock(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, `{"draining": true, "drained": true}`)
	}))
	defer server.Close()
	directoryFile := filepath.Join(t.TempDir(), "directory.yaml")
	require.NoError(t, os.WriteFile(directoryFile, fmt.Appendf(nil, `instances:
- {name: payments-1, service: payments, address: '127.0.0.1:0', shards: 0-1023}
- {name: payments-2, service: payments, address: '127.0.0.1:0', admin_address: %q}
`, server.Listener.Addr()), 0o600))
	lock := &directory.Lock{
		Service: "payments", ScheduleOwner: "payments-1", ID: 0xab,
		Instances: []directory.LockedInstance{{Name: "payments-1", Shards: "0-1023"}, {Name: "payments-2"}},
	}
	require.NoError(t, directory.SaveLock(directoryFile, lock))
	output := captureCommand(t, "drain", "payments-2", "--insecure", "--directory", directoryFile)
	assert.Contains(t, output.stderr, "drained but not removed")
	stored, err := directory.LoadLock(directoryFile, "payments")
	require.NoError(t, err)
	assert.Equal(t, lock, stored)
}

func TestInitRefusesDirectoryThatContradictsLock(t *testing.T) {
	t.Parallel()
	d, _ := startLockedPayments(t)
	content, err := os.ReadFile(d.getPath("directory.yaml"))
	require.NoError(t, err)
	moved := strings.NewReplacer("0-1023", "0-511", "name: payments-2,", "name: payments-2, shards: 512-1023,").Replace(string(content))
	require.NoError(t, os.WriteFile(d.getPath("directory.yaml"), []byte(moved), 0o600))
	assert.Contains(t, d.runCLI(exitUsage, "init", "payments").stderr, "a shard never changes its instance")
}

func TestRetireCreatesSuccessorOrRemovesName(t *testing.T) {
	t.Parallel()
	d, stopByName := startLockedPayments(t)
	stopByName["payments-1"]()
	assert.Contains(t, d.runCLI(exitUsage, "retire", "payments-1", "--yes", "--remove").stderr, "owns shards")
	d.waitForOutput("retired on 2 of 2 peers", "retire", "payments-1", "--yes")
	successor, _ := d.openEmptyKernel("payments-1")
	assert.Contains(t, d.runCLI(0, "retire", "payments-1", "--yes").stderr, "runs with an empty database")
	assert.Positive(t, d.loadPaymentsLock().Generations["payments-1"])
	require.NoError(t, successor.Start(t.Context()))
	require.NoError(t, successor.WaitActive(t.Context()))
	assert.Contains(t, d.runCLI(exitFailure, "retire", "payments-1", "--yes").stderr, "is running")

	stopByName["payments-3"]()
	d.waitForOutput("retired on 2 of 2 peers", "retire", "payments-3", "--yes", "--remove")
	assert.Equal(t, []string{"payments-3"}, d.loadPaymentsLock().Removed)
}

func TestRetireRemovesNoNameWhileOtherNodeIsUnresponsive(t *testing.T) {
	t.Parallel()
	d, stopByName := startLockedPayments(t)
	stopByName["payments-2"]()
	stopByName["payments-3"]()
	assert.Contains(t, d.runCLI(exitUnreachable, "retire", "payments-3", "--yes", "--remove").stderr, "needs every other node")
	assert.Empty(t, d.loadPaymentsLock().Removed)
}
