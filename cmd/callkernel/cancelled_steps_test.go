package main

import (
	"context"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// captureMethod has no OnAbort hook. It saves the step "charge-card", and then blocks in the step "send-receipt".
var captureMethod = callkernel.NewMethod[string, string]("payments", "capture")

func handleCapture(ctx context.Context, run *callkernel.Run, _ string) (callkernel.CommitFunc[string], error) {
	_, err := callkernel.Do(ctx, run, "charge-card", func(context.Context) (int, error) { return 1, nil })
	if err == nil {
		_, err = callkernel.Do(ctx, run, "send-receipt", func(ctx context.Context) (int, error) {
			<-ctx.Done()
			return 0, ctx.Err()
		})
	}
	return nil, err
}

func startCaptures(t *testing.T) *deployment {
	d := newDeployment(t, "web-1", "payments-1")
	d.web, d.payments = d.Nodes[0], d.Nodes[1]
	d.payments.Register = func(k *callkernel.Kernel) {
		d.registerHandlers(k)
		captureMethod.Handle(k, handleCapture)
	}
	d.Start()
	return d
}

func (d *deployment) startCapture() string {
	id := kerneltest.Call(d.web, captureMethod, "").String()
	d.waitForOutput(`runs the step "send-receipt"`, "calls", "show", id)
	return id
}

const standingStepsDiagnosis = "cancelled, but any outside work of the steps charge-card, send-receipt stands"

func TestShowNamesStepsThatStandAfterCancel(t *testing.T) {
	t.Parallel()
	d := startCaptures(t)
	ids := []string{d.startCapture(), d.startCapture(), d.startCapture()}
	assert.Contains(t, d.runCLI(0, "calls", "show", ids[0]).stdout, "any outside work of these steps stands: charge-card, send-receipt.")
	d.runCLI(0, "cancel", ids[0])
	d.runCLI(0, "cancel", ids[1], ids[2]) // Their hold ends the attempts before the cancel.
	for _, id := range ids {
		output := d.runCLI(0, "calls", "show", id).stdout
		assert.Contains(t, output, standingStepsDiagnosis)
		assert.Regexp(t, `(?s)do +charge-card +done .*do +send-receipt +interrupted`, output)
	}
}

func TestPageNamesStepsThatStandBeforeAndAfterCancel(t *testing.T) {
	t.Parallel()
	b, d := startBrowser(t), startCaptures(t)
	b.runActions(chromedp.Navigate(d.startUI() + "&call=" + d.startCapture()))
	b.waitForEntry("step send-receipt running")
	b.clickLabel("Cancel call")
	b.waitForCondition(`document.querySelector("dialog").innerText.includes("these steps stands: charge-card, send-receipt")`)
	b.clickLabel("Confirm cancel")
	b.waitForCondition(`/` + standingStepsDiagnosis + `|has not decided yet/.test(document.querySelector("dialog").innerText)`)
	b.clickLabel("Close")
	b.waitForEntry("step send-receipt interrupted")
	b.waitForEntry("step charge-card done")
	assert.True(t, b.hasText(standingStepsDiagnosis))
	assert.False(t, b.hasText("without an effect"))
}
