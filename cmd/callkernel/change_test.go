package main

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestCancelByIDReportsOutcome(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	id := d.startBlockedCharge("block")
	d.runCLI(exitNotFound, "cancel", id.String(), unknownCallID)
	assert.Regexp(t, `running +dry_run`, d.runCLI(0, "cancel", id.String(), "--dry-run").stdout)
	assert.False(t, d.web.GetStatus(id).CancelRequested)

	assert.Regexp(t, `cancelled +stopped`, d.runCLI(0, "cancel", id.String()).stdout)
	assert.Equal(t, callkernel.StateCancelled, d.web.GetStatus(id).State)
	assert.Regexp(t, `cancelled +already_finished`, d.runCLI(0, "cancel", id.String()).stdout)
}

func TestCancelByFilterSpansPagesAndSparesTimers(t *testing.T) {
	t.Parallel()
	const callCount = adminapi.MaxPageSize + 20
	d := startDeployment(t)
	charge, timer := d.startBlockedCharge("block"), d.setExpiryTimer()
	d.stopNode(d.booking)
	d.stopNode(d.web) // Ends its session with booking-1, so that every call stays unbound.
	d.web.Start()
	d.web.Update(func(ctx context.Context, tx *callkernel.Tx) (err error) {
		for count := 0; count < callCount && err == nil; count++ {
			_, err = bookMethod.Call(ctx, tx, "ok")
		}
		return err
	})
	d.flags = append(d.flags, "--instance=web-1")

	assert.Regexp(t, `and 470 more.*\n\ndry_run: 520\n`, d.runCLI(0, "cancel", "--method=booking.book", "--dry-run").stdout)
	assert.Len(t, d.listCallIDs("--limit=1000"), callCount+1)
	results := decodeOutput[[]adminapi.CancelResult](d, 0, "cancel", "--method=booking.book", "--yes")
	require.Len(t, results, callCount)
	for _, result := range results {
		require.Equal(t, adminapi.CancelStopped, result.Outcome)
	}
	assert.Equal(t, []callkernel.CallID{charge}, d.listCallIDs())

	d.runCLI(0, "cancel", "--state=open", "--yes")
	d.web.WaitForState(charge, callkernel.StateCancelled)
	assert.Equal(t, callkernel.StatePending, d.web.GetStatus(timer).State)
}

func TestHooksAreListedAndRetried(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	d.isHookFailing.Store(true)
	id := kerneltest.Call(d.web, chargeMethod, "ok").String()
	assert.Regexp(t, `web-1 +OnResult +1 `, d.waitForOutput(id, "hooks", "list"))
	assert.Contains(t, d.runCLI(0, "calls", "show", id).stdout, "hook OnResult on web-1 is retried in")
	d.runCLI(exitUnhealthy, "status")

	d.isHookFailing.Store(false)
	assert.Contains(t, d.runCLI(0, "hooks", "retry").stdout, "again: 1")
	d.waitForOutput("3 healthy", "status")
}

func TestDrainWaitsForOpenRunsAndCanBeUndone(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	running := d.startBlockedCharge("block")
	assert.Regexp(t, `payments-1 +draining +open runs: 1;`, d.runCLI(exitUnhealthy, "drain", "payments-1", "--wait=0s").stdout)
	d.web.Cancel(running)
	assert.Regexp(t, `payments-1 +drained`, d.runCLI(0, "drain", "payments-1").stdout)

	waiting := kerneltest.Call(d.web, chargeMethod, "ok")
	d.waitForOutput("payments-1 is draining", "calls", "show", waiting.String())
	d.runCLI(0, "drain", "payments-1", "--undo")
	d.web.WaitForState(waiting, callkernel.StateDone)
}

func TestDrainFailsWhileFailedCallsCanBeRedriven(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	failed := kerneltest.Call(d.web, chargeMethod, "decline")
	d.web.WaitForState(failed, callkernel.StateFailed)
	output := d.runCLI(exitUnhealthy, "drain", "web-1")
	assert.Regexp(t, `web-1 +draining +failed calls .*`+failed.String(), output.stdout)
	assert.Contains(t, output.stderr, `callkernel redrive --instance web-1 --method "*" --dry-run`)
	assert.Contains(t, d.runCLI(0, "redrive", "--instance", "web-1", "--method", "*", "--dry-run").stdout, failed.String())

	d.runCLI(0, "redrive", failed.String())
	output = d.runCLI(exitUnhealthy, "drain", "web-1") // The new call fails too.
	assert.Contains(t, output.stdout, "failed calls")
	assert.NotContains(t, output.stdout, failed.String())
	assert.Regexp(t, `web-1 +drained`, d.runCLI(0, "drain", "web-1", "--abandon-failed").stdout)
}

