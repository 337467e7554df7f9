package servicewide

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/directory"
)

func TestBackupOfOtherDeploymentContinuesNoIncompleteOne(t *testing.T) {
	markerPath := filepath.Join(t.TempDir(), IncompleteMarker)
	require.NoError(t, os.WriteFile(markerPath, nil, 0o600))
	recordSelection := func(id directory.ServiceID) error {
		snapshot := new(directory.Snapshot).WithLocks(directory.Locks{"payments": {Lock: &directory.Lock{Service: "payments", ID: id}}})
		return Operation{Instances: adminapi.Fleet{{Name: "payments.0", Service: "payments", Directory: snapshot}}}.recordSelection(markerPath)
	}
	require.NoError(t, recordSelection(7))
	require.ErrorContains(t, recordSelection(8), "has an incomplete backup of service payments with id")
	require.NoError(t, recordSelection(7))
}
