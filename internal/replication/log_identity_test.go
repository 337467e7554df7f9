package replication

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

func TestSoleVoterRefusesCopiedDirectoryUntilItsIdentityFileIsDeleted(t *testing.T) {
	directory, _ := buildDirectoryAfterPowerLoss(t)
	useCopiedFiles := func(options *Options) { options.Environment.FileIdentity = "copy" }
	paths, err := filepath.Glob(filepath.Join(directory, identityFilePrefix+"*"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	for range 2 {
		_, err = openSoleVoterLog(t, directory, useCopiedFiles)
		require.Equal(t, base.CodeWrongDatabase, base.GetCode(err))
		require.ErrorContains(t, err, "delete "+paths[0])
	}
	require.NoError(t, os.Remove(paths[0]))
	node, err := openSoleVoterLog(t, directory, useCopiedFiles)
	require.NoError(t, err)
	startSoleVoter(t, node, directory).requireRow()
	require.NoError(t, node.Close())
	_, err = openSoleVoterLog(t, directory, func(*Options) {})
	require.Equal(t, base.CodeWrongDatabase, base.GetCode(err), "the directory has its new identity")
}

func TestOneOfSeveralVotersAcceptsCopiedDirectory(t *testing.T) {
	node, err := openLog(t, buildLogFile(listStateBatches(1, sampleConfiguration)...), func(options *Options) {
		require.NoError(t, os.WriteFile(filepath.Join(options.LogDirectory, identityFilePrefix+"0"), nil, base.FileMode))
	})
	require.NoError(t, err)
	require.Len(t, node.ListStatuses(), 1)
	require.NoFileExists(t, filepath.Join(node.options.LogDirectory, identityFilePrefix+"0"))
}
