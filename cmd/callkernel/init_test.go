package main

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestInitCreatesInstancesOfDiscoveredService(t *testing.T) {
	t.Parallel()
	root, address := t.TempDir(), kerneltest.ReserveAddress(t)
	directoryFile := filepath.Join(root, "directory.yaml")
	require.NoError(t, os.WriteFile(directoryFile, []byte(`services: [{name: trucks, instances: 2, replicas: 1, dns: "`+address+`"}]`), 0o600))
	for _, args := range [][]string{{"certs", "init"}, {"certs", "service", "trucks"}} {
		output := captureCommand(t, append(args, "--certs-dir", root)...)
		require.Zero(t, output.exitCode, output.stderr)
	}
	files := &callkernel.TLSConfig{
		CAFile:   filepath.Join(root, "ca.crt"),
		CertFile: filepath.Join(root, "services", "trucks.crt"),
		KeyFile:  filepath.Join(root, "services", "trucks.key"),
	}
	args := []string{"init", "trucks", "--directory", directoryFile, "--ca", files.CAFile, "--cert", files.CertFile}
	output := captureCommand(t, append(args, "--timeout", "500ms")...)
	assert.NotZero(t, output.exitCode)
	assert.Contains(t, output.stderr, "context deadline exceeded; ")

	directory, err := callkernel.LoadDirectory(directoryFile)
	require.NoError(t, err)
	node, err := callkernel.OpenNode(t.Context(), callkernel.NodeConfig{
		Name: "first", Service: "trucks", DataDirectory: t.TempDir(), Directory: directory, ListenAddress: address, TLS: files,
		Logger: slog.New(slog.DiscardHandler), Setup: func(context.Context, *callkernel.Kernel) error { return nil },
	})
	require.NoError(t, err)
	defer func() { assert.ErrorIs(t, node.Shutdown(t.Context()), callkernel.ErrReplicasNeeded) }()
	for range 2 {
		output = captureCommand(t, append(args, "--timeout", "1m")...)
		require.Zero(t, output.exitCode, output.stderr)
		assert.Equal(t, "Service trucks has its 2 instances.\n", output.stdout)
		assert.Len(t, node.GetStats().Replicas, 2)
	}
}
