package database

import (
	"errors"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

func installSnapshot(t *testing.T, source *Replica, path string) *Replica {
	t.Helper()
	position, content, err := source.OpenSnapshot()
	require.NoError(t, err)
	writer, err := CreateSnapshotWriter(ReplicaOptions{Path: path})
	require.NoError(t, err)
	_, err = io.Copy(writer, content)
	require.NoError(t, err)
	installed, err := writer.Install(position, content.Size())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, installed.Close()) })
	return installed
}

// The leader needs a follower with data in order to commit the changes, and the same program has made the followers' files useless.
func TestOfflineMigrationOfEveryReplicaContinuesFromLeadersFile(t *testing.T) {
	for name, hasAbandonedCommit := range map[string]bool{"current": false, "commit of unknown outcome": true} {
		t.Run(name, func(t *testing.T) {
			leader := (&testLeader{}).open(t)
			commitStatement(t, leader.DB, insertItem, int64(1))
			require.NoError(t, leader.Close())
			appliedCount := len(leader.log)
			if hasAbandonedCommit {
				db, err := Open(Options{Replica: leader.replica, CommitHook: func(changes []byte, _ Span) (uint64, error) {
					leader.log = append(leader.log, Entry{Index: uint64(appliedCount + 1), Changes: append([]byte{}, changes...)})
					return 0, errInjected
				}})
				require.NoError(t, errors.Join(err, db.Exec("INSERT INTO callkernel_records VALUES (1, randomblob(20000))")))
				requireCode(t, base.CodeSyncFailed, db.Commit())
				require.NoError(t, db.Close())
			}
			leader.stop(t)
			runOtherProgram(t, leader.options.Path, "ALTER TABLE items ADD COLUMN note; INSERT INTO items (id) VALUES (2)")

			replica, followerPath := openTestReplica(t, &leader.options), newTestPath(t)
			require.NoError(t, errors.Join(replica.Apply(leader.log[appliedCount:]), replica.FinishRecovery()))
			follower := installSnapshot(t, replica, followerPath)
			require.NoError(t, errors.Join(follower.Apply(leader.log[appliedCount:]), follower.FinishRecovery()))
			db := openTestDB(t, Options{Replica: replica, CommitHook: func(changes []byte, _ Span) (uint64, error) {
				index := follower.GetPosition().Index + 1
				leader.log = append(leader.log, Entry{Index: index, Changes: append([]byte{}, changes...)})
				return index, follower.Apply(leader.log[index-1:])
			}})
			commitStatement(t, db, insertItem, int64(3))
			uneditedOptions := ReplicaOptions{}
			unedited := openTestReplica(t, &uneditedOptions)
			require.NoError(t, errors.Join(follower.FinishRecovery(), unedited.Apply(leader.log), unedited.FinishRecovery()))
			for _, path := range []string{leader.options.Path, followerPath, uneditedOptions.Path} {
				require.Equal(t, []int64{1, 2, 3}, readBackupItems(t, path))
			}
		})
	}
}
