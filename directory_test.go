package callkernel

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/directory"
)

func TestFailedDirectoryUpdateKeepsLastGoodContent(t *testing.T) {
	path := filepath.Join(t.TempDir(), "directory.yaml")
	writeFile := func(text string) { require.NoError(t, os.WriteFile(path, []byte(text), 0o600)) }
	writeFile("instances: [{name: a, service: s, address: 'host:1'}]")
	loaded, err := LoadDirectory(path)
	require.NoError(t, err)

	writeFile("instances: [{name: b, serv")
	require.ErrorContains(t, loaded.Reload(), "directory.yaml:1:")
	require.ErrorContains(t, loaded.Replace(Instance{Name: "b"}), "service name")
	require.Equal(t, []Instance{{Name: "a", Service: "s", Address: "host:1"}}, loaded.ListInstances())

	writeFile(`{"instances": [{"name": "b", "service": "s", "address": "host:2"}]}`)
	require.NoError(t, loaded.Reload())
	require.Equal(t, []Instance{{Name: "b", Service: "s", Address: "host:2"}}, loaded.ListInstances())
}

func acceptUpdate(*directory.Snapshot) error { return nil }

func TestDirectoryNotifiesSubscribersInOrder(t *testing.T) {
	shared, err := NewDirectory(Instance{Name: "old", Service: "s", Address: "host:1"})
	require.NoError(t, err)
	var events []string
	subscribeAs := func(name string) func() {
		return shared.subscribe(acceptUpdate, func() { events = append(events, name+" "+shared.getSnapshot().ListNames()[0]) })
	}
	subscribeAs("first")
	unsubscribe := subscribeAs("second")
	subscribeAs("third")
	unsubscribe()

	require.ErrorContains(t, shared.Reload(), "no file path")
	require.ErrorContains(t, shared.Replace(), "no instances")
	require.NoError(t, shared.Replace(AssignShards(Instance{Name: "new", Service: "s", Address: "host:1"})...))
	require.Equal(t, []string{"first new", "third new"}, events)
}
