package main

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestEmptyUnconfirmedDatabaseDeniesNoCall(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	id := d.startBlockedCharge("block")
	for _, node := range d.Nodes {
		d.stopNode(node)
	}
	d.web.Config.Path += ".empty"
	d.web.Start()
	for _, args := range [][]string{{"calls", "list"}, {"calls", "show", id.String()}, {"cancel", id.String()}} {
		output := captureCommand(t, slices.Concat(d.flags, args, []string{"--service=web"})...)
		assert.NotZero(t, output.exitCode, args)
		assert.Contains(t, output.stderr, "the database is unconfirmed", args)
	}
}

func TestBackupRefusesEmptyUnconfirmedDatabase(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	for _, node := range d.Nodes {
		d.stopNode(node)
	}
	d.web.Config.Path += ".empty"
	d.web.Start()
	destination := filepath.Join(t.TempDir(), "backup.db")
	output := captureCommand(t, "backup", "--database", d.web.Config.Path, destination)
	assert.NotZero(t, output.exitCode)
	assert.Contains(t, output.stderr, "is new and unconfirmed")
	assert.NoFileExists(t, destination)
}
