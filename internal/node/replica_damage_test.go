package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/store"
)

func TestInconsistentRowsAreNoDamageOfReplica(t *testing.T) {
	require.True(t, isReplicaDamaged(base.Errorf(base.CodeCorrupt, "a page has a wrong checksum")))
	require.False(t, isReplicaDamaged(base.Errorf(base.CodeCorrupt, "%w: an index refers to a missing call", store.ErrInconsistent)))
}
