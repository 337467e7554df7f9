package main

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestRetireRefusesInstanceWithReplica(t *testing.T) {
	t.Parallel()
	d := startListedNodes(t)
	survivor := d.findNode(d.waitForStatus(0, hasCopies(3))[0].Replica.Leader)
	d.stopAtOnce((survivor + 1) % 3)
	d.stopAtOnce((survivor + 2) % 3)
	d.waitForStatus(exitUnreachable, func(instance adminapi.InstanceStatus) bool { return instance.Replica.Leader == "" })
	assert.Contains(t, d.runCLI(exitFailure, "retire", "payments.0", "--yes").stderr, "has a replica of instance payments.0")

	content, err := os.ReadFile(d.getPath("directory.yaml"))
	require.NoError(t, err)
	content = fmt.Appendf(content, "- {name: web-1, service: web, address: %q, admin_address: %q}\n",
		kerneltest.ReserveAddress(t), kerneltest.ReserveAddress(t))
	require.NoError(t, os.WriteFile(d.getPath("directory.yaml"), content, 0o600))
	for _, selection := range []string{"--instance=web-1", "--service=web"} {
		assert.Contains(t, d.runCLI(exitFailure, "retire", "payments.0", "--yes", selection).stderr, "has a replica of instance payments.0")
	}
}

func TestRetireNeedsDirectory(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	d.stopNode(d.payments)
	d.waitForOutput("dry run", "retire", "payments-1", "--dry-run")
	assert.Contains(t, d.runCLI(exitUsage, "retire", "payments-1", "--yes", "--address", d.getAdminAddress(d.web)).stderr, "needs --directory")
	d.waitForOutput("retired on 1 of 1 peers", "retire", "payments-1", "--yes", "--instance", "booking-1")
}

func TestPeerThatNeverMetRetiredDatabaseRefusesIt(t *testing.T) {
	t.Parallel()
	d := newDeployment(t, "web-1", "booking-1", "payments-1")
	d.web, d.booking, d.payments = d.Nodes[0], d.Nodes[1], d.Nodes[2]
	d.booking.Start()
	d.payments.Start()
	_, err := kerneltest.CallAndWait(d.booking, chargeMethod, "ok")
	require.NoError(t, err)
	d.stopNode(d.payments)
	d.web.Start()
	d.waitForOutput("retired on 2 of 2 peers", "retire", "payments-1", "--yes")
	d.stopNode(d.booking)
	require.ErrorIs(t, d.payments.OpenAndGetFence(), callkernel.ErrFenced)
	d.waitForOutput("retired on 1 of 1 peers", "retire", "booking-1", "--yes") // It does not wait for the retired instance.
}

func TestRetireRefusesSuccessorUnlessItsIncarnationIsNamed(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	d.stopNode(d.payments)
	d.waitForOutput("retired on 2 of 2 peers", "retire", "payments-1", "--yes")
	d.payments.Config.Path += ".successor"
	d.payments.Start()
	_, err := kerneltest.CallAndWait(d.booking, chargeMethod, "ok")
	require.NoError(t, err)
	stats, err := d.payments.Kernel.GetStats(t.Context())
	require.NoError(t, err)
	d.stopNode(d.payments)

	d.waitForOutput("dry run", "retire", "payments-1", "--dry-run")
	assert.Contains(t, d.runCLI(0, "retire", "payments-1", "--dry-run").stderr, "--incarnation "+stats.Incarnation)
	d.runCLI(exitFailure, "retire", "payments-1", "--dry-run", "--incarnation", "0000000000000001")
	assert.Empty(t, d.runCLI(0, "retire", "payments-1", "--dry-run", "--incarnation", stats.Incarnation).stderr)
	assert.Contains(t, d.runCLI(exitFailure, "retire", "payments-1", "--yes").stderr, "--incarnation "+stats.Incarnation)
	d.runCLI(exitFailure, "retire", "payments-1", "--yes", "--incarnation", "0000000000000001")
	d.runCLI(0, "retire", "payments-1", "--yes", "--incarnation", stats.Incarnation)
}
