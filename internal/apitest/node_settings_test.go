package apitest_test

import (
	"context"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

func TestNodeWithAMistypedInstanceCountReportsItAndRejoinsOnAnEmptyDisk(t *testing.T) {
	s := newNodeService(t, 3, callkernel.Service{Instances: 3, Keyed: true})
	correct, log := s.configs[2], &logMatcher{text: "other settings for the service"}
	mistyped, err := callkernel.NewDirectoryWithServices(
		[]callkernel.Service{{Name: "payments", Instances: 4, Keyed: true}}, correct.Directory.ListInstances()...)
	require.NoError(t, err)
	s.configs[2].Directory, s.configs[2].Logger = mistyped, slog.New(slog.NewTextHandler(log, nil))
	s.startAllNodes()
	s.waitUntil("the node reports the mismatch", log.hasMatch.Load)
	ended, cancel := context.WithCancel(s.ctx)
	cancel()
	require.NoError(t, s.nodes[2].ShutdownForRestart(ended))
	_, err = callkernel.OpenNode(s.ctx, correct)
	require.ErrorContains(t, err, `set "instances: 4"`)
	require.ErrorContains(t, err, "an empty disk accepts this directory")
	correct.DataDirectory = t.TempDir()
	s.configs[2] = correct
	s.startNode(2)
	require.Equal(t, 1, s.chargeAmount(2, "key", 1))
}
