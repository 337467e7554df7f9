package database

import (
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestSecureDeleteLeavesNoCopy fails with SQLite's secure_delete alone, which keeps the cells that it moves to another page.
func TestSecureDeleteLeavesNoCopy(t *testing.T) {
	path, random := newTestPath(t), rand.New(rand.NewPCG(1, 2))
	db := openTestDB(t, Options{Path: path, SecureDelete: true, CacheBytes: 64 << 10})
	commitStatement(t, db, "CREATE INDEX items_by_body ON items (body)")
	latest := map[int]string{}
	for version := range 6000 {
		id, marker := random.IntN(1000), fmt.Sprintf("<secret %d>", version)
		if latest[id] = marker; version%5 == 0 {
			delete(latest, id)
			require.NoError(t, db.Exec("DELETE FROM items WHERE id = ?", int64(id)))
		} else {
			require.NoError(t, db.Exec("REPLACE INTO items VALUES (?, ?)", int64(id), strings.Repeat(marker, 1+random.IntN(1<<random.IntN(10)))))
		}
		if version%500 == 499 {
			require.NoError(t, db.Commit())
		}
	}
	copyPath := newTestPath(t) // Its recovery verifies SQLite's checksum of each frame.
	copyFile(t, path, copyPath)
	copyFile(t, path+walSuffix, copyPath+walSuffix)
	recovered := openTestDB(t, Options{Path: copyPath})
	requireIntegrity(t, recovered)
	require.Equal(t, queryIntegers(t, db, selectItems), queryIntegers(t, recovered, selectItems))

	db.checkpointer.requestCheckpoint()
	require.NoError(t, db.Maintain())
	isStored := map[string]bool{}
	for _, marker := range latest {
		isStored[marker] = true
	}
	for _, name := range []string{path, path + walSuffix} {
		content, err := os.ReadFile(name)
		require.NoError(t, err)
		for _, marker := range regexp.MustCompile(`<secret \d+>`).FindAllString(string(content), -1) {
			require.True(t, isStored[marker], "%s is deleted, but in %s", marker, name)
		}
	}
}
