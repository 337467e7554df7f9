package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// payoutMethod passes DisableCancel, and then fails for ever in its second step.
var payoutMethod = callkernel.NewMethod[string, string]("payments", "payout")

func handlePayout(ctx context.Context, run *callkernel.Run, _ string) (callkernel.CommitFunc[string], error) {
	err := run.DisableCancel(ctx)
	if err == nil {
		_, err = callkernel.Do(ctx, run, "debit", func(context.Context) (int, error) { return 1, nil })
	}
	if err == nil {
		_, err = callkernel.Do(ctx, run, "credit", func(context.Context) (int, error) { return 0, errors.New("the account is closed") })
	}
	return nil, err
}

// startStuckPayout starts a deployment with a call that keeps failing past DisableCancel.
func startStuckPayout(t *testing.T) (*deployment, callkernel.CallID) {
	d := newDeployment(t, "web-1", "payments-1")
	d.web, d.payments = d.Nodes[0], d.Nodes[1]
	d.payments.Register = func(k *callkernel.Kernel) {
		d.registerHandlers(k)
		payoutMethod.Handle(k, handlePayout, callkernel.WithRetryPolicy(callkernel.RetryPolicy{MaxBackoff: 50 * time.Millisecond}))
	}
	d.Start()
	id := kerneltest.Call(d.web, payoutMethod, "")
	d.web.WaitForStatus(id, func(status callkernel.Status) bool { return status.Err != nil })
	return d, id
}

func TestPauseOutlastsFailoverAndShowsItsOrigin(t *testing.T) {
	t.Parallel()
	d := startAccountNodes(t, 4, 0)
	assert.Contains(t, d.runCLI(0, "pause", "payments.open-account", "--reason", markupText).stdout, "is paused on 4 of 4 instances")
	ids := make([]callkernel.CallID, 12)
	for index := range ids {
		var err error
		key := fmt.Sprint("account-", index)
		ids[index], err = openAccountMethod.Submit(t.Context(), d.nodes[0], key, key, callkernel.WithRoutingKey(key))
		require.NoError(t, err)
	}
	d.stopAtOnce(2)
	status := d.waitForOutput("is paused on 4 of 4 instances", "status")
	assert.Contains(t, status, "active,paused")
	assert.Contains(t, status, "by ada: "+escapeText(markupText))
	d.waitForOutput("payments.open-account is paused on payments.", "calls", "show", ids[0].String())
	assert.Zero(t, d.sumOverInstances("SELECT count(*) FROM accounts"))

	assert.Contains(t, d.runCLI(0, "resume", "payments").stdout, "No instance had a pause of payments.\npayments.open-account is paused on 4 of 4")
	d.runCLI(0, "resume", "--method", "payments.open-account", "--instance", "payments.0")
	d.waitForOutput(`payments.open-account is paused only on other instances; run "callkernel pause payments.open-account"`, "status", "--problems")
	d.runCLI(0, "resume", "payments.open-account")
	for _, id := range ids {
		_, err := openAccountMethod.WaitAt(t.Context(), d.nodes[0], id)
		require.NoError(t, err)
	}
	assert.Equal(t, len(ids), d.sumOverInstances("SELECT count(*) FROM accounts"))
}

func TestPauseExplainsItsRefusalsAndRunningAttempts(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	assert.Contains(t, d.runCLI(exitUsage, "pause").stderr, "name one service")
	assert.Contains(t, d.runCLI(exitUsage, "pause", "paymnts.charge").stderr, "the services are: booking, payments, web")
	assert.Contains(t, d.runCLI(exitFailure, "pause", "payments.chrge").stderr, "only for: payments.charge")
	id := d.startBlockedCharge("blocked")
	assert.Contains(t, d.runCLI(exitUnhealthy, "pause", "-s", "payments", "--wait", "1ms").stdout, "Attempts that are still running: 1")
	assert.Contains(t, d.runCLI(exitUsage, "resume", "payments.charge").stderr, "its whole service is paused")
	d.runCLI(0, "cancel", id.String())
	assert.NotContains(t, d.runCLI(0, "pause", "payments.*", "--wait", "1m").stdout, "still running")

	d.stopNode(d.payments)
	assert.Contains(t, d.runCLI(0, "status", "--database", d.payments.Config.Path).stdout, "Every method is paused on 1 of 1 instances")
	assert.Contains(t, d.runCLI(exitUnreachable, "resume", "payments", "--timeout=1ms").stderr, "payments may still be paused on 1 of 1 instances")
}

