package callkernel_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// TestQuickstartRunsInAnotherModule proves that the public API needs no internal package.
func TestQuickstartRunsInAnotherModule(t *testing.T) {
	t.Parallel()
	const modulePath = "github.com/gulmarfreight/callkernel"
	repository, err := os.Getwd()
	require.NoError(t, err)
	replacer := strings.NewReplacer(
		"module "+modulePath, fmt.Sprintf("module example.com/user\nrequire %[1]s v0.0.0\nreplace %[1]s => %[2]q", modulePath, repository),
		"127.0.0.1:7001", kerneltest.ReserveAddress(t),
		"127.0.0.1:7002", kerneltest.ReserveAddress(t))
	moduleDirectory := t.TempDir()
	for _, path := range []string{"go.mod", "go.sum", "examples/quickstart/main.go"} {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(moduleDirectory, filepath.Base(path)), []byte(replacer.Replace(string(content))), 0o600))
	}
	runCommand := func(name string, args ...string) string {
		command := exec.CommandContext(t.Context(), name, args...)
		command.Dir = moduleDirectory
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return string(output)
	}
	runCommand("go", "build", "-buildvcs=false", "-o", "quickstart")
	require.Equal(t, "charged 2500 cents, receipt 1\n", runCommand("./quickstart"))
	require.Equal(t, "charged 2500 cents, receipt 2\n", runCommand("./quickstart"))
}