func TestDrainFailsWhileIdempotencyKeysAreStored(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	d.web.WaitForState(kerneltest.Call(d.web, chargeMethod, "ok", callkernel.WithIdempotencyKey("order-1")), callkernel.StateDone)
	output := d.runCLI(exitUnhealthy, "drain", "web-1", "--abandon-failed")
	assert.Regexp(t, `web-1 +accepting calls +idempotency keys`, output.stdout)
	assert.Contains(t, output.stderr, "--abandon-keys")
	assert.Regexp(t, `web-1 +drained`, d.runCLI(0, "drain", "web-1", "--abandon-keys").stdout)
}

func TestRetireAndResolve(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	charged, uncharged := d.startBlockedCharge("first"), d.startBlockedCharge("second")
	assert.Contains(t, d.runCLI(exitFailure, "retire", "payments-1", "--yes").stderr, "is running")
	assert.Contains(t, d.runCLI(exitFailure, "retire", "payments-1", "--yes", "--address", d.getAdminAddress(d.web)).stderr, "is connected")
	assert.Contains(t, d.runCLI(exitUsage, "resolve", charged.String(), "--state=failed").stderr, "not in doubt")

	d.stopNode(d.payments)
	d.runCLI(exitUsage, "retire", "payments-1")
	d.waitForOutput(charged.String(), "retire", "payments-1", "--dry-run")
	assert.Equal(t, callkernel.StateRunning, d.web.GetStatus(charged).State)
	d.waitForOutput("retired on 2 of 2 peers", "retire", "payments-1", "--yes")
	assert.Equal(t, []callkernel.CallID{charged, uncharged}, d.listCallIDs("--state=in_doubt", "--instance=web-1"))

	d.runCLI(exitUsage, "resolve", charged.String(), "--state=done")
	d.runCLI(exitUsage, "resolve", charged.String(), "--state=done", "--response={receipt: 1}")
	d.runCLI(exitUsage, "resolve", charged.String(), "--state=running")
	require.NoError(t, os.WriteFile(d.getPath("response.json"), []byte("\ufeff\"ch_81\"\r\n"), 0o600))
	d.runCLI(0, "resolve", charged.String(), "--state=done", "--response-file", d.getPath("response.json"))
	d.runCLI(0, "resolve", uncharged.String(), "--state=failed", "--reason=no such charge")
	response, err := chargeMethod.Wait(d.Context, d.web.Kernel, charged)
	require.NoError(t, err)
	assert.Equal(t, "ch_81", response)
	assert.ErrorContains(t, d.web.GetStatus(uncharged).Err, "no such charge")
}

func TestPeerThatMissedRetirementAcceptsReplacement(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	lost := d.startBlockedCharge("block")
	d.stopNode(d.web)
	d.stopNode(d.payments)
	d.waitForOutput("retired on 1 of 2 peers", "retire", "payments-1", "--yes")
	d.payments.Config.Path = filepath.Join(t.TempDir(), "replacement.db")
	d.payments.Start()
	_, err := kerneltest.CallAndWait(d.booking, chargeMethod, "ok")
	require.NoError(t, err)

	d.web.Start()
	d.web.WaitForState(lost, callkernel.StateInDoubt)
	d.runCLI(exitFailure, "retire", "payments-1", "--yes")
	for _, caller := range []*kerneltest.Node{d.web, d.booking} {
		_, err = kerneltest.CallAndWait(caller, chargeMethod, "ok")
		require.NoError(t, err)
	}
}

func TestResolveSendsCallsFromStandardInputAgain(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	ids := []callkernel.CallID{d.startBlockedCharge("first"), d.startBlockedCharge("second")}
	d.stopNode(d.payments)
	d.waitForOutput("retired on 2 of 2 peers", "retire", "payments-1", "--yes")
	d.payments.Config.Path = filepath.Join(t.TempDir(), "replacement.db")
	d.payments.Start()

	listed := d.runCLI(0, "calls", "list", "--state=in_doubt", "--ids").stdout
	var output strings.Builder
	root := newRootCommand(&cli{stdout: &output, stderr: &output})
	root.SetArgs(append(d.flags, "resolve", "--state=pending", "-"))
	root.SetIn(strings.NewReader("\ufeff" + listed + "\r\n" + listed))
	require.NoError(t, root.ExecuteContext(t.Context()), &output)
	for _, id := range ids {
		d.web.WaitForState(id, callkernel.StateRunning)
	}
}
