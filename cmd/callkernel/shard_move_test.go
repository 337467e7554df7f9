package main

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// Rows that are copied while the old owner still runs calls for them lack those calls' effects.
func TestStatusReportsShardsThatItsDirectoryGivesAway(t *testing.T) {
	t.Parallel()
	d, format := &nodeDeployment{}, "instances:\n"
	for index := range 2 {
		d.adminAddresses = append(d.adminAddresses, kerneltest.ReserveAddress(t))
		format += fmt.Sprintf("- {name: payments-%d, service: payments, address: %q, admin_address: %q, shards: %%s}\n",
			index, kerneltest.ReserveAddress(t), d.adminAddresses[index])
	}
	d.startNodes(t.Context(), t, fmt.Sprintf(format, "0-511", "512-1023"), make([]string, 2))
	d.waitForStatus(0, hasCopies(2))
	require.NoError(t, os.WriteFile(d.getPath("directory.yaml"), fmt.Appendf(nil, format, "0-255", "256-1023"), 0o600))
	d.waitForOutput("still owns shards 256-511", "status")
	require.NoError(t, d.nodes[0].Config().Directory.Reload())
	d.waitForStatus(0, hasCopies(2))
}
