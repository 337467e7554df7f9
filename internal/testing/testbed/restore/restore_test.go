package restore

import (
	"context"
	"log"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
)

func TestMain(m *testing.M) {
	if !process.IsChild() {
		os.Exit(m.Run())
	}
	process.ExitWithParent()
	log.Fatal(RunChild(context.Background(), os.Args[2], os.Stdout))
}

// The limit on the lag is left to "testbed run restore", since it depends on the machine.
func TestShortRunPassesAudit(t *testing.T) {
	if testing.Short() {
		t.Skip("runs six processes for 20 seconds")
	}
	result, err := Run(t.Context(), Options{Seed: 1, Duration: 15 * time.Second, DataDirectory: t.TempDir(), Progress: t.Output()})
	require.NoError(t, err)
	result.WriteText(t.Output())
	require.NoError(t, result.Calls.Err())
	require.Positive(t, result.RowsRepaired)
	require.Positive(t, result.ArchiveLagMaxSeconds)
}
