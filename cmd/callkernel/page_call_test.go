package main

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// waitForEntry waits until an entry of the timeline matches a regular expression.
func (b browser) waitForEntry(pattern string) {
	b.t.Helper()
	b.waitForCondition(fmt.Sprintf(`[...document.querySelectorAll(".entry")]
		.some((entry) => /%s/.test(entry.innerText.replaceAll("\n", " ")))`, pattern))
}

func TestPageShowsStepsWithTimes(t *testing.T) {
	t.Parallel()
	b, d := startBrowser(t), startShipping(t, "ok")
	const timePattern = `^(\d{4}-\d\d-\d\d )?\d\d:\d\d:\d\d\.\d+ ` // The page adds the date after midnight.
	b.runActions(chromedp.Navigate(d.startUI() + "&call=" + d.startSleepingShipment().String()))
	b.waitForEntry(timePattern + `step quote done \d+ m?s`)
	b.waitForEntry(timePattern + `child deposit: payments.deposit done`)
	b.waitForEntry(timePattern + `sleep cool-off sleeping ends in [\d.]+ min`)
	b.saveScreenshot("steps")
	b.openRoute("call=" + kerneltest.Call(d.web, shipMethod, "print").String())
	b.waitForEntry(timePattern + `step print-label running for`)
	b.openRoute("call=" + kerneltest.Call(d.web, shipMethod, "signal").String())
	b.waitForEntry(`select approve waiting`)
	b.waitForText("waits for the signal approval")
}

func TestPageLinksCompensationBothWays(t *testing.T) {
	t.Parallel()
	b, d := startBrowser(t), startShipping(t, "ok")
	id := d.startSleepingShipment()
	d.stopNode(d.payments)
	b.runActions(chromedp.Navigate(d.startUI() + "&call=" + id.String()))
	b.clickLabel("Cancel call")
	b.waitForText("These children took effect, which only their OnCompensate hooks undo: payments.deposit")
	b.clickLabel("Confirm cancel")
	b.clickLabel("Close")
	b.waitForEntry("compensation payments.refund pending")
	assert.True(t, b.evaluateCondition(`document.querySelector(".banner.bad").innerText.includes("cancelled, but not known to be undone")`))
	assert.False(t, b.hasText("without an effect"))

	deposit := d.getTrace(id).Children[0]
	b.clickLabel(deposit.Compensations[0].CallID.String())
	b.clickLabel("Cancel call")
	b.waitForText("This call undoes call " + deposit.CallID.String())
	b.saveScreenshot("cancel-refund")
	b.clickLabel("Back")
	b.clickLabel(deposit.CallID.String())
	b.waitForText("took effect, and is not undone")
	b.clickLabel(id.String())
	d.payments.Start()
	b.waitForText("cancelled, and the effect of payments.deposit was undone")
}

func TestPageExplainsCancelBeforeAndAfter(t *testing.T) {
	t.Parallel()
	b, d := startBrowser(t), startShipping(t, "protected")
	parent := kerneltest.Call(d.web, bookMethod, "block")
	d.waitForOutput("attempt 1 on payments-1 has not returned", "calls", "show", parent.String())
	d.waitForOutput("balance", "calls", "show", parent.String())
	b.runActions(chromedp.Navigate(d.startUI() + "&call=" + d.getTrace(parent).Children[1].CallID.String()))
	b.clickLabel("Cancel call")
	b.waitForText("Its parent, call " + parent.String() + ", gets an error")
	b.clickLabel("Confirm cancel")
	b.waitForCondition(`/has stopped the call|has not decided yet/.test(document.querySelector("dialog").innerText)`)
	d.web.WaitForState(parent, callkernel.StateFailed)

	finishing := d.startBlockedCharge("block")
	b.openRoute("call=" + finishing.String())
	b.waitForText(finishing.String())
	b.clickLabel("Cancel call")
	d.web.WaitCancel(d.web.Cancel(finishing))
	b.clickLabel("Confirm cancel")
	b.waitForText("The call had already finished as cancelled, so the cancel changed nothing")

	protected := kerneltest.Call(d.web, refundMethod, "protected")
	b.openRoute("call=" + protected.String())
	b.waitForText("The handler has called DisableCancel")
	assert.False(t, b.evaluateCondition(formatLabelQuery("Cancel call")))
}

func TestPageFindsCallsByKeyAndLabelAndRedrivesThem(t *testing.T) {
	t.Parallel()
	b, d := startBrowser(t), startDeployment(t)
	keyed := kerneltest.Call(d.web, chargeMethod, "ok", callkernel.WithIdempotencyKey("cmVxdWVzdA=="))
	routed := kerneltest.Call(d.web, chargeMethod, "ok", callkernel.WithRoutingKey("truck 7"))
	var failed []callkernel.CallID
	for _, caller := range []*kerneltest.Node{d.web, d.booking} {
		id := kerneltest.Call(caller, chargeMethod, "decline", callkernel.WithLabel("booking", "b-42"))
		caller.WaitForState(id, callkernel.StateFailed)
		failed = append([]callkernel.CallID{id}, failed...)
	}
	b.runActions(chromedp.Navigate(d.startUI()))
	b.waitForText("3 of 3 instances answer")
	for _, search := range []struct {
		text     string
		expected []callkernel.CallID
	}{{"b-42", failed}, {"cmVxdWVzdA==", []callkernel.CallID{keyed}}, {"truck 7", []callkernel.CallID{routed}}, {"booking=b-42", failed}} {
		b.runActions(chromedp.SendKeys(chromedp.CSS("#search input"), search.text+"\n"))
		b.waitForCallIDs(search.expected...)
	}

	b.clickLabel("Select 2 with declined")
	b.clickLabel("Re-drive 2 calls")
	b.waitForText("re-driven at most once")
	b.clickLabel("Confirm re-drive")
	for _, id := range failed {
		b.waitForText(id.String() + " is re-driven as")
	}
	b.saveScreenshot("redrive")
	redriven := d.getTrace(failed[0]).Caller.RedrivenAs
	b.clickLabel(redriven.String())
	b.waitForText("It re-drives call " + failed[0].String())
	b.clickLabel(failed[0].String())
	b.waitForText("It was re-driven as call " + redriven.String())
	assert.False(t, b.evaluateCondition(formatLabelQuery("Re-drive")))
}
