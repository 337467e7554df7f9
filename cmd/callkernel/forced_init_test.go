package main

import (
	"context"
	"fmt"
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

func TestForcedInitConfirmsListedNodesWhilePeerIsSilent(t *testing.T) {
	t.Parallel()
	for _, settings := range []string{"instances: 2", "replicas: 1", "replicas: 2"} {
		t.Run(settings, func(t *testing.T) {
			t.Parallel()
			root := t.TempDir()
			directoryFile, stem := filepath.Join(root, "directory.yaml"), filepath.Join(root, "services", "trucks")
			content := "services: [{name: trucks, " + settings + "}]\ninstances:\n"
			for _, name := range []string{"trucks-1", "trucks-2", "web-1"} {
				content += fmt.Sprintf("- {name: %s, service: %s, address: %q}\n", name, name[:len(name)-2], kerneltest.ReserveAddress(t))
			}
			require.NoError(t, os.WriteFile(directoryFile, []byte(content), 0o600))
			for _, args := range [][]string{{"certs", "init"}, {"certs", "service", "trucks"}} {
				require.Zero(t, captureCommand(t, append(args, "--certs-dir", root)...).exitCode)
			}
			directory, err := callkernel.LoadDirectory(directoryFile)
			require.NoError(t, err)
			files := &callkernel.TLSConfig{CAFile: filepath.Join(root, "ca.crt"), CertFile: stem + ".crt", KeyFile: stem + ".key"}
			var nodes []*callkernel.Node
			for _, name := range []string{"trucks-1", "trucks-2"} {
				node, err := callkernel.OpenNode(t.Context(), callkernel.NodeConfig{
					Name: name, Service: "trucks", DataDirectory: t.TempDir(), Directory: directory, TLS: files,
					Logger: slog.New(slog.DiscardHandler), Setup: func(context.Context, *callkernel.Kernel) error { return nil },
				})
				require.NoError(t, err)
				t.Cleanup(func() { assert.NoError(t, node.ShutdownForRestart(t.Context())) })
				nodes = append(nodes, node)
			}
			output := captureCommand(t, "init", "trucks", "--force", "-d", directoryFile, "--ca", files.CAFile, "--cert", files.CertFile, "--timeout", "1m")
			require.Zero(t, output.exitCode, output.stderr)
			kerneltest.WaitUntil(t, "both instances are active", func() bool {
				activeCount := 0
				for _, k := range append(nodes[0].ListKernels(), nodes[1].ListKernels()...) {
					if stats, err := k.GetStats(t.Context()); err == nil && stats.Mode == callkernel.ModeActive {
						activeCount++
					}
				}
				return activeCount == 2
			})
		})
	}
}
