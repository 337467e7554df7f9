package archive

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/system"
)

func TestInstanceThatAnotherNodeListsIsNotDeleted(t *testing.T) {
	store, err := NewDirectoryStore(t.TempDir())
	require.NoError(t, err)
	c, prefix := &client{store: store, scheduler: system.NewScheduler()}, formatServicePrefix("payments", "1")
	added := c.selectInstance(prefix, "payments-2")
	_, err = c.putContent(t.Context(), added.formatManifestName(baseName{}), &manifest{})
	require.NoError(t, err)
	countBasesAfterDeletion := func(listed ...string) int {
		_, err := c.putContent(t.Context(), prefix+marksDirectory+"other", &nodeMarks{instances: listed})
		require.NoError(t, err)
		require.NoError(t, c.deleteUnlistedInstance(t.Context(), prefix, added.instance))
		bases, err := added.listBases(t.Context())
		require.NoError(t, err)
		return len(bases)
	}
	require.Equal(t, 1, countBasesAfterDeletion("payments-1", "payments-2"))
	require.Zero(t, countBasesAfterDeletion("payments-1"))
}

func TestInvalidInstanceNameInMarkIsRefused(t *testing.T) {
	reader := Reader{marks: []nodeMarks{{instances: []string{"payments-1", "../payments-2"}}}}
	_, err := reader.ListInstances()
	require.ErrorContains(t, err, "invalid name")
}
