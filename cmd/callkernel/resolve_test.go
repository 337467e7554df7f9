package main

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestResolveRefusesCallThatCalleeRunsUnlessForced(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	id := d.startBlockedCharge("block")
	d.stopNode(d.web)
	_, err := callkernel.Recover(d.Context, d.web.Config, callkernel.RecoverOptions{Timeout: kerneltest.Timeout, Force: true})
	require.NoError(t, err)
	d.web.Start()

	assert.Contains(t, d.runCLI(exitUsage, "resolve", id.String(), "--state=pending").stderr, "its callee has received it")
	assert.Equal(t, callkernel.StateInDoubt, d.web.GetStatus(id).State)
	d.runCLI(0, "resolve", id.String(), "--state=failed", "--force")
	assert.Equal(t, callkernel.StateFailed, d.web.GetStatus(id).State)
}
