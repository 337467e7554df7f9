package directory_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/directory"
)

const nodesSection = `instances:
  - {name: a-1, service: a, address: "h1:1", zone: east}
  - {name: a-2, service: a, address: "h2:1"}
  - {name: a-3, service: a, address: "h3:1"}
  - {name: b-1, service: b, address: "h1:2"}
services:
`

func loadServices(t *testing.T, content string) (*directory.Snapshot, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "directory.yaml")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return directory.Load(path)
}

func TestReplicaCountFollowsNodeCountUnlessSet(t *testing.T) {
	for section, expectedCounts := range map[string]map[string]int{
		"":                                       {"a": 3, "b": 1},
		"- {name: a, replicas: 1}":               {"a": 1, "b": 1},
		"- {name: b, instances: 4}":              {"b": 1},
		`- {name: c, instances: 4, dns: "c:70"}`: {"c": 3},
	} {
		snapshot, err := loadServices(t, nodesSection+section)
		require.NoError(t, err)
		for name, expectedCount := range expectedCounts {
			service, _ := snapshot.GetService(name)
			assert.Equal(t, expectedCount, service.Replicas, "%s with %q", name, section)
		}
	}
}

func TestInstanceCountSeparatesNodesFromInstances(t *testing.T) {
	snapshot, err := loadServices(t, nodesSection+"- {name: a, instances: 12, keyed: true}")
	require.NoError(t, err)
	assert.Len(t, snapshot.ListServiceNames("a"), 12)
	assert.Len(t, snapshot.ListNames(), 13)
	assert.Len(t, snapshot.ListNodes("a"), 3)
	_, isInstance := snapshot.GetInstance("a-1")
	assert.False(t, isInstance)
	node, _ := snapshot.GetNode("a-1")
	assert.Equal(t, "east", node.Zone)
	for shard, expectedOwner := range map[int]string{0: "a.0", 84: "a.0", 85: "a.1", 170: "a.2", 1023: "a.11"} {
		owner, _ := snapshot.GetOwner("a", shard)
		assert.Equal(t, expectedOwner, owner)
	}
	service, _ := snapshot.GetService("a")
	for shard := range 1024 {
		owner, _ := snapshot.GetOwner("a", shard)
		require.Equal(t, owner, service.GetOwner(shard))
	}
}

func TestDirectoryMayListOnlyDNSServices(t *testing.T) {
	snapshot, err := loadServices(t, `services: [{name: c, instances: 2, dns: "c.svc:70"}]`)
	require.NoError(t, err)
	assert.Equal(t, []string{"c.0", "c.1"}, snapshot.ListNames())
}

func TestInvalidServiceNamesLineAndCause(t *testing.T) {
	for section, expectedText := range map[string]string{
		"- {name: a, replicas: 4}":               `:7: service "a": replicas is 4; expected 1, 2, 3 or 5`,
		"- {name: a, replicas: 5}":               `:7: service "a": replicas is 5, but the number of its nodes is 3`,
		"- {name: aa, replicas: 1}":              `:7: service "aa": it has no node`,
		"- {name: a}\n- {name: a}":               `:8: duplicate service name "a"`,
		"- {name: a, instances: 1025}":           "instances is 1025; expected 1 to 1024",
		"- {name: a, keyed: true}":               "keyed needs a fixed number",
		`- {name: c, dns: "c:70"}`:               "dns needs a fixed number",
		"- {name: c, instances: 1, dns: c}":      `dns "c" is not HOST:PORT`,
		`- {name: a, instances: 1, dns: "c:70"}`: `both "dns" and listed nodes`,
		"- {name: a, replica: 1}":                `unknown key "replica"`,
	} {
		_, err := loadServices(t, nodesSection+section)
		assert.ErrorContains(t, err, expectedText)
	}
	services := []directory.Service{{Name: "a", Instances: 2}}
	_, err := directory.NewWithServices(services, directory.Instance{Name: "a.1", Service: "a", Address: "h:1"})
	assert.ErrorContains(t, err, `name "a.1" belongs to one of the instances`)
	_, err = directory.NewWithServices(services, directory.Instance{Name: "n", Service: "a", Address: "h:1", Shards: "0-1023"})
	assert.ErrorContains(t, err, `node "n" cannot have shards`)
	_, err = directory.New(directory.Instance{Name: "n", Service: "a", Address: "h:1", Zone: "us east"})
	assert.ErrorContains(t, err, `zone name "us east"`)
}