func TestTerminateReportsWhatStands(t *testing.T) {
	t.Parallel()
	d, id := startStuckPayout(t)
	assert.Contains(t, d.runCLI(0, "calls", "show", id.String()).stdout, "Only 'callkernel terminate' does.")
	d.waitForOutput("retried until it succeeds or is terminated", "calls", "show", id.String())
	assert.Contains(t, d.runCLI(exitUsage, "terminate", id.String()).stderr, "needs --dry-run")
	assert.Contains(t, d.runCLI(0, "terminate", id.String(), "--dry-run").stdout, "any outside work of these steps stands: debit")
	unsent := kerneltest.Call(d.web, payoutMethod, "", callkernel.WithDelay(1<<60))
	assert.Contains(t, d.runCLI(exitFailure, "terminate", id.String(), unsent.String(), "--yes").stderr, `"callkernel cancel `+unsent.String())
	require.Equal(t, callkernel.StateRunning, d.web.GetStatus(id).State)

	for range 2 {
		results := decodeOutput[[]termination](d, 0, "terminate", id.String(), "--yes", "--reason", "closed account")
		assert.Equal(t, adminapi.Terminated, results[0].Outcome)
		assert.Contains(t, results[0].Diagnosis, "but any outside work of the steps debit")
		assert.Contains(t, results[0].Diagnosis, "was terminated by ada: closed account")
	}
	done := kerneltest.Call(d.web, chargeMethod, "ok")
	d.web.WaitForState(done, callkernel.StateDone)
	assert.Contains(t, d.runCLI(0, "terminate", done.String(), "--yes").stdout, "already_finished, done")
}

// finishingInspector has a bound call that finishes, and whose run is gone, between the first lookup of the call and that of its run.
type finishingInspector struct {
	adminapi.Inspector

	isFinished bool
}

func (i *finishingInspector) FindRecord(_ context.Context, lookup adminapi.Lookup) (adminapi.Record, error) {
	if lookup.Run {
		i.isFinished = true
		return adminapi.Record{}, base.Errorf(base.CodeUnknownCall, "no run has the call id %s", lookup.CallID)
	}
	call := adminapi.Record{CallID: lookup.CallID, State: base.StateRunning, Bound: true, Peer: "payments-1", Waiting: "waits for the result"}
	if i.isFinished {
		call.State, call.Waiting = base.StateDone, ""
	}
	return call, nil
}

func TestTerminateReportsACallThatFinishesDuringItsLookup(t *testing.T) {
	t.Parallel()
	fleet := adminapi.Fleet{{Name: "payments-1", Inspector: &finishingInspector{}}}
	var result termination
	require.NoError(t, result.findRun(t.Context(), &session{selected: fleet, known: fleet}))
	assert.Equal(t, base.StateDone, result.State)
}

func TestErrorCodeFiltersListAndRedrive(t *testing.T) {
	t.Parallel()
	d, terminated := startStuckPayout(t)
	d.runCLI(0, "terminate", terminated.String(), "--yes")
	declined, stolen := kerneltest.Call(d.web, chargeMethod, "decline"), kerneltest.Call(d.web, chargeMethod, "stolen card")
	for _, id := range []callkernel.CallID{terminated, declined, stolen} {
		d.web.WaitForState(id, callkernel.StateFailed)
	}
	assert.ElementsMatch(t, []callkernel.CallID{declined, terminated}, d.listCallIDs("--error-code", "declined, terminated"))
	assert.Contains(t, d.runCLI(exitUsage, "calls", "list", "--error-code", "declined,").stderr, "an error code of the filter is empty")
	for flag, expected := range map[string]callkernel.CallID{"--exclude-error-code=declined": stolen, "--error-code=terminated": terminated} {
		results := decodeOutput[[]adminapi.RedriveResult](d, 0, "redrive", flag, "--dry-run")
		require.Len(t, results, 1)
		assert.Equal(t, expected, results[0].CallID)
	}
}

