package deployment

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/certs"
	"github.com/gulmarfreight/callkernel/internal/directory"
)

func TestWriteLocalWritesDirectoryAndCertificates(t *testing.T) {
	layout := Layout(t.TempDir())
	deployed, release, err := layout.WriteLocal([]directory.Instance{{Name: "docks-1", Service: "docks"}, {Name: "docks-2", Service: "docks"}})
	require.NoError(t, err)
	defer release()

	snapshot, err := directory.Load(layout.DirectoryFile())
	require.NoError(t, err)
	require.Equal(t, deployed, snapshot.ListInstances())
	for _, instance := range deployed {
		credentials, err := certs.LoadCredentials(layout.CAFile(), layout.CertFile(instance.Name), layout.KeyFile(instance.Name))
		require.NoError(t, err)
		require.Equal(t, instance.Name, credentials.GetIdentity().Name)
	}
}
