package apitest_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/store"
)

func (s *nodeService) getReplicaPath(nodeIndex int, instance string) string {
	config := s.configs[nodeIndex]
	return filepath.Join(config.DataDirectory, config.Name+".db.replicas", instance+".db")
}

// findRunner returns the index of the node that runs instance, or -1.
func (s *nodeService) findRunner(instance string) int {
	return slices.IndexFunc(s.nodes, func(node *callkernel.Node) bool {
		return slices.ContainsFunc(node.ListKernels(), func(k *callkernel.Kernel) bool { return k.Instance().Name == instance })
	})
}

// The steps are those of docs/recovery.md.
func TestCountedServiceRestoresBackupsAfterLossOfAllReplicas(t *testing.T) {
	s := newNodeService(t, 3, callkernel.Service{Instances: 3, Keyed: true})
	s.startAllNodes()
	s.waitForKernelCounts(3, 1, 1, 1)
	const amountCount = 12
	for amount := range amountCount {
		require.Equal(t, 1, s.chargeAmount(0, "before-"+strconv.Itoa(amount), amount))
	}
	backupDirectory := t.TempDir()
	instances := []string{"payments.0", "payments.1", "payments.2"}
	for _, instance := range instances {
		var index int
		s.waitUntil(instance+" runs", func() bool {
			index = s.findRunner(instance)
			return index >= 0
		})
		reader, err := database.OpenReader(s.getReplicaPath(index, instance))
		require.NoError(t, err)
		require.NoError(t, reader.Backup(s.ctx, filepath.Join(backupDirectory, instance+".db"), store.MarkAsCopy))
		require.NoError(t, reader.Close())
	}
	ended, cancel := context.WithCancel(s.ctx)
	cancel()
	for index, node := range s.nodes {
		require.NoError(t, node.Shutdown(ended))
		require.NoError(t, os.RemoveAll(s.configs[index].DataDirectory))
	}

	for _, index := range []int{1, 2} { // The first node, which forms a new service, has no backup.
		require.NoError(t, os.CopyFS(filepath.Dir(s.getReplicaPath(index, instances[0])), os.DirFS(backupDirectory)))
	}
	require.NoError(t, os.Remove(s.getReplicaPath(1, instances[0])))
	s.startAllNodes()
	for _, instance := range instances {
		s.waitUntil(instance+" is recovered", func() bool {
			return s.findRunner(instance) >= 0 || slices.ContainsFunc(s.nodes, func(node *callkernel.Node) bool {
				_, err := node.RecoverInstance(s.ctx, instance, callkernel.RecoverOptions{Timeout: time.Second})
				return err == nil || callkernel.GetCode(err) == callkernel.CodeUnaccounted
			})
		})
	}
	s.waitForKernelCounts(3, 1, 1, 1)
	for amount := range amountCount {
		require.Equal(t, 2, s.chargeAmount(1, "after-"+strconv.Itoa(amount), amount))
	}
}
