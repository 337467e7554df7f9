package main

import (
	"context"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

var quoteMethod = callkernel.NewMethod[int, int]("payments", "quote")

// startExhaustedLimit returns a call that waits at the callee for the next permit, and one that waits in its caller's backlog.
func startExhaustedLimit(t *testing.T) (d *deployment, queued, backlogged callkernel.CallID) {
	d = newDeployment(t, "web-1", "payments-1")
	d.web, d.payments = d.Nodes[0], d.Nodes[1]
	d.payments.Register = func(k *callkernel.Kernel) {
		d.registerHandlers(k)
		quoteMethod.HandleTx(k, func(context.Context, *callkernel.Tx, int) (int, error) { return 0, nil },
			callkernel.WithSharedRateLimit("provider", 1, time.Hour))
	}
	d.Start()
	_, err := kerneltest.CallAndWait(d.web, quoteMethod, 0)
	require.NoError(t, err)
	queued = kerneltest.Call(d.web, quoteMethod, 1, callkernel.WithPriority(7), callkernel.WithFairnessKey(markupText))
	d.web.Update(func(ctx context.Context, tx *callkernel.Tx) (err error) {
		for index := 0; index < 2000 && err == nil; index++ {
			backlogged, err = quoteMethod.Call(ctx, tx, index)
		}
		return err
	})
	return d, queued, backlogged
}

func TestCommandsShowWhyCallsWaitForARateLimit(t *testing.T) {
	t.Parallel()
	d, queued, backlogged := startExhaustedLimit(t)
	output := d.waitForOutput("waits on payments-1 for a permit of the rate limit provider of 1 per 1h0m0s", "calls", "show", queued.String())
	assert.Regexp(t, `priority +7\n`, output)
	assert.Contains(t, output, escapeText(markupText))
	d.waitForOutput("runs wait on payments-1 for the rate limit provider", "calls", "show", backlogged.String())
	d.waitForOutput("Rate limit provider of payments: 1 per 1h0m0s on 1 instances, where ", "status")
}

func TestPageShowsRateLimitsAndPrecedence(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	d, queued, _ := startExhaustedLimit(t)
	b.runActions(chromedp.Navigate(d.startUI() + "&service=payments"))
	b.waitForText("1 per 1 h")
	b.saveScreenshot("rate-limits")
	b.openRoute("call=" + queued.String())
	b.waitForText("for a permit of the rate limit provider")
	b.waitForText("Fairness key")
}
