package integration_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

// The steps are those of docs/recovery.md. The instance with the restoring node's name has its file in another directory than the others.
func TestSeparatedServiceRestoresBackupsOnAnyNode(t *testing.T) {
	t.Parallel()
	instances := []string{"ledger-0", "ledger-1", "ledger-2"}
	for restorerIndex, replicaCount := range []int{1, 3} {
		t.Run(fmt.Sprint(replicaCount, " replicas"), func(t *testing.T) {
			t.Parallel()
			s, lock := formShardedLedger(t, 3, callkernel.Service{Replicas: replicaCount})
			s.waitForCopiesOf(3, replicaCount)
			backups := map[string][]byte{}
			for _, instance := range instances {
				backups[instance] = s.backUpRow(instance)
			}
			s.abortNodes(0, 1, 2)
			s.settings.Instances, s.settings.Keyed, s.directory = 3, true, new(callkernel.Directory)
			s.listNodesIn(s.directory, 0, 1, 2)
			require.NoError(t, s.directory.SetLock(lock))
			for index := range s.configs {
				s.deleteDisk(index)
				s.configs[index].Directory = s.directory
			}
			config := s.configs[restorerIndex]
			ownPath := filepath.Join(config.DataDirectory, config.Name+".db")
			require.NoError(t, os.MkdirAll(ownPath+".replicas", 0o700))
			for instance, content := range backups {
				require.NoError(t, os.WriteFile(filepath.Join(ownPath+".replicas", instance+".db"), content, 0o600))
			}

			require.NoError(t, os.WriteFile(ownPath, nil, 0o600))
			_, err := callkernel.OpenNode(s.ctx, config)
			require.ErrorContains(t, err, "belongs at "+ownPath)
			require.NoError(t, os.Remove(ownPath))

			s.startNodes(0, 1, 2)
			for _, instance := range instances {
				s.recoverInstance(instance)
			}
			for _, instance := range instances {
				require.Equal(t, 1, s.countBackedUpRows(instance), instance)
			}
		})
	}
}
