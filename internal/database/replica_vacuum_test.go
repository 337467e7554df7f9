package database

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVacuumedReplicaContinuesFromItsPosition(t *testing.T) {
	leader := (&testLeader{}).open(t)
	commitStatement(t, leader.DB, "INSERT INTO items VALUES (1, NULL), (9, randomblob(50000))")
	commitStatement(t, leader.DB, "DELETE FROM items WHERE id = 9")
	require.NoError(t, leader.Close())
	leader.stop(t)
	runOtherProgram(t, leader.options.Path, "VACUUM")

	db := openTestDB(t, Options{Replica: openTestReplica(t, &leader.options), CommitHook: func(changes []byte, _ Span) (uint64, error) {
		leader.log = append(leader.log, Entry{Index: uint64(len(leader.log) + 1), Changes: append([]byte{}, changes...)})
		return uint64(len(leader.log)), nil
	}})
	commitStatement(t, db, insertItem, int64(2))
	requireIntegrity(t, db)
	var followerOptions ReplicaOptions
	follower := openTestReplica(t, &followerOptions)
	require.NoError(t, errors.Join(follower.Apply(leader.log), follower.FinishRecovery()))
	require.Equal(t, []int64{1, 2}, readBackupItems(t, followerOptions.Path))
}

func TestVacuumedCopyOfEarlierStateIsNotRelabelled(t *testing.T) {
	for name, writeCopy := range map[string]func(t *testing.T, source, destination string){
		"VACUUM INTO": func(t *testing.T, source, destination string) {
			runOtherProgram(t, source, fmt.Sprintf("VACUUM INTO '%s'", destination))
		},
		"file copy": func(t *testing.T, source, destination string) { copyFile(t, source, destination) },
	} {
		t.Run(name, func(t *testing.T) {
			leader, earlierPath := (&testLeader{}).open(t), newTestPath(t)
			require.NoError(t, leader.Close())
			leader.stop(t)
			writeCopy(t, leader.options.Path, earlierPath)
			commitStatement(t, leader.open(t).DB, insertItem, int64(1))
			require.NoError(t, leader.Close())
			leader.stop(t)
			copyFile(t, earlierPath, leader.options.Path)
			runOtherProgram(t, leader.options.Path, "VACUUM")

			_, err := OpenReplica(leader.options)
			require.ErrorIs(t, err, ErrOtherDatabase)
		})
	}
}
