package main

import (
	"context"
	"fmt"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/servicewide"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

var (
	onboardMethod = callkernel.NewMethod[string, string]("payments", "onboard")
	verifyMethod  = callkernel.NewMethod[string, string]("payments", "verify")
)

// registerOnboarding makes onboardMethod run 4 children on different instances.
func registerOnboarding(k *callkernel.Kernel) {
	verifyMethod.HandleTx(k, func(_ context.Context, _ *callkernel.Tx, email string) (string, error) { return email, nil })
	onboardMethod.Handle(k, func(ctx context.Context, run *callkernel.Run, email string) (_ callkernel.CommitFunc[string], err error) {
		for index := 0; index < 4 && err == nil; index++ {
			_, err = verifyMethod.RunChild(ctx, run, fmt.Sprint(index), email, callkernel.WithRoutingKey(fmt.Sprint(email, index)))
		}
		return func(context.Context, *callkernel.Tx) (string, error) { return email, nil }, err
	})
}

// hasFileWith uses another process, since closing a database file would drop the locks of this one.
func hasFileWith(t *testing.T, text string, directories ...string) bool {
	output, _ := exec.CommandContext(t.Context(), "grep", append([]string{"-rlsF", text}, directories...)...).Output() // No match is an error.
	return len(output) > 0
}

func TestPurgeLeavesNoCopyOnThreeReplicasAfterACrash(t *testing.T) {
	t.Parallel()
	var configs []callkernel.NodeConfig
	d := &nodeDeployment{
		register:     registerOnboarding,
		adjustLimits: func(limits *base.Limits) { limits.Replication.ErasureInterval = 500 * time.Millisecond },
		adjustments: []func(*callkernel.NodeConfig){func(config *callkernel.NodeConfig) {
			config.SecureDelete = true
			configs = append(configs, *config)
		}},
	}
	content := "services: [{name: payments, instances: 4, keyed: true}]\ninstances:\n"
	for index := range 3 {
		d.adminAddresses = append(d.adminAddresses, kerneltest.ReserveAddress(t))
		content += fmt.Sprintf("- {name: payments-%d, service: payments, address: %q, admin_address: %q}\n",
			index, kerneltest.ReserveAddress(t), d.adminAddresses[index])
	}
	d.startNodes(t.Context(), t, content, make([]string, 3))
	d.waitForStatus(0, hasCopies(3))
	onboard := func(email string) (callkernel.CallID, error) {
		id, err := onboardMethod.Submit(t.Context(), d.nodes[0], email, email, callkernel.WithRoutingKey(email), callkernel.WithLabel("customer", email))
		require.NoError(t, err)
		_, err = onboardMethod.WaitAt(t.Context(), d.nodes[0], id)
		return id, err
	}
	id, err := onboard("ada@example.com")
	require.NoError(t, err)
	_, err = onboard("bob@example.com")
	require.NoError(t, err)
	d.waitForOutput("It would purge 5 calls and 5 runs.", "purge", "--label", "customer=ada@example.com", "--dry-run")
	assert.Contains(t, d.runCLI(0, "calls", "show", id.String(), "--payloads").stdout, "ada@")

	d.stopAtOnce(2)
	assert.Equal(t, "5 calls and 5 runs are purged.\n", d.runCLI(0, "purge", "--label", "customer=ada@example.com", "--yes").stdout)
	shown := d.runCLI(0, "calls", "show", id.String(), "--payloads").stdout
	assert.Contains(t, shown, "done, and purged")
	assert.NotContains(t, shown, "ada@")
	repeatedID, err := onboard("ada@example.com")
	require.ErrorIs(t, err, callkernel.ErrExpired)
	assert.Equal(t, id, repeatedID)

	require.True(t, hasFileWith(t, "ada@", configs[2].DataDirectory))
	d.startNode(2, configs[2])
	for _, config := range configs[:3] {
		kerneltest.WaitUntil(t, "no file of "+config.Name+" has the address", func() bool { return !hasFileWith(t, "ada@", config.DataDirectory) })
		assert.True(t, hasFileWith(t, "bob@", config.DataDirectory))
	}
}

func TestPurgeReportsWhatItHasNotReached(t *testing.T) {
	t.Parallel()
	d, id := startStuckPayout(t)
	for _, args := range [][]string{{"--yes"}, {id.String()}, {"--label", "customer", "--yes"}, {"--label", "a=b", id.String(), "--yes"}} {
		d.runCLI(exitUsage, append([]string{"purge"}, args...)...)
	}
	assert.Contains(t, d.runCLI(exitUnhealthy, "purge", id.String(), "--yes").stdout, "has not finished: "+id.String())
	assert.Contains(t, d.runCLI(exitNotFound, "purge", id.String()+"000", "--yes").stderr, "no selected instance stores these calls")
	d.runCLI(0, "terminate", id.String(), "--yes")
	d.web.WaitForState(id, callkernel.StateFailed)
	assert.Contains(t, d.runCLI(0, "purge", id.String(), "--dry-run").stdout, "Failed calls that lose their re-drive: "+id.String())

	d.stopNode(d.payments)
	assert.Contains(t, d.runCLI(exitUnreachable, "purge", id.String(), "--yes", "--service", "web", "--timeout=1s").stderr, "payments-1: ")
	d.payments.Start()
	summary := decodeOutput[servicewide.PurgeSummary](d, 0, "purge", id.String(), "--yes", "--service", "web")
	assert.Equal(t, []callkernel.CallID{id}, summary.Runs)
	assert.Zero(t, d.payments.QueryInt("SELECT count(*) FROM callkernel_steps"))
}

func TestPurgeExplainsALabelThatSelectsNothing(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	assert.Contains(t, d.runCLI(exitNotFound, "purge", "--label", "customer=c-17", "--yes").stderr, "the newest calls have no labels")
	d.web.WaitForState(kerneltest.Call(d.web, chargeMethod, "ok", callkernel.WithLabel("customer", "c-17")), callkernel.StateDone)
	assert.Contains(t, d.runCLI(exitNotFound, "purge", "--label", "custmer=c-17", "--yes").stderr, `no label "custmer", but: customer`)
	assert.Contains(t, d.runCLI(exitNotFound, "purge", "--label", "customer=C-17", "--dry-run").stderr, "a value differs")
	for range 2 {
		assert.Equal(t, "1 calls and 1 runs are purged.\n", d.runCLI(0, "purge", "--label", "customer=c-17", "--yes").stdout)
	}
}
