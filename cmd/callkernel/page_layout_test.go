package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

const (
	phoneWidth, desktopWidth, windowHeight = 390, 1320, 700
	pageSize                               = 25
)

// runAtBothWidths runs test in a browser of each width.
func runAtBothWidths(t *testing.T, test func(t *testing.T, b browser)) {
	for _, width := range []int64{desktopWidth, phoneWidth} {
		t.Run(fmt.Sprint("width=", width), func(t *testing.T) {
			t.Parallel()
			b := startBrowser(t)
			b.runActions(chromedp.EmulateViewport(width, windowHeight))
			test(t, b)
			assert.True(t, b.evaluateCondition("document.documentElement.scrollWidth <= innerWidth"), "the page overflows the window")
		})
	}
}

// isInView reports whether the result of query lies within the window, and nothing covers or clips its center.
func (b browser) isInView(query string) bool {
	b.t.Helper()
	return b.evaluateCondition(fmt.Sprintf(`((element, box = element.getBoundingClientRect()) =>
		box.left >= 0 && box.right <= innerWidth && box.top >= 0 && box.bottom <= innerHeight &&
		element.contains(document.elementFromPoint(box.x + box.width / 2, box.y + box.height / 2)))(%s)`, query))
}

func (b browser) getCenter(query string) [2]float64 {
	b.t.Helper()
	center, err := chromedp.Run(b.ctx, chromedp.Evaluate[[2]float64](
		"((box) => [box.x + box.width / 2, box.y + box.height / 2])("+query+".getBoundingClientRect())"))
	require.NoError(b.t, err)
	return center
}

func formatCheckboxQuery(id callkernel.CallID) string {
	return fmt.Sprintf(`document.querySelector("[aria-label='Select call %s']")`, id)
}

// failCharges returns the ids newest first, as the page lists them.
func (d *deployment) failCharges(count int) []callkernel.CallID {
	ids := make([]callkernel.CallID, count)
	for index := range ids {
		ids[count-1-index] = d.failCharge("decline")
	}
	return ids
}

func TestRedriveOutcomeStartsWithItsCountsAndRefusals(t *testing.T) {
	t.Parallel()
	runAtBothWidths(t, func(t *testing.T, b browser) {
		d := startDeployment(t)
		refused := d.failCharges(pageSize)[pageSize/2]
		b.runActions(chromedp.Navigate(d.startUI() + "&view=calls&state=failed"))
		b.clickLabel("Select 25 with declined")
		b.clickLabel("Re-drive 25 calls")
		d.runCLI(0, "purge", refused.String(), "--yes")
		b.saveWindowScreenshot("confirmation")
		assert.True(t, b.isInView(`document.querySelector("dialog h2")`) && b.isInView(formatLabelQuery("Confirm re-drive")))
		b.clickLabel("Confirm re-drive")
		b.waitForText(refused.String() + " was refused")
		b.saveWindowScreenshot("outcome")
		assert.True(t, b.isInView(formatLabelQuery(refused.String())) && b.isInView(formatLabelQuery("Close")))
		require.True(t, b.hasText("24 re-driven, 1 refused"))
		assert.True(t, b.isInView(`document.querySelector("dialog strong")`))
	})
}

func TestSelectingACallMovesNoRowAndShowsTheButton(t *testing.T) {
	t.Parallel()
	runAtBothWidths(t, func(t *testing.T, b browser) {
		d := startDeployment(t)
		ids := d.failCharges(pageSize)
		b.runActions(chromedp.Navigate(d.startUI() + "&view=calls&state=failed"))
		b.waitForCallIDs(ids...)
		checkbox := formatCheckboxQuery(ids[pageSize/2])
		b.evaluateCondition(checkbox + `.scrollIntoView({block: "center"})`)
		// The browser would compensate for a shift by scrolling, but not at the top of the page.
		b.evaluateCondition(`document.documentElement.style.overflowAnchor = "none"`)
		center := b.getCenter(checkbox)
		b.runActions(chromedp.MouseClickXY(center[0], center[1]))
		b.waitForCondition(`/paused/.test(document.body.innerText)`)
		b.saveWindowScreenshot("selection")
		assert.Equal(t, center, b.getCenter(checkbox))
		assert.True(t, b.isInView(formatLabelQuery("Re-drive 1 call")))
	})
}

