package directory

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

func newInstances(service string, count int) []Instance {
	instances := make([]Instance, count)
	for index := range instances {
		name := fmt.Sprintf("%s-%d", service, index)
		instances[index] = Instance{Name: name, Service: service, Address: name + ".test:7000"}
	}
	return instances
}

func newSnapshot(t *testing.T, instances ...Instance) *Snapshot {
	t.Helper()
	snapshot, err := New(instances...)
	require.NoError(t, err)
	return snapshot
}

func loadText(t *testing.T, text string) (*Snapshot, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "directory.yaml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return Load(path)
}

func countOwnedShards(snapshot *Snapshot, service string) map[string]int {
	counts := map[string]int{}
	for shard := -1; shard <= base.ShardCount; shard++ {
		if owner, ok := snapshot.GetOwner(service, shard); ok {
			counts[owner]++
		}
	}
	return counts
}

func TestOwnership(t *testing.T) {
	snapshot := newSnapshot(t, slices.Concat(AssignShards(newInstances("keyed", 3)...), newInstances("unkeyed", 2), newInstances("lone", 1))...)
	require.Equal(t, map[string]int{"keyed-0": 341, "keyed-1": 341, "keyed-2": 342}, countOwnedShards(snapshot, "keyed"))
	require.Equal(t, map[string]int{"lone-0": base.ShardCount}, countOwnedShards(snapshot, "lone"))
	require.Empty(t, countOwnedShards(snapshot, "unkeyed"))
	require.Empty(t, countOwnedShards(snapshot, "unknown"))
	require.Equal(t, []string{"keyed-0", "keyed-1", "keyed-2", "lone-0", "unkeyed-0", "unkeyed-1"}, snapshot.ListNames())
	require.Equal(t, []string{"unkeyed-0", "unkeyed-1"}, snapshot.ListServiceNames("unkeyed"))
	require.Nil(t, snapshot.ListServiceNames("unknown"))
	require.Zero(t, snapshot.GetShardFingerprint("unkeyed-0"))
	require.NotEqual(t, snapshot.GetShardFingerprint("keyed-0"), snapshot.GetShardFingerprint("keyed-1"))
}

func TestInputOrderMovesNoKey(t *testing.T) {
	instances := newInstances("payments", 7)
	expected := newSnapshot(t, AssignShards(instances...)...)
	slices.Reverse(instances)
	require.Equal(t, expected, newSnapshot(t, AssignShards(instances...)...))
}

func TestMoreInstancesThanShards(t *testing.T) {
	snapshot := newSnapshot(t, AssignShards(newInstances("booking", 3000)...)...)
	require.Len(t, countOwnedShards(snapshot, "booking"), base.ShardCount)
}

// Services place their data by these hashes and databases store them, so they never change.
func TestHashesAreStable(t *testing.T) {
	require.Equal(t, 0xef46db3751d8e999%base.ShardCount, GetShard(""))
	require.Equal(t, 0x44bc2cf5ad770999%base.ShardCount, GetShard("abc"))
	require.Equal(t, 0xd24ec4f1a98c6e5b%base.ShardCount, GetShard("a"))
	for _, shards := range []string{"", "0-1023", " 700, 701 - 1023,0-699"} {
		snapshot := newSnapshot(t, Instance{Name: "a", Service: "s", Address: ":1", Shards: shards})
		require.Equal(t, uint64(0xd03e383c0b331650), snapshot.GetShardFingerprint("a"))
	}
}

func TestRankIsConsistentAndBalanced(t *testing.T) {
	names := newSnapshot(t, newInstances("payments", 10)...).ListNames()
	firstCounts := map[string]int{}
	for _, subject := range newInstances("booking", 3000) {
		ranked := Rank(subject.Name, names)
		firstCounts[ranked[0]]++
		expected := slices.DeleteFunc(ranked, func(name string) bool { return name == names[0] })
		require.Equal(t, expected, Rank(subject.Name, names[1:]))
	}
	require.True(t, slices.IsSorted(names), "Rank modified its argument")
	for _, name := range names {
		require.InDelta(t, 300, firstCounts[name], 60)
	}
}

func TestMarshalRoundTrip(t *testing.T) {
	instances := []Instance{
		{Name: "007", Service: "null", Address: "[::1]:7000", AdminAddress: "[::1]:7100", Shards: "0"},
		{Name: "true", Service: "null", Address: "host.test:7000", Shards: "1-1023"},
	}
	data, err := Marshal(instances)
	require.NoError(t, err)
	snapshot, err := loadText(t, string(data))
	require.NoError(t, err)
	require.Equal(t, instances, snapshot.ListInstances())
}

func TestUnquotedScalarsKeepTheirText(t *testing.T) {
	snapshot, err := loadText(t, "instances:\n- {name: 007, service: 1.10, address: 10.0.0.1:80}")
	require.NoError(t, err)
	instance, ok := snapshot.GetInstance("007")
	require.True(t, ok)
	require.Equal(t, Instance{Name: "007", Service: "1.10", Address: "10.0.0.1:80"}, instance)
}

func TestLoadErrorsNameLineAndCause(t *testing.T) {
	const first = "instances:\n- name: a\n  service: s\n  address: host:1\n"
	const second = "- name: b\n  service: s\n  address: host:2\n"
	for _, test := range [][2]string{
		{"instances: []", "1: the directory has no instances"},
		{first + "  shard: 1", `5: unknown key "shard"`},
		{first + "- name: a", `5: duplicate instance name "a"`},
		{first + "- name: b c", `5: instance name "b c" must start`},
		{first + "- name: b", `5: instance "b": service name "" must start`},
		{first + "- {name: b, service: s}", `5: instance "b": address "" is not HOST:PORT`},
		{first + "- {name: b, service: s, address: HOST:01}", `5: instance "b": address "HOST:01" is already used by instance "a"`},
		{first + "  admin_address: https://host:2", `5: instance "a": address "https://host:2" is not HOST:PORT`},
		{first + "  admin_address: host:65536", `5: instance "a": address "host:65536" is not HOST:PORT`},
		{first + "  shards: 0-1024", `5: instance "a": shards element "0-1024" is not`},
		{first + "  shards: 9-3", `5: instance "a": shards element "9-3" is not`},
		{first + "  shards: -1", `5: instance "a": shards element "-1" is not`},
		{first + "  shards: 0-1023,5", `5: instance "a": shard 5 is listed twice`},
		{first + "  shards: 0-511\n" + second, `5: service "s": no instance owns shards 512-1023`},
		{first + "  shards: 0-512\n" + second + "  shards: 512-1023", `9: instance "b": shard 512 is already owned by instance "a"`},
	} {
		_, err := loadText(t, test[0])
		require.ErrorContains(t, err, "directory.yaml:"+test[1])
		require.Equal(t, base.CodeInvalidArgument, base.GetCode(err))
	}
}
