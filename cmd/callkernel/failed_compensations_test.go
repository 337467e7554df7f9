package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStatusReportsFailedCompensationUntilItIsCancelled(t *testing.T) {
	t.Parallel()
	d := startShipping(t, "decline")
	d.runCLI(0, "cancel", d.startSleepingShipment().String())
	d.waitForOutput("failed compensations: 1", "status")
	refunds := d.listCallIDs("--method=payments.refund", "--state=failed")
	require.Len(t, refunds, 1)
	d.waitForOutput(refunds[0].String(), "status")
	d.runCLI(0, "cancel", refunds[0].String())
	require.NotContains(t, d.runCLI(0, "status").stdout, "failed compensations")
}
