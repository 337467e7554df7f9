package process

import (
	"bufio"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// startOnHost returns the child, its memory directory, and the rest of its output.
func startOnHost(t *testing.T, group *Group, spec Spec) (*Process, string, io.Reader) {
	t.Helper()
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, reader.Close()) })
	spec.Stdout = writer
	child, err := group.Start(spec)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	line, err := bufio.NewReader(reader).ReadString('\n')
	require.NoError(t, err)
	return child, strings.TrimSpace(line), reader
}

func TestMemoryOutlivesAProcessButNotItsHostOrItsGroup(t *testing.T) {
	var group Group
	defer group.Close()
	spec := Spec{Args: []string{"sleep"}, Host: "host-1"}
	child, directory, _ := startOnHost(t, &group, spec)
	path := filepath.Join(directory, "proof")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	child.Kill()
	child, laterDirectory, _ := startOnHost(t, &group, spec)
	require.Equal(t, directory, laterDirectory)
	require.FileExists(t, path)

	child.Kill()
	require.NoError(t, group.ClearMemory(spec.Host))
	require.NoFileExists(t, path)
	group.Close()
	require.NoDirExists(t, filepath.Dir(directory))
}

func TestChildRemovesTheMemoryOfAParentThatIsKilled(t *testing.T) {
	parent, directory, output := startOnHost(t, new(Group), Spec{Args: []string{"nest"}})
	require.DirExists(t, directory)
	parent.Kill()
	_, err := io.ReadAll(output)
	require.NoError(t, err)
	require.NoDirExists(t, filepath.Dir(directory))
}
