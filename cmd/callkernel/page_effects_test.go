package main

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

var (
	// wireMethod has no OnAbort hook. voidableMethod has the same handler and a hook, which keeps the effect of the request "keep".
	wireMethod     = callkernel.NewMethod[string, string]("payments", "wire")
	voidableMethod = callkernel.NewMethod[string, string]("payments", "voidable-wire")
	// orderMethod calls wireMethod as a child.
	orderMethod   = callkernel.NewMethod[string, string]("payments", "order")
	reserveMethod = callkernel.NewMethod[string, string]("payments", "reserve")
)

// handleWire blocks in the step "wire-money", unless request selects another behaviour.
func handleWire(ctx context.Context, run *callkernel.Run, request string) (callkernel.CommitFunc[string], error) {
	declined := callkernel.Permanent(callkernel.NewError("declined", "the bank has declined"))
	switch request {
	case "no step":
		err := run.ReportProgress(ctx, "requested without a step")
		<-ctx.Done()
		return nil, errors.Join(err, ctx.Err())
	case "after a hold":
		if _, err := reserveMethod.RunChild(ctx, run, "hold", ""); err != nil {
			return nil, err
		}
	}
	_, err := callkernel.Do(ctx, run, "wire-money", func(ctx context.Context) (int, error) {
		switch request {
		case "decline":
			return 0, declined
		case "retry":
			return 0, errors.New("the bank has not responded")
		case "after a hold":
			return 1, nil
		}
		<-ctx.Done()
		return 0, ctx.Err()
	})
	if err == nil {
		err = declined
	}
	return nil, err
}

func startWires(t *testing.T) *deployment {
	d := newDeployment(t, "web-1", "payments-1")
	d.web, d.payments = d.Nodes[0], d.Nodes[1]
	d.payments.Register = func(k *callkernel.Kernel) {
		d.registerHandlers(k)
		wireMethod.Handle(k, handleWire, callkernel.WithRetryPolicy(callkernel.RetryPolicy{InitialBackoff: time.Hour}))
		voidableMethod.Handle(k, handleWire)
		voidableMethod.OnAbort(k, func(_ context.Context, _ *callkernel.AbortedRun, request string) (callkernel.TxFunc, error) {
			if request == "keep" {
				return nil, callkernel.ErrEffectKept
			}
			return nil, nil
		})
		orderMethod.Handle(k, func(ctx context.Context, run *callkernel.Run, request string) (callkernel.CommitFunc[string], error) {
			_, err := wireMethod.RunChild(ctx, run, "wire", request)
			return nil, err
		})
		reserveMethod.HandleTx(k, func(context.Context, *callkernel.Tx, string) (string, error) { return "", nil })
		reserveMethod.OnCompensate(k, func(context.Context, *callkernel.Tx, callkernel.Result[string, string]) error { return nil })
	}
	d.Start()
	return d
}

// startWire returns the id of a new call once "calls show" prints expectedText for it.
func (d *deployment) startWire(method *callkernel.Method[string, string], request, expectedText string) string {
	id := kerneltest.Call(d.web, method, request).String()
	d.waitForOutput(expectedText, "calls", "show", id)
	return id
}

func (b browser) waitForDialogText(text string) {
	b.waitForCondition(fmt.Sprintf(`document.querySelector("dialog").innerText.includes(%q)`, text))
}

const (
	runningWireText  = `runs the step "wire-money"`
	standingWireText = "any outside work of the steps wire-money stands"
)

func TestPageNamesStartedStepAfterTermination(t *testing.T) {
	t.Parallel()
	b, d := startBrowser(t), startWires(t)
	url := d.startUI()
	for request, expectedText := range map[string]string{"block": runningWireText, "retry": "the bank has not responded"} {
		id := d.startWire(wireMethod, request, expectedText)
		assert.Contains(t, d.runCLI(0, "terminate", id, "--dry-run").stdout, "any outside work of these steps stands: wire-money")
		assert.Contains(t, d.runCLI(0, "terminate", id, "--yes").stdout, standingWireText)
		b.runActions(chromedp.Navigate("about:blank"), chromedp.Navigate(url+"&call="+id))
		b.waitForText(standingWireText)
		b.waitForEntry("step wire-money interrupted")
	}
}

