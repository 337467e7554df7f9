package main

import (
	"io/fs"
	"os"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/directory"
)

func TestInstanceFlagNarrowsServiceFlag(t *testing.T) {
	t.Parallel()
	d := startAccountNodes(t, 4, 0)
	assert.Equal(t, "instance    1\npayments.1  1\n", d.runCLI(0, "sql", "-s", "payments", "-i", "payments.1", "SELECT 1").stdout)
}

func TestInstanceOutsideSelectedServiceIsRefused(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	for _, command := range [][]string{{"status"}, {"pause", "payments"}, {"certs", "instance", "--certs-dir", d.certsDirectory}} {
		assert.Contains(t, d.runCLI(exitUsage, append(command, "-s", "web", "-i", "payments-1")...).stderr, "which --service excludes")
	}
}

// writeEditedDirectory returns the path of a copy of the directory that has no lock file.
func (d *nodeDeployment) writeEditedDirectory(old, replacement string) string {
	content, err := os.ReadFile(d.getPath("directory.yaml"))
	require.NoError(d.tb, err)
	require.Contains(d.tb, string(content), old)
	return d.writeFile("edited.yaml", strings.Replace(string(content), old, replacement, 1))
}

func TestDirectoryIsComparedWithLockOfNodes(t *testing.T) {
	t.Parallel()
	d := startAccountNodes(t, 4, 0)
	const cause = "the directory contradicts the lock"

	path := d.writeEditedDirectory("instances: 4", "instances: 2")
	assert.Contains(t, d.runCLI(exitUnhealthy, "status", "--directory", path).stdout, cause)
	for _, command := range [][]string{{"sql", "SELECT 1"}, {"backup", d.getPath("backup")}, {"pause"}, {"calls", "list"}} {
		assert.Contains(t, d.runCLI(exitUsage, append(command, "-s", "payments", "--directory", path)...).stderr, cause, command)
	}

	path = d.writeEditedDirectory("keyed: true", "keyed: false")
	assert.Contains(t, d.runCLI(exitUnhealthy, "status", "--directory", path).stdout, cause)
	d.runCLI(0, "sql", "-s", "payments", "--directory", path, "SELECT 1")

	path = d.writeEditedDirectory("instances: 4", "instances: 6")
	assert.Equal(t, 6, strings.Count(d.runCLI(exitUsage, "status", "--directory", path).stdout, cause))
}

func TestStatusReportsInvalidLockFile(t *testing.T) {
	t.Parallel()
	d := startAccountNodes(t, 1, 0)
	path := directory.GetLockPath(d.getPath("directory.yaml"), "payments")
	require.NoError(t, os.WriteFile(path, []byte("<<<<<<< HEAD\n"), 0o600))
	assert.Contains(t, d.runCLI(exitUnhealthy, "status").stdout, path)
}

// terminalOutput is an output that claims to be a character device.
type terminalOutput struct{ strings.Builder }

func (*terminalOutput) Stat() (fs.FileInfo, error) {
	return fstest.MapFS{"terminal": {Mode: fs.ModeDevice | fs.ModeCharDevice}}.Stat("terminal")
}

func TestCSVEscapesControlCharactersOnlyOnTerminal(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	args := []string{"sql", "-s", "payments", "--csv", "SELECT char(27, 97) AS note"}
	assert.Contains(t, d.runCLI(0, args...).stdout, "\"\x1ba\"")
	var terminal terminalOutput
	require.Zero(t, runCommand(t.Context(), d.addFlags(args), &terminal, t.Output()))
	assert.Contains(t, terminal.String(), `"\x1ba"`)
}
