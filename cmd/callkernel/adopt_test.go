package main

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

func TestAdoptRenewsChecksums(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	node := d.payments
	node.Exec("CREATE TABLE amounts_1500 (cents)")
	assert.Contains(t, d.runCLI(exitFailure, "adopt", "--database", node.Config.Path).stderr, "open in another kernel")
	node.Stop()
	content, err := os.ReadFile(node.Config.Path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(node.Config.Path, bytes.ReplaceAll(content, []byte("amounts_1500"), []byte("amounts_9500")), 0o600))
	require.ErrorIs(t, node.Open(), callkernel.ErrCorrupt)

	d.runCLI(0, "adopt", "--database", node.Config.Path)
	node.Start()
	assert.Zero(t, node.QueryInt("SELECT count(*) FROM amounts_9500"))
}
