package freight

import (
	"context"
	"log"
	"os"
	"os/signal"
	"syscall"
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
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	err := RunChild(ctx, os.Args[2], os.Stdout)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func TestShortRunPassesAudit(t *testing.T) {
	options := Options{Seed: 1, Replicas: 3, Duration: 3 * time.Second, DataDirectory: t.TempDir(), Progress: t.Output()}
	if testing.Short() {
		options.Duration = 300 * time.Millisecond
	}
	result, err := Run(t.Context(), options)
	require.NoError(t, err)
	result.WriteText(t.Output())
	require.NoError(t, result.Err())
	require.Equal(t, result.CallsOffered, result.CountFinished())
	for name, count := range map[string]int64{
		"BookingsConfirmed": result.BookingsConfirmed, "CallsFailed": result.CallsFailed, "CancelsStopped": result.CancelsStopped,
		"Kills": result.Kills, "GracefulRestarts": result.GracefulRestarts, "MessagesDropped": result.MessagesDropped,
		"Takeovers": result.Takeovers,
	} {
		require.Positive(t, count, name)
	}
}
