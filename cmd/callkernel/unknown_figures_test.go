package main

import (
	"fmt"
	"slices"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestLagOfKilledLeaderIsUnknown(t *testing.T) {
	t.Parallel()
	d := startListedNodes(t)
	killed := d.waitForStatus(0, hasCopies(3))[0].Replica.Leader
	for index := range 20 {
		_, err := chargeMethod.SubmitAndWait(t.Context(), d.nodes[0], fmt.Sprint(index), "ok")
		require.NoError(t, err)
	}
	d.stopAtOnce(d.findNode(killed))
	replica := d.waitForStatus(exitUnhealthy, hasCopies(2))[0].Replica
	member := replica.Members[slices.IndexFunc(replica.Members, func(member callkernel.MemberStats) bool { return member.Node == killed })]
	assert.Zero(t, member.LagEntries)
	assert.Regexp(t, ` 2/3 +(\?|>=\d) `, d.runCLI(exitUnhealthy, "status").stdout)
	assert.Regexp(t, killed+` +voter +- +- +- +The replica does not respond`, d.runCLI(exitUnreachable, "replicas").stdout)
	assert.NotContains(t, d.fetchPath(d.findNode(replica.Leader), "/metrics"), `lag_entries{instance_name="payments.0",replica_node="`+killed)

	b := startBrowser(t)
	b.runActions(chromedp.Navigate(d.startUI() + "&service=payments"))
	b.waitForCondition(`/2 of 3\s+(\?|≥ \d)\s/.test(document.body.innerText)`)
}

func TestDoneCallWhoseCalleeIsNotSelectedSaysSo(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	id := kerneltest.Call(d.web, chargeMethod, "ok")
	d.web.WaitForState(id, callkernel.StateDone)
	const expected = "finished, according to its caller; payments-1 was not asked"
	require.Contains(t, d.runCLI(0, "calls", "show", id.String(), "--address", d.getAdminAddress(d.web)).stdout, expected)

	b := startBrowser(t)
	b.runActions(chromedp.Navigate(startUI(t, d.addFlags([]string{"ui", "--service=web"})...) + "&call=" + id.String()))
	b.waitForText(expected)
	assert.False(t, b.hasText("no record of its effect"))
}
