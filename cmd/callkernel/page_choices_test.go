package main

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// interceptResponses counts the page's responses from path in "responseCount", and delays each until the promise "gate" resolves.
func (b browser) interceptResponses(path string) {
	b.t.Helper()
	b.evaluateCondition(fmt.Sprintf(`((send) => (window.responseCount = 0, window.fetch = async (url, options) => {
		const response = await send(url, options);
		if (url.includes(%q)) { responseCount++; await window.gate; }
		return response;
	}))(fetch)`, path))
}

const closeGate = `window.gate = new Promise((resolve) => window.openGate = resolve)`

func (d *deployment) failCharge(request string) callkernel.CallID {
	return d.web.WaitForState(kerneltest.Call(d.web, chargeMethod, request), callkernel.StateFailed).CallID
}

func TestDoubleClickSelectsOnlyTheCallsOfOneCode(t *testing.T) {
	t.Parallel()
	b, d := startBrowser(t), startDeployment(t)
	declined, blocked := d.failCharge("decline"), d.failCharge("stolen card")
	b.runActions(chromedp.Navigate(d.startUI() + "&view=calls&state=failed"))
	b.waitForCallIDs(blocked, declined)
	center := b.getCenter(formatLabelQuery("Select 1 with stolen"))
	b.runActions(chromedp.MouseClickXY(center[0], center[1]), chromedp.MouseClickXY(center[0], center[1]))
	b.clickLabel("Re-drive")
	b.clickLabel("Confirm re-drive")
	b.waitForText(blocked.String() + " is re-driven as")
	assert.Zero(t, d.web.GetStatus(declined).RedrivenAs)
}

func TestSecondClickOfADoubleClickConfirmsNothing(t *testing.T) {
	t.Parallel()
	b, d := startBrowser(t), startDeployment(t)
	b.runActions(chromedp.Navigate(d.startUI() + "&call=" + d.failCharge("decline").String()))
	b.clickLabel("Re-drive")
	b.evaluateCondition(formatLabelQuery("Confirm re-drive") + `.dispatchEvent(new MouseEvent("click", {detail: 2}))`)
	assert.True(t, b.evaluateCondition(formatLabelQuery("Confirm re-drive")))
}

func TestSelectionKeepsItsRowsWhileOtherCallsFail(t *testing.T) {
	t.Parallel()
	b, d := startBrowser(t), startDeployment(t)
	selected := d.failCharge("decline")
	b.runActions(chromedp.Navigate(d.startUI() + "&view=calls&state=failed"))
	b.clickLabel("Select 1 with declined")
	for range 25 {
		d.failCharge("decline")
	}
	b.interceptResponses("calls/list")
	b.waitForCondition("responseCount >= 2")
	require.True(t, b.hasText(selected.String()))
	b.saveScreenshot("paused")
	b.clickLabel("Re-drive 1 call")
	assert.True(t, b.evaluateCondition(fmt.Sprintf(`document.querySelector("dialog").innerText.includes(%q)`, selected)))
	b.clickLabel("Confirm re-drive")
	b.waitForText("Select 25 with declined")
}

func TestLateOutcomeDoesNotReplaceAnotherConfirmation(t *testing.T) {
	t.Parallel()
	b, d := startBrowser(t), startDeployment(t)
	first, second := d.startBlockedCharge("block"), d.startBlockedCharge("block")
	b.runActions(chromedp.Navigate(d.startUI() + "&call=" + first.String()))
	b.clickLabel("Cancel call")
	b.interceptResponses("/cancel")
	b.evaluateCondition(closeGate)
	b.clickLabel("Confirm cancel")
	b.waitForCondition("responseCount === 1")
	b.openRoute("call=" + second.String())
	b.waitForText(second.String())
	b.clickLabel("Cancel call")
	b.evaluateCondition("openGate()")
	b.interceptResponses("calls/")
	b.waitForCondition("responseCount >= 2")
	require.True(t, b.evaluateCondition(formatLabelQuery("Confirm cancel")))
	b.clickLabel("Back")
	b.waitForCondition(fmt.Sprintf(`document.querySelector("dialog[open]")?.innerText.includes(%q)`, first))
}