func TestPageNamesStartedWorkAfterPauseRestartAndCancel(t *testing.T) {
	t.Parallel()
	b, d := startBrowser(t), startWires(t)
	expectedTexts := map[string]string{
		d.startWire(wireMethod, "block", runningWireText):              standingWireText,
		d.startWire(wireMethod, "no step", "requested without a step"): "the outside work of payments.wire is unknown",
	}
	d.runCLI(0, "pause", "--method", "payments.wire")
	d.payments.Restart()
	url := d.startUI()
	for id, expectedText := range expectedTexts {
		d.runCLI(0, "cancel", id)
		b.runActions(chromedp.Navigate("about:blank"), chromedp.Navigate(url+"&call="+id))
		b.waitForText(expectedText)
		assert.False(t, b.hasText("without an effect") || b.hasText("before it took effect"))
	}
}

func TestPageReportsRefusalOfCalleeAndStandingEffect(t *testing.T) {
	t.Parallel()
	b, d := startBrowser(t), startWires(t)
	d.startWire(wireMethod, "decline", "failed, and no step has left an effect")
	id := d.startWire(wireMethod, "after a hold", standingWireText)
	b.runActions(chromedp.Navigate(d.startUI() + "&view=calls&state=failed"))
	b.clickLabel("Select 2 with declined")
	b.clickLabel("Re-drive 2 calls")
	b.clickLabel("Confirm re-drive")
	b.waitForDialogText("1 re-driven, 1 refused")
	b.waitForDialogText(id + " was refused:")
	b.waitForDialogText(`a hook has undone step "hold"`)
	b.saveWindowScreenshot("refusal")
	b.clickLabel("Close")
	b.openRoute("call=" + decodeOutput[adminapi.Trace](d, 0, "calls", "show", id).Caller.RedrivenAs.String())
	b.waitForText("It re-drives call " + id)
	assert.True(t, b.hasText(standingWireText))
}

func TestCancelConfirmationNamesOutsideWork(t *testing.T) {
	t.Parallel()
	b, d := startBrowser(t), startWires(t)
	url := d.startUI()
	checkConfirmation := func(id, expectedText string) {
		b.runActions(chromedp.Navigate("about:blank"), chromedp.Navigate(url+"&call="+id))
		b.clickLabel("Cancel call")
		b.waitForDialogText(expectedText)
	}
	parent := d.startWire(orderMethod, "block", runningWireText)
	checkConfirmation(parent, "The child payments.wire has no OnAbort hook, so any outside work of these steps stands: wire-money.")
	checkConfirmation(d.startWire(wireMethod, "retry", "the bank has not responded"), "any outside work of these steps stands: wire-money.")
	checkConfirmation(d.startWire(wireMethod, "no step", "requested without a step"), "may have done outside work that no step describes")
	d.stopNode(d.payments)
	checkConfirmation(parent, "It may have steps and children whose work stands. They are unknown")
}

func TestPageSaysWhatAbortHookHasDone(t *testing.T) {
	t.Parallel()
	b, d := startBrowser(t), startWires(t)
	url := d.startUI()
	for request, expectedText := range map[string]string{
		"block": "cancelled, and OnAbort has undone the steps wire-money",
		"keep":  standingWireText + ", since OnAbort has returned ErrEffectKept",
	} {
		id := d.startWire(voidableMethod, request, runningWireText)
		d.runCLI(0, "cancel", id)
		b.runActions(chromedp.Navigate("about:blank"), chromedp.Navigate(url+"&call="+id))
		b.waitForText(expectedText)
	}
}
