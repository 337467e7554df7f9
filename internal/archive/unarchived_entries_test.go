package archive_test

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// beginOutage starts the nodes and makes the archive fail. It returns a time at which the instance has two rows, of which one is archived.
func (s *testService) beginOutage() time.Time {
	s.startNodes()
	s.insertArchivedRow()
	s.store.isFull.Store(true)
	return s.insertRow(10)
}

// requireNoGap ends the outage of beginOutage, whose result is at.
func (s *testService) requireNoGap(at time.Time) {
	s.t.Helper()
	s.store.isFull.Store(false)
	s.waitUntilArchived()
	s.requireRowCount(2, at)
	s.requireRowCount(s.rowCount, time.Time{})
	assert.Len(s.t, s.buildInventory().Periods, 1)
}

// readLogFiles returns the content of the two files of each node's replication log.
func (s *testService) readLogFiles() (contents [][]byte) {
	for _, config := range s.configs {
		require.NoError(s.t, filepath.WalkDir(config.DataDirectory, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && (entry.Name() == "log-0" || entry.Name() == "log-1") {
				content, err := os.ReadFile(path)
				contents = append(contents, content)
				return err
			}
			if errors.Is(err, fs.ErrNotExist) {
				return nil
			}
			return err
		}))
	}
	require.Len(s.t, contents, 2*len(s.configs))
	return contents
}

// waitUntilLogFilesAreReused calls step until a rotation has overwritten each file twice, which changes the checksum of its first batch.
func (s *testService) waitUntilLogFilesAreReused(step func()) {
	const checksumBytes = 8
	for range 2 {
		previous := s.readLogFiles()
		s.waitUntil("each file of the logs is reused", func() bool {
			step()
			for index, content := range s.readLogFiles() {
				if len(content) < checksumBytes || bytes.HasPrefix(previous[index], content[:checksumBytes]) {
					return false
				}
			}
			return true
		})
	}
}

func (s *testService) enableSecureDelete() {
	s.adjustLimits = func(limits *base.Limits) {
		limits.Replication.ErasureInterval, limits.Replication.HeartbeatInterval = 100*time.Millisecond, 50*time.Millisecond
	}
	for index := range s.configs {
		config, setUp := &s.configs[index], s.configs[index].Setup
		config.SecureDelete, config.Setup = true, func(ctx context.Context, k *callkernel.Kernel) error {
			greet.Handle(k, handleGreeting)
			return setUp(ctx, k)
		}
	}
}

func (s *testService) hasLogFileWith(text string) bool {
	return slices.ContainsFunc(s.readLogFiles(), func(content []byte) bool { return bytes.Contains(content, []byte(text)) })
}

func TestUnarchivedEntriesSurviveRotationsAndRestart(t *testing.T) {
	s := newTestService(t, 3)
	s.adjustLimits = func(limits *base.Limits) {
		limits.Replication.RotationBytes, limits.Replication.HeartbeatInterval = 16<<10, 50*time.Millisecond
		limits.Replication.BatchBytes = 1 // Each commit then takes a block of each log.
	}
	during := s.beginOutage()
	s.waitUntilLogFilesAreReused(func() { s.insertRow(10) })
	s.stopNodes()
	s.startNodes()
	s.requireNoGap(during)
}

func TestUnarchivedEntriesSurviveErasureAndRestart(t *testing.T) {
	s := newTestService(t, 3)
	s.enableSecureDelete()
	during := s.beginOutage()
	s.waitUntilLogFilesAreReused(func() { s.insertRow(10) })
	s.stopNodes()
	s.startNodes()
	s.requireNoGap(during)
}

func TestUnarchivedEntriesAreErasedAfterPurgeOrUpload(t *testing.T) {
	for name, isPurged := range map[string]bool{"purge": true, "upload": false} {
		t.Run(name, func(t *testing.T) {
			const address = "ada@example.com"
			s := newTestService(t, 3)
			s.enableSecureDelete()
			s.beginOutage()
			s.greetCustomer(address)
			s.waitUntil("a log has the address", func() bool { return s.hasLogFileWith(address) })
			if isPurged {
				s.purgeCustomer(address)
			} else {
				s.store.isFull.Store(false)
			}
			s.waitUntil("no log has the address", func() bool { return !s.hasLogFileWith(address) })
		})
	}
}

func TestUnarchivedEntriesReachNewReplicas(t *testing.T) {
	s := newTestService(t, 3)
	s.adjustLimits = func(limits *base.Limits) {
		limits.CheckpointPages, limits.Replication.SliceBytes, limits.Replication.HeartbeatInterval = 16, 16<<10, 50*time.Millisecond
	}
	during := s.beginOutage()
	s.insertRow(256 << 10) // A large commit has part files.
	for index := range s.nodes {
		kerneltest.ShutDownAtOnce(t, s.nodes[index].ShutdownForRestart)
		s.configs[index].DataDirectory = t.TempDir()
		s.startNodes()
		s.waitUntil("the new replica is a current voter", func() bool {
			s.insertRow(10)
			runner, _ := s.waitForRunner()
			replaced := s.nodes[index].GetStats().Replicas
			return len(replaced) == 1 && replaced[0].HasData && runner.GetStats().Replicas[0].Copies == len(s.nodes)
		})
	}
	s.stopNodes()
	s.startNodes()
	s.requireNoGap(during)
}
