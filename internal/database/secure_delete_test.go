package database

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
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

func TestReplicasMatchLogWhileSecureDeleteIsSwitched(t *testing.T) {
	runSimulatedGroups(t, 25, func(g *simulatedGroup) {
		if g.usesSecureDelete = g.random.IntN(4) > 0; g.random.IntN(10) == 0 {
			g.swapRoles()
		}
		g.runStep()
	})
}

// drawHeaderLikeBody returns a value of which any part can be read as the header of a b-tree page with unallocated space.
func drawHeaderLikeBody(random *rand.Rand) []byte {
	pattern := []byte{[]byte{2, 5, 10, 13}[random.IntN(4)], 0, 0, 0, 1, 1, 0xe0, byte(random.Uint32()), 0xff}
	length := 1 + random.IntN(1<<random.IntN(18))
	return bytes.Repeat(pattern, length/len(pattern)+1)[:length]
}

func applyRandomChange(t *testing.T, random *rand.Rand, databases ...*DB) {
	id, query, args := random.Int64N(300), "REPLACE INTO items VALUES (?, ?)", []any{drawHeaderLikeBody(random)}
	switch random.IntN(20) {
	case 0:
		query, args = "DELETE FROM items WHERE id BETWEEN ?1 AND ?1 + 60", nil
	case 1, 2:
		query, args = "UPDATE items SET body = substr(body, 2) WHERE id BETWEEN ?1 AND ?1 + 10", nil
	}
	var result error
	if random.IntN(5) == 0 {
		result = errInjected
	}
	for _, db := range databases {
		err := db.RunFunction(func(tx *Tx) error {
			return errors.Join(execStatement(tx, query, append([]any{id}, args...)...), result)
		})
		require.ErrorIs(t, err, result)
	}
}

func requireEqualContent(t *testing.T, expected, actual *DB) {
	t.Helper()
	requireIntegrity(t, actual)
	expectedDigest, expectedErr := computeDigest(expected)
	actualDigest, actualErr := computeDigest(actual)
	require.NoError(t, errors.Join(expectedErr, actualErr))
	require.Equal(t, expectedDigest, actualDigest)
}

// TestSecureDeleteChangesNoContent has overflow pages, free lists and pointer maps, spilled transactions and rollbacks.
func TestSecureDeleteChangesNoContent(t *testing.T) {
	for _, pageBytes := range []int{512, 4096, 65536} {
		for autoVacuumMode := range 3 {
			t.Run(fmt.Sprintf("page_size=%d,auto_vacuum=%d", pageBytes, autoVacuumMode), func(t *testing.T) {
				t.Parallel()
				path, random := newTestPath(t), rand.New(rand.NewPCG(uint64(pageBytes), uint64(autoVacuumMode)))
				files, err := newFileSet(path, base.Environment{})
				require.NoError(t, err)
				require.NoError(t, files.runWithoutLayer(func(conn *connection) error {
					return conn.exec(fmt.Sprintf("PRAGMA page_size = %d; PRAGMA auto_vacuum = %d; %s", pageBytes, autoVacuumMode, testSchema))
				}))
				db, reference := openTestDB(t, Options{Path: path, SecureDelete: true, CacheBytes: 32 << 10}), openTestDB(t, Options{})
				for _, opened := range []*DB{db, reference} {
					commitStatement(t, opened, "CREATE INDEX by_prefix ON items (substr(body, 1, 1500))")
					// With 4 KiB pages, the second pointer map then begins with free pages, whose type is that of an interior index page.
					commitStatement(t, opened, "INSERT INTO items VALUES (0, zeroblob(4 << 20)); DELETE FROM items")
				}
				for range 5 {
					for range 1 + random.IntN(100) {
						applyRandomChange(t, random, db, reference)
					}
					require.NoError(t, errors.Join(db.Commit(), reference.Commit()))
					copyPath := newTestPath(t)
					copyFile(t, path, copyPath)
					copyFile(t, path+walSuffix, copyPath+walSuffix)
					requireEqualContent(t, reference, openTestDB(t, Options{Path: copyPath}))
					require.NoError(t, db.Maintain())
					requireEqualContent(t, reference, db)
				}
			})
		}
	}
}
