package callkernel_test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRootPackageLinksNoOptionalLibrary(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", ".").Output()
	require.NoError(t, err)
	importPaths := strings.Fields(string(output))
	require.Contains(t, importPaths, "database/sql")
	for _, importPath := range importPaths {
		assert.NotRegexp(t, `prometheus|opentelemetry|protocodec|cobra|minio|jsonschema|jackc|^net/http$`, importPath)
	}
}

func TestPostgreSQLPackageLinksNoDriver(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "./callkernelpg").Output()
	require.NoError(t, err)
	require.Contains(t, string(output), "database/sql")
	assert.NotRegexp(t, `jackc|lib/pq`, string(output))
}
