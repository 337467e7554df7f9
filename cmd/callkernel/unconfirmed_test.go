package main

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

func TestUnconfirmedDatabaseDeniesNoCallUntilConfirm(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	d.startBlockedCharge("first")
	snapshot := d.web.TakeDiskSnapshot()
	id := d.startBlockedCharge("block")
	for _, node := range d.Nodes {
		d.stopNode(node)
	}
	d.web.RollBackDisk(snapshot)
	d.web.Start()
	for _, args := range [][]string{{"calls", "list"}, {"calls", "show", id.String()}, {"cancel", id.String()}} {
		output := captureCommand(t, slices.Concat(d.flags, args, []string{"--service=web"})...)
		assert.NotZero(t, output.exitCode, args)
		assert.Contains(t, output.stderr, "the database is unconfirmed", args)
	}
	d.runCLI(exitUsage, "confirm", "web-9")
	assert.Contains(t, d.runCLI(exitUnreachable, "confirm", "payments-1").stderr, "connection refused")
	assert.Equal(t, "Instance web-1 is active.\n", d.runCLI(0, "confirm", "web-1").stdout)
	assert.Len(t, d.listCallIDs("--service=web"), 1)
}

func TestBackupRefusesEmptyUnconfirmedDatabase(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	d.startBlockedCharge("block")
	d.stopNode(d.web)
	d.web.Config.Path += ".empty"
	require.ErrorIs(t, d.web.OpenAndGetFence(), callkernel.ErrFenced)
	destination := filepath.Join(t.TempDir(), "backup.db")
	output := captureCommand(t, "backup", "--database", d.web.Config.Path, destination)
	assert.NotZero(t, output.exitCode)
	assert.Contains(t, output.stderr, "is new and unconfirmed")
	assert.NoFileExists(t, destination)
}
