package database

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/system"
)

// misreadingFileSystem flips one bit in the result of one read, and leaves the files intact.
type misreadingFileSystem struct {
	base.FileSystem
	// remainingReads counts down to the faulty read, and flippedOffset is the byte of its result that is wrong.
	remainingReads, flippedOffset int
}

type misreadingFile struct {
	base.File
	fileSystem *misreadingFileSystem
}

func (s *misreadingFileSystem) OpenFile(path string) (base.File, error) {
	file, err := s.FileSystem.OpenFile(path)
	if err != nil {
		return nil, err
	}
	return misreadingFile{file, s}, nil
}

func (f misreadingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	length, err := f.File.ReadAt(buffer, offset)
	if f.fileSystem.remainingReads--; f.fileSystem.remainingReads == 0 && length > 0 {
		buffer[f.fileSystem.flippedOffset%length] ^= 4
	}
	return length, err
}

func TestTransientReadErrorIsNeverStored(t *testing.T) {
	leader := (&testLeader{}).open(t)
	commitStatement(t, leader.DB, "INSERT INTO items VALUES (1, 'amount 1500')")
	firstCount := len(leader.log)
	commitStatement(t, leader.DB, "INSERT INTO items VALUES (2, randomblob(10000))")
	// The offsets are those of the journal mode, of the schema format and of a page's unused space.
	for _, flippedOffset := range []int{18, 47, 1000} {
		for _, isRecovering := range []bool{false, true} {
			for readNumber, hasMisread := 1, true; hasMisread; readNumber++ {
				fileSystem := &misreadingFileSystem{FileSystem: system.NewFileSystem(base.FileHooks{}), flippedOffset: flippedOffset}
				options := ReplicaOptions{Environment: base.Environment{FileSystem: fileSystem}}
				follower := openTestReplica(t, &options)
				require.NoError(t, follower.Apply(leader.log[:firstCount]))
				if options.Durable = follower.GetPosition(); isRecovering {
					crashedPath := newTestPath(t)
					copyFile(t, options.Path, crashedPath)
					options.Path = crashedPath
					follower = openTestReplica(t, &options)
				}
				fileSystem.remainingReads = readNumber
				require.NoError(t, follower.Apply(leader.log[firstCount:]), "read %d", readNumber)
				hasMisread, fileSystem.remainingReads = fileSystem.remainingReads <= 0, 0
				require.NoError(t, follower.FinishRecovery(), "read %d", readNumber)
				require.Equal(t, []int64{1, 2}, readBackupItems(t, options.Path), "read %d", readNumber)
			}
		}
	}
}

func TestFollowerDoesNotWriteDamagedPage(t *testing.T) {
	leader := (&testLeader{}).open(t)
	commitStatement(t, leader.DB, "INSERT INTO items VALUES (1, 'amount 1500')")
	options := ReplicaOptions{}
	follower := openTestReplica(t, &options)
	require.NoError(t, follower.Apply(leader.log))
	commitStatement(t, leader.DB, "INSERT INTO items VALUES (2, 'amount 1600')")
	replaceInFile(t, options.Path, "1500", "9500")

	requireCode(t, base.CodeCorrupt, follower.Apply(leader.log[len(leader.log)-1:]))
	content, err := os.ReadFile(options.Path)
	require.NoError(t, err)
	require.NotContains(t, string(content), "amount 1600")
}