func TestMistypedErrorCodeIsRefusedOrReported(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	declined, stolen := d.failCharge("decline"), d.failCharge("stolen card")
	for _, code := range []string{"declnied", "DECLINED", "card_declined", "decline"} {
		assert.Contains(t, d.runCLI(exitUsage, "redrive", "--exclude-error-code", code, "--yes").stderr, `the similar code "declined"`)
	}
	for _, args := range [][]string{
		{"redrive", "--exclude-error-code=declnied", "--dry-run"}, {"redrive", "--error-code=declnied", "--yes"},
		{"calls", "list", "--error-code=declnied"}, {"calls", "list", "--state=failed", "--exclude-error-code=declnied"},
	} {
		assert.Contains(t, d.runCLI(0, args...).stderr, `the error code "declnied". Their codes: declined, stolen`)
	}
	assert.Contains(t, d.runCLI(0, "cancel", "--exclude-error-code=declined", "--yes").stderr, `the error code "declined", or any other`)
	assert.Zero(t, d.web.GetStatus(stolen).RedrivenAs)

	stderr := d.runCLI(0, "redrive", "--exclude-error-code", "declined,card_declined,expired", "--yes").stderr
	assert.NotContains(t, stderr, `"declined"`)
	assert.NotZero(t, d.web.GetStatus(stolen).RedrivenAs)
	assert.Zero(t, d.web.GetStatus(declined).RedrivenAs)
}

func TestPagePausesResumesAndTerminates(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	d, id := startStuckPayout(t)
	confirmChange := func(label, confirmLabel, outcome string) {
		b.clickLabel(label)
		b.clickLabel(confirmLabel)
		b.waitForText(outcome)
		b.clickLabel("Close")
	}
	b.runActions(chromedp.Navigate(d.startUI() + "&service=payments"))
	confirmChange("Pause service", "Confirm pause", "It is paused.")
	b.waitForText("ada")
	b.saveScreenshot("pauses")
	confirmChange("Resume", "Confirm resume", "The pause has ended.")
	assert.Empty(t, d.payments.GetStats().Pauses)
	b.openRoute("call=" + id.String())
	confirmChange("Terminate run", "Confirm termination", "The run is terminated.")
	b.openRoute("view=calls&state=failed&error_code=terminated")
	b.waitForCallIDs(id)
}

func TestNewInstanceEvadesNoPause(t *testing.T) {
	t.Parallel()
	d, stopByName := startLockedPayments(t)
	d.waitForOutput("payments is paused on 3 of 3", "pause", "payments")
	stopByName["payments-1"]()
	d.waitForOutput("retired on 2 of 2 peers", "retire", "payments-1", "--yes")
	d.openEmptyKernel("payments-1")
	assert.Contains(t, d.runCLI(0, "retire", "payments-1", "--yes").stderr, "Instance payments-1 has the pause of payments.")
	pauses := decodeOutput[[]adminapi.Reply[base.Pause]](d, 0, "pause", "payments")
	assert.True(t, slices.ContainsFunc(pauses[1:], func(other adminapi.Reply[base.Pause]) bool {
		return other.Result.PausedAt.Equal(pauses[0].Result.PausedAt)
	}), "the successor got its pause only after its creation: %v", pauses)

	content, err := os.ReadFile(d.getPath("directory.yaml"))
	require.NoError(t, err)
	content = fmt.Appendf(content, "- {name: payments-4, service: payments, address: %q}\n", kerneltest.ReserveAddress(t))
	require.NoError(t, os.WriteFile(d.getPath("directory.yaml"), content, 0o600))
	assert.Contains(t, d.runCLI(exitFailure, "init", "payments").stderr, "payments is paused, and the new instance payments-4 would run its calls")
}
