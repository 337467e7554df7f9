package kerneltest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/testing/loopback"
)

// ReserveAddress returns a loopback address that stays reserved until the test ends.
func ReserveAddress(tb testing.TB) string {
	tb.Helper()
	addresses, release, err := loopback.ReserveAddresses(1)
	require.NoError(tb, err)
	tb.Cleanup(release)
	return addresses[0]
}
