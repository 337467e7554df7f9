package archive_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestIdleTimeBeforeLostDiskStaysRestorable(t *testing.T) {
	s := newTestService(t, 1)
	s.configs[0].Development = false
	s.startNodes()
	kerneltest.InitService(s.ctx, t, s.nodes[0], s.configs[0].Directory)
	s.insertArchivedRow()
	s.insertArchivedRow()
	s.stopNodes()
	reader, err := s.openReader()
	require.NoError(t, err)
	idleUntil := reader.GetLatestMarkTime(instanceName)
	s.requireRowCount(2, idleUntil)

	s.configs[0].DataDirectory = t.TempDir()
	s.startNodes()
	_, err = s.nodes[0].CreateSuccessor(s.ctx, instanceName, callkernel.SuccessorOptions{})
	require.NoError(t, err)
	for range 2 {
		s.waitUntilArchived()
		s.requireRowCount(2, idleUntil)
		s.stopNodes()
		s.startNodes()
	}
	s.requireRowCount(0, time.Time{})
}
