package main

import (
	"fmt"
	"regexp"
	"slices"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func (b browser) waitForCounter(label, expected string) {
	b.t.Helper()
	b.waitForCondition(fmt.Sprintf(`/^%s[^\n]*\s+%s$/.test(%s?.innerText)`, label, regexp.QuoteMeta(expected), formatLabelQuery(label)))
}

func (b browser) waitForCallRate(pattern string) {
	b.t.Helper()
	b.waitForCondition(fmt.Sprintf(`/^calls %s$/.test(document.querySelector(".legend")?.innerText)`, pattern))
}

func (b browser) applyFilter(field, value string) {
	b.t.Helper()
	b.waitForCondition(fmt.Sprintf(`((form) => form && (form.elements[%q].value = %q, form.requestSubmit(), true))(document.querySelector("#filter"))`,
		field, value))
	b.waitForCondition(fmt.Sprintf(`location.hash.includes("%s=%s") && document.querySelector("[data-key=Results]")`, field, value))
}

func TestPageShowsUnknownFiguresWithoutMajority(t *testing.T) {
	t.Parallel()
	b, d := startBrowser(t), startListedNodes(t)
	leader := d.findNode(d.waitForStatus(0, hasCopies(3))[0].Replica.Leader)
	b.runActions(chromedp.Navigate(d.startUI()))
	b.waitForCallRate("0")
	b.waitForCounter("Open runs", "0")
	d.stopAtOnce((leader + 1) % 3)
	d.stopAtOnce((leader + 2) % 3)
	b.waitForCallRate("–")
	for _, label := range []string{"Backlog calls", "Open runs", "Failed"} {
		b.waitForCounter(label, "?")
	}
	b.waitForCondition(`document.querySelector("[data-key=Instances] tr:last-child").innerText.includes("?\t?\t?")`)
	b.saveScreenshot("no-majority")
}

func TestFailedCallCountOutlastsFailover(t *testing.T) {
	t.Parallel()
	b, d := startBrowser(t), startListedNodes(t)
	leader := d.findNode(d.waitForStatus(0, hasCopies(3))[0].Replica.Leader)
	for index := range 130 {
		request := "decline"
		if index < 2 {
			request = "ok"
		}
		_, err := chargeMethod.Submit(t.Context(), d.nodes[leader], fmt.Sprint(index), request)
		require.NoError(t, err)
	}
	b.runActions(chromedp.Navigate(d.startUI()))
	b.waitForCounter("Failed", "128")
	d.stopAtOnce(leader)
	b.waitForText("The instance has 2 of its 3 copies")
	b.waitForCounter("Failed", "128")
}

func TestFailingCompensationIsCountedOnce(t *testing.T) {
	t.Parallel()
	b, d := startBrowser(t), startShipping(t, "fail")
	d.web.WaitCancel(d.web.Cancel(d.startSleepingShipment()))
	d.waitForOutput("failing compensations: 1", "status", "--instance", "booking-1")
	d.waitForOutput("payments.refund", "calls", "list", "--problem", "compensation", "--runs")
	count := 0
	for _, instance := range decodeOutput[[]adminapi.InstanceStatus](d, exitUnhealthy, "status") {
		count += instance.Result.FailingCompensations
	}
	assert.Equal(t, 1, count)
	b.runActions(chromedp.Navigate(d.startUI()))
	b.waitForCounter("Failing compensations", "1")
	b.clickLabel("Failing compensations")
	b.waitForCallIDs(d.listCallIDs("--problem", "compensation")[0])
}

func TestSearchFindsKeyOfHTTPCall(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	id := kerneltest.Call(d.web, chargeMethod, "ok", callkernel.WithIdempotencyKey("http:abc"))
	own := kerneltest.Call(d.web, chargeMethod, "ok", callkernel.WithIdempotencyKey("abc"))
	for _, flag := range []string{"--search", "--idempotency-key"} {
		assert.Equal(t, []callkernel.CallID{own, id}, d.listCallIDs("--state", "all", flag, "abc"))
		assert.Equal(t, []callkernel.CallID{id}, d.listCallIDs("--state", "all", flag, "http:abc"))
	}
}

func TestPageAppliesEveryFilterToFailingHooks(t *testing.T) {
	t.Parallel()
	b, d := startBrowser(t), startDeployment(t)
	d.isHookFailing.Store(true)
	done := kerneltest.Call(d.web, chargeMethod, "ok", callkernel.WithLabel("order", "first"))
	failed := kerneltest.Call(d.web, chargeMethod, "decline")
	d.waitForOutput("failing hooks: 2", "status")
	b.runActions(chromedp.Navigate(d.startUI() + "&view=calls&problem=hook&state=failed"))
	b.waitForCallIDs(failed)
	b.openRoute("view=calls&problem=hook")
	b.waitForCallIDs(failed, done)
	b.applyFilter("search", "first")
	b.waitForCallIDs(done)
	b.applyFilter("state", "open")
	b.waitForText("A hook runs once its call has finished")
	b.waitForCallIDs()
}

func TestPageRedrivesOnlySelectedCalls(t *testing.T) {
	t.Parallel()
	b, d := startBrowser(t), startDeployment(t)
	var ids []callkernel.CallID
	for range 3 {
		ids = slices.Insert(ids, 0, d.web.WaitForState(kerneltest.Call(d.web, chargeMethod, "decline"), callkernel.StateFailed).CallID)
	}
	b.runActions(chromedp.Navigate(d.startUI() + "&view=calls&state=failed"))
	b.waitForCallIDs(ids...)
	require.False(t, b.evaluateCondition(formatLabelQuery("Re-drive")))
	b.clickLabel("Select 3 with declined")
	b.evaluateCondition(fmt.Sprintf(`document.querySelector("[aria-label='Select call %s']").click()`, ids[1]))
	b.saveScreenshot("selection")
	b.clickLabel("Re-drive 2 calls")
	b.waitForText("2 of payments.charge, failed with declined")
	b.clickLabel("Confirm re-drive")
	b.waitForText(ids[2].String() + " is re-driven as")
	for index, id := range ids {
		assert.Equal(t, index == 1, d.web.GetStatus(id).RedrivenAs.IsZero())
	}
}