func TestListUnderThePointerShowsItsAge(t *testing.T) {
	t.Parallel()
	b, d := startBrowser(t), startDeployment(t)
	failed, running := d.failCharge("decline"), d.startBlockedCharge("block")
	b.runActions(chromedp.Navigate(d.startUI() + "&view=calls&state=all"))
	b.waitForCallIDs(running, failed)
	center := b.getCenter(`document.querySelector("td:nth-child(2)")`)
	b.runActions(chromedp.MouseClickXY(center[0], center[1]))
	d.web.WaitCancel(d.web.Cancel(running))
	b.waitForCondition(`/paused.* [\d.]+ s old/.test(document.body.innerText)`)
	b.saveWindowScreenshot("age")
	assert.True(t, b.isInView(`document.querySelector("[role=status]")`))
	b.runActions(chromedp.MouseClickXY(1, 1))
	b.waitForCondition(`document.querySelector("td .badge").innerText === "cancelled" && !/paused/.test(document.body.innerText)`)
}

func TestSelectionAndPageOutlastPagingAndNavigation(t *testing.T) {
	t.Parallel()
	b, d := startBrowser(t), startDeployment(t)
	ids := d.failCharges(pageSize + 2)
	b.runActions(chromedp.Navigate(d.startUI() + "&view=calls&state=failed"))
	b.waitForCallIDs(ids[:pageSize]...)
	b.evaluateCondition(formatCheckboxQuery(ids[0]) + ".click()")
	b.clickLabel("Next")
	b.waitForCallIDs(ids[pageSize:]...)
	b.evaluateCondition(formatCheckboxQuery(ids[pageSize]) + ".click()")
	require.True(t, b.hasText("Re-drive 2 calls"))
	b.clickLabel(ids[pageSize].String())
	b.waitForText("Timeline")
	b.evaluateCondition("history.back()")
	b.waitForCallIDs(ids[pageSize:]...)
	assert.True(t, b.evaluateCondition(formatCheckboxQuery(ids[pageSize])+".checked"))
	b.clickLabel("Previous")
	b.waitForCallIDs(ids[:pageSize]...)
	assert.True(t, b.evaluateCondition(formatCheckboxQuery(ids[0])+".checked"))
	b.clickLabel("Re-drive 2 calls")
	b.clickLabel("Confirm re-drive")
	b.waitForText("2 re-driven")
	for index, id := range ids {
		assert.Equal(t, index%pageSize != 0, d.web.GetStatus(id).RedrivenAs.IsZero())
	}
	b.clickLabel("Close")
	b.clickLabel("Select ")
	b.clickLabel("Clear")
	assert.False(t, b.evaluateCondition(formatLabelQuery("Re-drive")))
}

func TestUnusableTokenKeepsTheForm(t *testing.T) {
	t.Parallel()
	runAtBothWidths(t, func(t *testing.T, b browser) {
		location, token, _ := strings.Cut(startDeployment(t).startUI(), "#token=")
		b.runActions(chromedp.Navigate(location))
		for _, test := range [][2]string{{"a%00b", "control character"}, {strings.Repeat("a", 100_000), "too long"}, {"“" + token + "”", "curly quote"}} {
			b.openRoute("token=" + test[0])
			b.waitForText(test[1])
			assert.True(t, b.isInView(`document.querySelector("#login input")`))
		}
		b.runActions(chromedp.Reload())
		b.waitForText("curly quote")
		b.saveWindowScreenshot("token")
		b.runActions(chromedp.SendKeys(chromedp.CSS("#login input"), token+"\n"))
		b.waitForText("3 of 3 instances answer")
	})
}

