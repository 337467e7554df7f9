package engine

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// The test runs a copy of its executable, which replaces its own file before it computes the checksum.
func TestBuildIsThatOfRunningExecutable(t *testing.T) {
	const variable = "CALLKERNEL_TEST_EXPECTED_BUILD"
	formatBuild := func() string { return strconv.FormatUint(GetBuild(new(base.Environment)), 10) }
	if expected, isCopy := os.LookupEnv(variable); isCopy {
		require.NoError(t, os.WriteFile("next", []byte("the next release"), 0o600))
		require.NoError(t, os.Rename("next", "service"))
		require.Equal(t, expected, formatBuild())
		return
	}
	original, err := os.Executable()
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "service")
	require.NoError(t, exec.CommandContext(t.Context(), "cp", original, path).Run())
	command := exec.CommandContext(t.Context(), path, "-test.run=^"+t.Name()+"$")
	command.Dir, command.Env = filepath.Dir(path), append(os.Environ(), variable+"="+formatBuild())
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}
