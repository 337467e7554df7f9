package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
)

func TestUnfinishedMoveIsFoundInStatsOfEarlierRelease(t *testing.T) {
	snapshot, err := directory.New(
		directory.Instance{Name: "keyed-1", Service: "keyed", Address: "h:1", Shards: "0-511"},
		directory.Instance{Name: "keyed-2", Service: "keyed", Address: "h:2", Shards: "512-1023"},
		directory.Instance{Name: "plain-1", Service: "plain", Address: "h:3"},
		directory.Instance{Name: "plain-2", Service: "plain", Address: "h:4"},
		directory.Instance{Name: "alone-1", Service: "alone", Address: "h:5"},
	)
	require.NoError(t, err)
	for _, test := range []struct {
		instance     string
		stats        base.Stats
		isUnfinished bool
	}{
		{"keyed-1", base.Stats{OwnedShards: "0-511"}, false},
		{"keyed-1", base.Stats{OwnedShards: "0-511", ShardHandoff: "shards 0-9 are released when their open runs have finished"}, true},
		{"keyed-1", base.Stats{OwnedShards: "0-255"}, true},
		{"keyed-2", base.Stats{}, true},
		{"plain-1", base.Stats{OwnedShards: "0"}, false},
		{"plain-2", base.Stats{OwnedShards: "0"}, true},
		{"plain-2", base.Stats{Draining: true}, false},
		{"alone-1", base.Stats{}, false},
		{"alone-1", base.Stats{Draining: true}, true},
	} {
		listed, _ := snapshot.GetInstance(test.instance)
		problem := findUnfinishedMove(snapshot, listed.Service, test.instance, &test.stats)
		require.Equal(t, test.isUnfinished, problem != "", "%s with %+v: %s", test.instance, test.stats.OwnedShards, problem)
	}
}