func TestLongLabelsAreShortened(t *testing.T) {
	t.Parallel()
	runAtBothWidths(t, func(t *testing.T, b browser) {
		d := startDeployment(t)
		var labels []callkernel.CallOption
		for index := range 8 {
			labels = append(labels, callkernel.WithLabel(fmt.Sprint("label", index), strings.Repeat("W", 1024)))
		}
		id := d.web.WaitForState(kerneltest.Call(d.web, chargeMethod, "decline", labels...), callkernel.StateFailed).CallID
		d.failCharge("decline")
		b.runActions(chromedp.Navigate(d.startUI() + "&call=" + id.String()))
		b.waitForText("label7=")
		b.saveScreenshot("call")
		assert.True(t, b.evaluateCondition(`document.querySelector("dd[data-key=Labels]").offsetHeight < 500`))
		b.clickLabel("label7=")
		b.waitForCallIDs(id)
		b.saveScreenshot("list")
		assert.True(t, b.evaluateCondition(`document.querySelector("tr:last-child").offsetHeight < 250`))
	})
}

func TestPagePurgesByLabelAndByID(t *testing.T) {
	t.Parallel()
	runAtBothWidths(t, func(t *testing.T, b browser) {
		d, label := startDeployment(t), callkernel.WithLabel("customer", "c=17")
		booked := d.web.WaitForState(kerneltest.Call(d.web, bookMethod, "ok", label), callkernel.StateDone).CallID
		d.web.WaitForState(kerneltest.Call(d.web, chargeMethod, "decline", label), callkernel.StateFailed)
		other := d.failCharge("decline")
		// The children are calls of a service that the page does not show.
		b.runActions(chromedp.Navigate(startUI(t, d.addFlags([]string{"ui", "--service=web"})...) + "&view=calls&state=done&label=customer=c=17"))
		b.waitForCallIDs(booked)
		b.saveWindowScreenshot("list")
		b.clickLabel("Purge label")
		b.waitForText("4 calls and 4 runs")
		assert.True(t, b.hasText("can no longer be re-driven: 1"))
		b.saveWindowScreenshot("confirmation")
		assert.False(t, d.getTrace(booked).Caller.Purged)
		b.clickLabel("Confirm purge")
		b.waitForText("Purged: 4 calls and 4 runs.")
		trace := d.getTrace(booked)
		assert.True(t, trace.Caller.Purged && trace.Callee.Purged && !d.getTrace(other).Caller.Purged)

		b.openRoute("view=calls&label=custmer=c-17")
		b.waitForText("None.")
		b.clickLabel("Purge label")
		b.waitForText("the newest calls have no labels")
		assert.False(t, b.evaluateCondition(formatLabelQuery("Confirm purge")))

		d.stopNode(d.payments)
		b.runActions(chromedp.Navigate(startUI(t, d.addFlags([]string{"ui", "--timeout=1s"})...) + "&call=" + other.String()))
		b.waitForText("Purge call")
		b.saveWindowScreenshot("call")
		b.clickLabel("Purge call")
		b.clickLabel("Confirm purge")
		b.waitForText("The purge is incomplete")
		assert.True(t, b.evaluateCondition(`document.querySelector("dialog").innerText.includes("payments-1: ")`))
		b.saveWindowScreenshot("incomplete")
		b.clickLabel("Close")
		b.waitForText("Repeat purge")
	})
}

func TestPageOfOneNodeRefusesAPurge(t *testing.T) {
	t.Parallel()
	b, d := startBrowser(t, chromedp.IgnoreCertErrors), startListedNodes(t)
	b.runActions(chromedp.Navigate("https://" + d.adminAddresses[0] + "/#view=calls&label=customer=c-17&token=" + testToken))
	b.clickLabel("Purge label")
	b.waitForText("this page reaches only one node")
	assert.False(t, b.evaluateCondition(formatLabelQuery("Confirm purge")))
}
