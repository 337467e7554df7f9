package database

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

func TestDamagedBlockOfLastCommitIsRepairedAfterPowerLoss(t *testing.T) {
	const blockBytes, walHeaderBytes, frameBytes = 4096, 32, 24 + 4096
	var syncedWAL []byte
	path := newTestPath(t)
	db := openTestDB(t, newHookedOptions(path, base.FileHooks{BeforeSync: func(string) error {
		syncedWAL, _ = os.ReadFile(path + walSuffix) // It does not exist during the first syncs.
		return nil
	}}))
	commitStatement(t, db, insertAmount)
	start := walHeaderBytes + db.writer.CountWALFrames()*frameBytes
	commitStatement(t, db, updateAmount+";"+insertRecord)
	end := walHeaderBytes + db.writer.CountWALFrames()*frameBytes
	for offset := start - start%blockBytes; offset < end; offset += blockBytes {
		copied, damaged := copyAsAfterKill(t, path), append([]byte(nil), syncedWAL...)
		clear(damaged[offset : offset+blockBytes])
		require.NoError(t, os.WriteFile(copied+walSuffix, damaged, base.FileMode))
		openTestReader(t, copied) // It keeps a WAL index without the commit.
		requireUpdatedAmount(t, copied)
	}
}
