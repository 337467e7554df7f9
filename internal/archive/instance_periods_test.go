package archive

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/system"
)

func TestDirectoryAddsArchivedInstanceThatLatestMarkLacks(t *testing.T) {
	store, err := NewDirectoryStore(t.TempDir())
	require.NoError(t, err)
	c, prefix := &client{store: store, scheduler: system.NewScheduler()}, formatServicePrefix("payments", "1")
	for _, instance := range []string{"listed", "added", "removed"} {
		_, err = c.putContent(t.Context(), c.selectInstance(prefix, instance).formatManifestName(baseName{}), &manifest{})
		require.NoError(t, err)
	}
	reader, err := OpenReader(t.Context(), ReaderOptions{Store: store, Service: "payments"})
	require.NoError(t, err)
	instances, err := reader.AddArchivedInstances(t.Context(), []string{"listed"}, []string{"added", "listed", "uncreated"})
	require.NoError(t, err)
	require.Equal(t, []string{"listed", "added"}, instances)
}
