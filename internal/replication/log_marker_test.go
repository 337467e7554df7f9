package replication

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/system"
)

func TestSoleVoterRefusesZeroedLastCommitWithoutRestartProof(t *testing.T) {
	directory, _ := buildDirectoryAfterPowerLoss(t)
	path := filepath.Join(directory, logFileNames[1])
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	hasNoRecord := func(offset int) bool { return recordKind(content[offset+batchHeaderBytes]) == recordPadding }
	end := len(content)
	start := bytes.LastIndex(content, []byte(batchMagic)) - magicOffset
	for hasNoRecord(start) {
		start, end = bytes.LastIndex(content[:start], []byte(batchMagic))-magicOffset, start
	}
	clear(content[start:end])
	require.NoError(t, os.WriteFile(path, content, base.FileMode))
	_, err = openSoleVoterLog(t, directory, func(*Options) {})
	require.Equal(t, base.CodeCorrupt, base.GetCode(err))
	require.ErrorContains(t, err, "callkernel adopt")
}

func TestSoleVoterKeepsCommitWhoseMarkerIsTorn(t *testing.T) {
	directory, _ := buildDirectoryAfterPowerLoss(t)
	path := filepath.Join(directory, logFileNames[1])
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	flipFileBit(t, path, bytes.LastIndex(content, []byte(batchMagic)))
	openSoleVoter(t, directory).requireRow()
}

func TestFailedMarkerIsRepeatedWithoutItsBatch(t *testing.T) {
	var remainingSyncCount atomic.Int32
	directory := t.TempDir()
	node, err := openSoleVoterLog(t, directory, func(options *Options) {
		options.Environment.FileSystem = system.NewFileSystem(base.FileHooks{BeforeSync: func(path string) error {
			if filepath.Base(path) == logFileNames[1] && remainingSyncCount.Add(-1) == 0 {
				return syscall.EIO
			}
			return nil
		}})
	})
	require.NoError(t, err)
	startSoleVoter(t, node, directory).useDatabase(func(db *database.DB) {
		require.NoError(t, errors.Join(db.Exec("CREATE TABLE charges (id)"), db.Commit()))
		remainingSyncCount.Store(2)
		require.NoError(t, errors.Join(db.Exec("INSERT INTO charges VALUES ('written once')"), db.Commit()))
		require.Negative(t, remainingSyncCount.Load(), "the commit returned before the marker was synced")
	})
	content, err := os.ReadFile(filepath.Join(directory, logFileNames[1]))
	require.NoError(t, err)
	require.Equal(t, 1, bytes.Count(content, []byte("written once")))
}