func TestSearchFindsValueThatLooksLikeALabel(t *testing.T) {
	t.Parallel()
	b, d := startBrowser(t), startDeployment(t)
	byValue := kerneltest.Call(d.web, chargeMethod, "ok", callkernel.WithLabel("booking", "ref=77"))
	byLabel := kerneltest.Call(d.web, chargeMethod, "ok", callkernel.WithLabel("ref", "77"))
	byKey := kerneltest.Call(d.web, chargeMethod, "ok", callkernel.WithIdempotencyKey("/orders?id=77"))
	b.runActions(chromedp.Navigate(d.startUI()))
	b.waitForText("3 of 3 instances answer")
	b.runActions(chromedp.SendKeys(chromedp.CSS("#search input"), "ref=77\n"))
	b.waitForCallIDs(byValue, byLabel)
	b.runActions(chromedp.SendKeys(chromedp.CSS("#search input"), "/orders?id=77\n"))
	b.waitForCallIDs(byKey)
}

func TestOwnPageOfANodeNamesTheRecordsThatItLacks(t *testing.T) {
	t.Parallel()
	for name, startNodes := range map[string]func(*testing.T) *nodeDeployment{
		"listed": func(t *testing.T) *nodeDeployment { return startListedNodes(t) },
		"DNS": func(t *testing.T) *nodeDeployment {
			d := startDNSNodes(t)
			d.runCLI(0, "init", "payments")
			return d
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b, d := startBrowser(t, chromedp.IgnoreCertErrors), startNodes(t)
			survivor := (d.findNode(d.waitForStatus(0, hasCopies(3))[0].Replica.Leader) + 1) % 3
			d.stopAtOnce((survivor + 1) % 3)
			d.stopAtOnce((survivor + 2) % 3)
			b.runActions(chromedp.Navigate("https://" + d.adminAddresses[survivor] + "/#view=calls&state=all&token=" + testToken))
			b.waitForText("The records of these instances are missing")
			assert.False(t, b.hasText("None."))
			b.openRoute("call=0123456789abcdef-1")
			b.waitForText("gave no answer")
		})
	}
}

func TestRefreshesResumeAfterOneSlowResponse(t *testing.T) {
	t.Parallel()
	b, d := startBrowser(t), startDeployment(t)
	b.runActions(chromedp.Navigate(d.startUI() + "&view=calls"))
	b.evaluateCondition(closeGate)
	b.interceptResponses("calls/list")
	b.waitForCondition("responseCount === 1")
	// The response appears to have taken an hour.
	b.evaluateCondition(`((getTime) => (performance.now = () => getTime() + 3600e3, openGate()))(performance.now.bind(performance))`)
	b.waitForCondition("responseCount >= 2")
}

func TestFilterByInstanceAndAnotherServiceSelectsNothing(t *testing.T) {
	t.Parallel()
	b, d := startBrowser(t), startDeployment(t)
	id := d.failCharge("decline")
	b.runActions(chromedp.Navigate(d.startUI() + "&view=calls&state=all&instance=web-1&service=web"))
	b.waitForCallIDs(id)
	b.applyFilter("service", "payments")
	b.waitForText("None.")
}

func TestSelectionThatWasMadeWhileTheNextPageLoadedDoesNotPauseIt(t *testing.T) {
	t.Parallel()
	b, d := startBrowser(t), startDeployment(t)
	oldest := d.failCharge("decline")
	for range 25 {
		d.failCharge("decline")
	}
	b.runActions(chromedp.Navigate(d.startUI() + "&view=calls&state=failed"))
	b.waitForText("Select 25 with declined")
	b.interceptResponses("calls/list")
	b.evaluateCondition(closeGate)
	b.clickLabel("Next")
	b.clickLabel("Select 25 with declined")
	b.waitForText("Re-drive 25 calls")
	b.evaluateCondition("openGate()")
	b.waitForCallIDs(oldest)
	b.evaluateCondition("responseCount = 0")
	b.waitForCondition("responseCount >= 2")
	assert.False(t, b.evaluateCondition(`/paused/i.test(document.body.innerText)`))
	assert.True(t, b.hasText("Re-drive 25 calls"))
}
