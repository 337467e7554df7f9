package database

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOtherProcessKeepsWALAfterApplicationReadsFiles(t *testing.T) {
	const pathVariable = "CALLKERNEL_TEST_OTHER_PROCESS_PATH"
	if path := os.Getenv(pathVariable); path != "" {
		require.NoError(t, openOtherConnection(t, path).exec(selectItems))
		return
	}
	path := newTestPath(t)
	db := openTestDB(t, Options{Path: path})
	copyFile(t, path, newTestPath(t))
	copyFile(t, path+"-shm", newTestPath(t))
	other := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	other.Env = append(os.Environ(), pathVariable+"="+path)
	output, err := other.CombinedOutput()
	require.NoError(t, err, "%s", output)
	commitStatement(t, db, insertItem, int64(1))

	afterCrash := newTestPath(t)
	copyFile(t, path, afterCrash)
	copyFile(t, path+"-wal", afterCrash+"-wal")
	require.Equal(t, []int64{1}, queryIntegers(t, openTestDB(t, Options{Path: afterCrash}), selectItems))
	require.NoError(t, db.Close())
	require.NoFileExists(t, path+"-wal")
}
