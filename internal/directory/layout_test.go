package directory_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/directory"
)

// buildLayout returns a directory of service "a" with settings. Each of entries is NAME or NAME=SHARDS.
func buildLayout(t *testing.T, settings directory.Service, entries string) *directory.Snapshot {
	instances := []directory.Instance{{Name: "other", Service: "other", Address: "other:1"}}
	for entry := range strings.FieldsSeq(entries) {
		name, shards, _ := strings.Cut(entry, "=")
		instances = append(instances, directory.Instance{Name: name, Service: "a", Address: name + ":1", Shards: shards})
	}
	settings.Name = "a"
	snapshot, err := directory.NewWithServices([]directory.Service{settings}, instances...)
	require.NoError(t, err)
	return snapshot
}

func formatLayout(snapshot *directory.Snapshot) string {
	var entries []string
	for _, name := range snapshot.ListServiceNames("a") {
		shards := snapshot.GetShards(name)
		entries = append(entries, strings.TrimSuffix(fmt.Sprintf("%s=%s", name, &shards), "="))
	}
	return strings.Join(entries, " ")
}

func TestLockDecidesLayoutOfItsService(t *testing.T) {
	const sharded, counted = "x=0-9 y=10-1023 z", "a.0=0-511 a.1=512-1023"
	listed, twoKeyed := directory.Service{}, directory.Service{Instances: 2, Keyed: true}
	for name, test := range map[string]struct {
		lockedSettings, settings                directory.Service
		locked, entries, expected, expectedText string
	}{
		"unchanged":               {listed, listed, sharded, sharded, sharded, ""},
		"added instance":          {listed, listed, sharded, sharded + " b", "b " + sharded, ""},
		"moved shard":             {listed, listed, sharded, "x=0-8 y=9-1023 z", sharded, `"0-9" on x and "10-1023" on y`},
		"added owner":             {listed, listed, sharded, "b=0-9 x y=10-1023 z", "b " + sharded, `"" on b and "0-9" on x`},
		"shards deleted":          {listed, listed, sharded, "x y z", sharded, "never changes its instance"},
		"shards added":            {listed, listed, "x y", "x=0 y=1-1023", "x y", "never changes its instance"},
		"renamed only instance":   {listed, listed, "x", "y", "x=0-1023 y", `omits instance "x"`},
		"omitted instance":        {listed, listed, sharded, "x=0-9 y=10-1023", sharded, "callkernel drain z"},
		"omitted schedule owner":  {listed, listed, "x y z", "y z", "x y z", "owns the schedules"},
		"grown only instance":     {listed, listed, "x", "b x", "b x=0-1023", ""},
		"separated":               {listed, directory.Service{Instances: 3, Keyed: true}, sharded, "m n", sharded, ""},
		"separated without keyed": {listed, directory.Service{Instances: 3}, sharded, "m n", sharded, `set "instances: 3" and "keyed: true"`},
		"separated with count 2":  {listed, twoKeyed, sharded, "m n", sharded, `set "instances: 3"`},
		"changed count":           {twoKeyed, directory.Service{Instances: 4, Keyed: true}, "m", "m", counted, `set "instances: 2"`},
		"deleted count":           {twoKeyed, listed, "m", "m", counted, `set "instances: 2"`},
	} {
		t.Run(name, func(t *testing.T) {
			lock := buildLayout(t, test.lockedSettings, test.locked).NewLock("a", 7)
			source := buildLayout(t, test.settings, test.entries)
			before, snapshot := formatLayout(source), source.WithLocks(directory.Locks{"a": {Lock: lock}})
			require.Equal(t, test.expected, formatLayout(snapshot))
			require.Equal(t, lock.ScheduleOwner, snapshot.GetScheduleOwner("a"))
			require.Equal(t, before, formatLayout(snapshot.WithLocks(nil)))
			require.NoError(t, snapshot.CheckLayout("other"))
			if test.expectedText == "" {
				require.NoError(t, snapshot.CheckLayout("a"))
			} else {
				require.ErrorContains(t, snapshot.CheckLayout("a"), test.expectedText)
			}
		})
	}
}

func TestServiceThatHasGrownFromOneInstanceNeedsNoRoutingKey(t *testing.T) {
	lock := buildLayout(t, directory.Service{}, "x").NewLock("a", 7).WithInstances("y")
	for _, settings := range []directory.Service{{}, {Instances: 2}} {
		snapshot := buildLayout(t, settings, "x y").WithLocks(directory.Locks{"a": {Lock: lock}})
		require.NoError(t, snapshot.CheckLayout("a"))
		require.False(t, snapshot.HasListedShards("a"))
		owner, _ := snapshot.GetKeyOwner("a", 1023)
		require.Equal(t, "x", owner)
	}
}

func TestSeparatedServiceWithoutShardsKeepsItsKeyOwners(t *testing.T) {
	lock := buildLayout(t, directory.Service{}, "x y").NewLock("a", 7)
	snapshot := buildLayout(t, directory.Service{Instances: 2}, "m").WithLocks(directory.Locks{"a": {Lock: lock}})
	for shard, expected := range map[int]string{0: "x", 511: "x", 512: "y", 1023: "y"} {
		owner, _ := snapshot.GetKeyOwner("a", shard)
		require.Equal(t, expected, owner)
	}
	require.Equal(t, lock, snapshot.NewLock("a", 7))
}
