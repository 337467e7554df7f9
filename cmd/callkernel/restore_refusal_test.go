package main

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/archive"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/servicewide"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestRestoreInPlaceOfAnotherTimeStopsNoInstance(t *testing.T) {
	d := startLossDeployment(t, 3, 1)
	d.loseDisks()
	d.restoreInPlace()

	options := callkernel.RecoverOptions{Restore: &base.RestoreOptions{At: time.Now()}}
	kerneltest.WaitUntil(t, "the leader refuses to stop the instance", func() bool {
		d.waitForOutput(`"started": true`, "status", "-i", "payments.0", "--json")
		return slices.ContainsFunc(d.nodes, func(node *callkernel.Node) bool {
			_, err := node.RecoverInstance(t.Context(), "payments.0", options)
			return err != nil && strings.Contains(err.Error(), "the instance is running")
		})
	})
	result := d.runCLI(exitUsage, "restore", "-s", "payments", "--in-place", "--at", archive.FormatTime(options.Restore.At))
	assert.Contains(t, result.stderr, "never replaces a replica")
}

func TestRepeatedRestoreInPlaceReadsSiblingOfAnotherTime(t *testing.T) {
	d := startLossDeployment(t, 6, 2)
	d.loseInstance("payments.0")
	d.waitForOutput(`"started": true`, "status", "-i", "payments.1", "--json")
	first := d.restoreInPlace()
	require.NotEmpty(t, first.Calls)

	d.loseInstance("payments.1")
	d.waitForOutput(`"started": true`, "status", "-i", "payments.0", "--json")
	args := []string{"restore", "-s", "payments", "--in-place", "--timeout=10s", "--allow-earlier", "--at", archive.FormatTime(time.Now())}
	second := decodeOutput[servicewide.RestoreReport](d.deployment, 0, args...)
	repeated := decodeOutput[servicewide.RestoreReport](d.deployment, 0, args...)
	assert.Equal(t, second.Calls, repeated.Calls)
	assert.Equal(t, first.Calls, repeated.EarlierCalls)
}
