package main

import (
	"context"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

const forceAdvice = `run "callkernel force payments.0"`

func (d *nodeDeployment) restartNode(index int, change func(*callkernel.NodeConfig)) {
	config := d.nodes[index].Config()
	d.stopAtOnce(index)
	change(&config)
	d.startNode(index, config)
}

func TestStatusSaysWhatToDoWithoutMajority(t *testing.T) {
	t.Parallel()
	d := startListedNodes(t)
	d.waitForStatus(0, hasCopies(3))
	d.stopAtOnce(1)
	d.stopAtOnce(2)
	const unresponsiveDuration = "No answer from payments-1 and payments-2. Start each with its disk"
	assert.Contains(t, d.waitForOutput(unresponsiveDuration, "status"), forceAdvice)
	d.waitForOutput(unresponsiveDuration, "status", "--address", d.adminAddresses[0])
	assert.Equal(t, "ok\n", d.fetchPath(0, "/servez"))
	kerneltest.WaitUntil(t, "the node is not ready", func() bool { return d.fetchPath(0, "/readyz") == "not_ready\n" })

	for _, index := range []int{1, 2} {
		d.restartNode(index, func(config *callkernel.NodeConfig) { config.DataDirectory = t.TempDir() })
	}
	output := d.waitForOutput("The data on payments-1 and payments-2 is lost", "status")
	assert.Contains(t, output, forceAdvice)
	assert.NotContains(t, output, "network")

	for index := range d.nodes {
		d.stopAtOnce(index)
	}
	d.waitForOutput("3 of the 3 nodes do not answer, and no other has the instance. Start them with their disks", "status")
}

func TestPageSaysWhatToDoWithoutMajority(t *testing.T) {
	t.Parallel()
	b, d := startBrowser(t), startListedNodes(t)
	d.waitForStatus(0, hasCopies(3))
	d.stopAtOnce(1)
	d.stopAtOnce(2)
	b.runActions(chromedp.Navigate(d.startUI()))
	b.waitForText("Start each with its disk")
	require.True(t, b.hasText("callkernel force payments.0"))
}

func TestStatusNamesSetupThatHasNotReturned(t *testing.T) {
	t.Parallel()
	d := startListedNodes(t)
	d.waitForStatus(0, hasCopies(3))
	for index := range d.nodes {
		d.restartNode(index, func(config *callkernel.NodeConfig) {
			config.Setup = func(ctx context.Context, _ *callkernel.Kernel) error {
				<-ctx.Done()
				return ctx.Err()
			}
		})
	}
	d.waitForOutput("NodeConfig.Setup has not returned", "status")
}
