package membership

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/system"
)

func drawRecord(random *rand.Rand) (record Record) {
	record.Deployment, record.Formation = 7*uint64(random.IntN(2)), Formation(random.IntN(3))
	record.DatabaseFormat = 6 + random.IntN(2)
	for range random.IntN(8) {
		name := fmt.Sprint("node-", random.IntN(4))
		record = record.Merge(Record{Instances: []string{name}}).WithNode(Node{
			Name: name, State: []State{Joining, Active, Leaving, Dead}[random.IntN(4)], IsSuspect: random.IntN(2) == 0,
			IsRestarting: random.IntN(2) == 0, Host: fmt.Sprint(random.IntN(2)), Zone: fmt.Sprint(random.IntN(2)),
			Addresses: []string{fmt.Sprint("10.0.0.1:", 1+random.IntN(2))}, ReplicaCount: random.IntN(4),
		})
	}
	return record
}

func TestMergeIsCommutativeAssociativeAndIdempotent(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		a, b, c := drawRecord(random), drawRecord(random), drawRecord(random)
		merged := a.Merge(b)
		require.NoError(t, merged.Validate())
		require.Equal(t, merged, b.Merge(a))
		require.Equal(t, merged, merged.Merge(a))
		require.Equal(t, merged.Merge(c), a.Merge(b.Merge(c)))
	}
}

func TestReplicaCountFallsOnlyWhenEveryLiveNodeAgrees(t *testing.T) {
	var record Record
	for _, name := range []string{"a", "b", "c"} {
		record = record.WithNode(Node{Name: name, State: Active, ReplicaCount: 3})
	}
	record = record.WithNode(Node{Name: "a", State: Active, ReplicaCount: 1}).WithNode(Node{Name: "b", State: Dead, ReplicaCount: 3})
	require.Equal(t, 3, record.GetReplicaCount())
	require.Equal(t, 1, record.WithNode(Node{Name: "c", State: Active, ReplicaCount: 1}).GetReplicaCount())
}

func TestDepartureVersionLastsUntilNodeReturns(t *testing.T) {
	for format, expected := range map[int][]uint64{6: {0, 0, 0, 0, 0}, 7: {0, 2, 2, 0, 5}} {
		record := Record{DatabaseFormat: format}
		for index, state := range []State{Active, Leaving, Dead, Active, Dead} {
			node, _ := record.FindNode("a")
			node.Name, node.State = "a", state
			record = record.WithNode(node)
			require.Equal(t, expected[index], record.Nodes[0].DepartureVersion, "format %d, entry %d", format, index)
		}
	}
}

func TestRecordKeepsOnlyTheLatestDeadNodes(t *testing.T) {
	record := Record{}.WithNode(Node{Name: "oldest", State: Active})
	for index := range 2 * maxDeadNodes {
		record = record.WithNode(Node{Name: fmt.Sprint("node-", index), State: Dead})
	}
	require.Len(t, record.Nodes, maxDeadNodes+1)
	for name, isExpected := range map[string]bool{"oldest": true, fmt.Sprint("node-", maxDeadNodes): true, fmt.Sprint("node-", maxDeadNodes-1): false} {
		_, isFound := record.FindNode(name)
		require.Equal(t, isExpected, isFound, name)
	}
}

func TestValidateRefusesInvalidRecords(t *testing.T) {
	for _, record := range []Record{
		{Formation: Formed + 1},
		{Instances: []string{"b", "a"}},
		{Nodes: []Node{{Name: "../a", State: Active}}},
		{Nodes: []Node{{Name: "a", State: "retired"}}},
		{Nodes: []Node{{Name: "a", State: Active, Addresses: []string{"b"}}}},
		{Nodes: []Node{{Name: "a", State: Active}, {Name: "a", State: Active}}},
	} {
		require.Error(t, record.Validate(), "%+v", record)
	}
}

var fixture = Stored{Node: "trucks-1", Layout: "trucks (4 keyed instances)", Record: Record{
	Deployment: 0xfedcba9876543211, Formation: Formed, Instances: []string{"trucks-1"},
	Nodes: []Node{
		{Name: "trucks-1", Version: 4, State: Active, IsRestarting: true, Host: "a", Zone: "z", Addresses: []string{"10.0.0.1:7000"}, ReplicaCount: 3},
		{Name: "trucks-2", Version: 5, State: Leaving, IsSuspect: true},
	},
}}

func TestFileOfFormat1IsRead(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/format-1")))
	loaded, err := Load(system.NewFileSystem(base.FileHooks{}), directory)
	require.NoError(t, err)
	require.Equal(t, fixture, loaded)
}

func TestLoadNeverReturnsADamagedRecord(t *testing.T) {
	files, directory := system.NewFileSystem(base.FileHooks{}), t.TempDir()
	_, err := Load(files, directory)
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.NoError(t, Save(files, directory, fixture))
	path := filepath.Join(directory, fileName)
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	for index := range data {
		data[index] ^= 1
		require.NoError(t, os.WriteFile(path, data, base.FileMode))
		_, err := Load(files, directory)
		require.Equal(t, base.CodeCorrupt, base.GetCode(err), "offset %d", index)
		data[index] ^= 1
	}
}
