package database

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// parityFixturePath is a single copy of b445def9 at the sync of its last commit, which has the WAL frames 4 and 5 and no sync marker yet.
const parityFixturePath = "testdata/parity/crashed.db"

func TestDamagedBlockOfLastCommitIsRepairedAfterPowerLoss(t *testing.T) {
	const blockBytes, walHeaderBytes, frameBytes = 4096, 32, 24 + 4096
	const start, end = walHeaderBytes + 4*frameBytes, walHeaderBytes + 6*frameBytes
	for offset := start - start%blockBytes; offset < end; offset += blockBytes {
		copied := copyAsAfterKill(t, parityFixturePath)
		damaged, err := os.ReadFile(copied + walSuffix)
		require.NoError(t, err)
		clear(damaged[offset : offset+blockBytes])
		require.NoError(t, os.WriteFile(copied+walSuffix, damaged, base.FileMode))
		openTestReader(t, copied) // It keeps a WAL index without the commit.
		requireUpdatedAmount(t, copied)
	}
}

func TestAdoptRepairsLastCommit(t *testing.T) {
	path := copyAsAfterKill(t, parityFixturePath)
	flipWALBit(t, path, "amount 1600")
	require.NoError(t, Adopt(path, base.Environment{}))
	requireUpdatedAmount(t, path)
}

func TestReaderDoesNotHideDamageToLastCommitWithoutSyncMarker(t *testing.T) {
	path := copyAsAfterKill(t, parityFixturePath)
	require.NoError(t, os.Link(path+walSuffix, path+walLinkSuffix))
	flipWALBit(t, path, "amount 1600")
	runOtherProgram(t, path, selectItems)
	_, err := Open(Options{Path: path})
	requireCode(t, base.CodeCorrupt, err)
	require.NoError(t, os.Rename(path+walLinkSuffix, path+walSuffix))
	requireUpdatedAmount(t, path)
}
