package replication

import (
	"bytes"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/system"
)

// The fixture is the result of buildDirectoryAfterPowerLoss at b445def9.
func TestSoleVoterRepairsLastBatchFromParity(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/parity")))
	path := filepath.Join(directory, logFileNames[1])
	opened, err := system.NewFileSystem(base.FileHooks{}).CreateLogFile(path)
	require.NoError(t, err)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	_, err = opened.WriteAt(make([]byte, readBlockBytes), int64(bytes.LastIndex(content, []byte(batchMagic))-magicOffset))
	require.NoError(t, err)
	require.NoError(t, opened.Close())
	openSoleVoter(t, directory).requireRow()
}

// badSectorFileSystem fails the first failureCount reads of a log that include the byte at offset.
type badSectorFileSystem struct {
	base.FileSystem
	offset       int64
	failureCount int
}

type badSectorFile struct {
	base.LogFile
	system *badSectorFileSystem
}

func (s *badSectorFileSystem) CreateLogFile(path string) (base.LogFile, error) {
	file, err := s.FileSystem.CreateLogFile(path)
	return badSectorFile{file, s}, err
}

func (f badSectorFile) ReadAt(buffer []byte, offset int64) (int, error) {
	length, err := f.LogFile.ReadAt(buffer, offset)
	if s := f.system; offset <= s.offset && s.offset < offset+int64(length) && s.failureCount > 0 {
		s.failureCount--
		return 0, syscall.EIO
	}
	return length, err
}

func TestUnreadableLogSectorIsDamageOnlyIfLastingAndReplicated(t *testing.T) {
	for name, c := range map[string]struct {
		configuration configuration
		failureCount  int
		expected      base.Code
	}{
		"follower":   {sampleConfiguration, 1000, ""},
		"transient":  {sampleConfiguration, 2, base.CodeStorageFailed},
		"sole voter": {soleVoterConfiguration, 1000, base.CodeStorageFailed},
	} {
		t.Run(name, func(t *testing.T) {
			content := append(buildLogFile(listStateBatches(1, c.configuration)...), make([]byte, growthBytes)...)
			node, err := openLog(t, content, func(options *Options) {
				options.Environment.FileSystem = &badSectorFileSystem{options.Environment.FileSystem, growthBytes / 2, c.failureCount}
			})
			if require.Equal(t, c.expected, base.GetCode(err), "%v", err); err == nil {
				require.Len(t, node.ListStatuses(), 1)
			}
		})
	}
}
