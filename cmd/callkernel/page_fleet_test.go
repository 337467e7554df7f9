package main

import (
	"context"
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestPageOfStoppedInstanceListsCallsThatWaitForIt(t *testing.T) {
	t.Parallel()
	b, d := startBrowser(t), startShipping(t, "ok")
	for range 12 {
		d.startSleepingShipment()
	}
	d.stopNode(d.payments)
	var waiting []callkernel.CallID
	for index := range 30 {
		waiting = append(waiting, kerneltest.Call([]*kerneltest.Node{d.web, d.booking}[index%2], chargeMethod, "ok"))
	}
	refund := kerneltest.Call(d.web, refundMethod, "ok")

	b.runActions(chromedp.Navigate(d.startUI()))
	b.clickLabel("payments-1")
	b.waitForCallIDs(waiting[:10]...)
	b.saveScreenshot("stopped")
	b.clickLabel("All, with filters")
	b.waitForCallIDs(waiting[:25]...)
	b.clickLabel("Next")
	b.waitForCallIDs(append(waiting[25:], refund)...)
	assert.False(t, b.evaluateCondition(formatLabelQuery("Next")))
	b.clickLabel("Previous")
	b.waitForCallIDs(waiting[:25]...)
	b.runActions(chromedp.SendKeys(chromedp.CSS("#filter [name=method]"), "payments.refund\n"))
	b.waitForCallIDs(refund)
}

// The deployment's --timeout of a minute would hold each refresh for that long.
func TestPageStaysLiveWhileInstanceHangs(t *testing.T) {
	t.Parallel()
	b, d := startBrowser(t), startDeployment(t)
	b.runActions(chromedp.Navigate(d.startUI()))
	b.waitForText("3 of 3 instances answer")
	release, stopped := make(chan struct{}), make(chan error)
	go func() {
		stopped <- d.booking.Kernel.Update(t.Context(), func(context.Context, *callkernel.Tx) error { <-release; return nil })
	}()
	b.waitForCondition(`/booking-1\s+It does not answer. Its figures are .* old/.test(document.querySelector("#problems")?.innerText)`)
	var ids []callkernel.CallID
	for count := 1; count <= 3; count++ {
		ids = append(ids, d.startBlockedCharge("block"))
		b.waitForCondition(fmt.Sprintf(`/^Open runs\s+≥ %d$/.test(%s.innerText)`, count, formatLabelQuery("Open runs")))
	}
	assert.True(t, b.hasText("stale"))
	b.saveScreenshot("stale")
	close(release)
	require.NoError(t, <-stopped)

	// A listener that accepts nothing is what a paused process has.
	d.stopNode(d.booking)
	listener, err := net.Listen("tcp", d.getAdminAddress(d.booking))
	require.NoError(t, err)
	defer listener.Close()
	b.openRoute("view=calls")
	b.waitForCallIDs(ids...)
	b.waitForText("The records of these instances are missing: booking-1")
	for range 2 {
		ids = append(ids, d.startBlockedCharge("block"))
		b.waitForCallIDs(ids...)
	}
}

func TestPageLinksRetryingMethodAndFailedCallsToTheirLists(t *testing.T) {
	t.Parallel()
	b, d := startBrowser(t), startShipping(t, "ok")
	flaky, declined := kerneltest.Call(d.web, flakyMethod, "the provider is down"), kerneltest.Call(d.web, chargeMethod, "decline")
	d.web.WaitForState(kerneltest.Call(d.web, chargeMethod, "ok"), callkernel.StateDone)
	b.runActions(chromedp.Navigate(d.startUI()))
	b.waitForCondition(`document.querySelector("#problems")?.innerText.includes("runs of payments.flaky that keep failing: 1")`)
	b.waitForText("yearly-closing")
	b.clickLabel("Runs that keep failing")
	b.waitForCallIDs(flaky)

	b.openRoute("instance=web-1")
	b.waitForCondition(`((link) => (link?.click(), link))(document.querySelector("tr[data-key='payments.charge'] a[href*=failed]"))`)
	b.waitForCallIDs(declined)
}

func TestPageShortensTextsPutsProblemsFirstAndKeepsFocus(t *testing.T) {
	t.Parallel()
	b, d := startBrowser(t), startShipping(t, "ok")
	id := kerneltest.Call(d.web, flakyMethod, strings.Repeat("stack frame ", 500))
	b.runActions(chromedp.EmulateViewport(390, 800), chromedp.Navigate(d.startUI()+"&call="+id.String()))
	b.waitForText("in a row")
	assert.True(t, b.evaluateCondition("document.documentElement.scrollHeight < 2400"), "a long error is not shortened")
	b.evaluateCondition(`document.querySelector("details").open = true`)
	b.waitForCondition(`document.querySelector("details[open] pre").innerText.length > 1000`)
	b.saveScreenshot("long-error")
	d.web.WaitCancel(d.web.Cancel(id))

	b.openRoute("")
	const getRowIndex = `document.querySelector("tr[data-key=web-1]")?.rowIndex`
	b.waitForCondition(getRowIndex + ` === 3 && !document.querySelector("#problems")`)
	b.evaluateCondition(`(window.focused = document.querySelector("tr[data-key=web-1] a")).focus()`)
	d.stopNode(d.web)
	b.waitForCondition(getRowIndex + " === 1")
	assert.True(t, b.evaluateCondition(`document.activeElement === window.focused && window.focused.innerText === "web-1"`))
	assert.True(t, b.evaluateCondition(`document.querySelector("#problems a").getBoundingClientRect().bottom + scrollY < 300`))
	assert.True(t, b.evaluateCondition("document.documentElement.scrollWidth <= innerWidth"), "the page overflows a narrow window")
}

func TestPageShowsNodesReplicasAndFailover(t *testing.T) {
	t.Parallel()
	b, d := startBrowser(t), startListedNodes(t)
	b.runActions(chromedp.Navigate(d.startUI()))
	b.waitForText("1 of 1 instances answer, and 3 of 3 nodes")
	leader := d.waitForStatus(0, hasCopies(3))[0].Replica.Leader // The instance can move while the page loads.
	d.stopAtOnce(d.findNode(leader))
	b.waitForText("The instance has 2 of its 3 copies")
	b.waitForText("Node " + leader + " of payments")
	b.clickLabel("payments.0")
	b.waitForCondition(fmt.Sprintf(`document.querySelector("tr[data-key=%s]")?.innerText.includes("does not respond to the leader")`, leader))
	b.waitForText("after a failover from " + leader)
	b.openRoute("service=payments")
	b.waitForCondition(fmt.Sprintf(`document.querySelector("[data-key='Latest failovers']")?.innerText.includes(%q)`, leader))
	b.saveScreenshot("service")
}
