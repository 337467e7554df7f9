package main

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

func TestOnlyItsIDCancelsCompensation(t *testing.T) {
	t.Parallel()
	d := startShipping(t, "block")
	id := d.startSleepingShipment()
	d.runCLI(0, "cancel", "--state=open", "--yes")
	d.web.WaitForState(id, callkernel.StateCancelled)
	d.waitForOutput("payments.refund", "calls", "list")
	refunds := d.listCallIDs("--method=payments.refund")
	require.Len(t, refunds, 1)

	assert.Contains(t, d.runCLI(0, "cancel", "--state=open", "--yes").stderr, "were skipped: 1")
	require.False(t, d.booking.GetStatus(refunds[0]).CancelRequested)
	d.runCLI(0, "cancel", refunds[0].String())
	d.booking.WaitForState(refunds[0], callkernel.StateCancelled)
}
