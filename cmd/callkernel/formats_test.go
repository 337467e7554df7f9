package main

import (
	"strings"
	"testing"
	"text/tabwriter"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
)

func TestStatusSaysWhyAServiceKeepsItsFormat(t *testing.T) {
	buildNode := func(name string, format int, keepsOldFormats bool) adminapi.NodeStatus {
		membership := base.MembershipStats{DatabaseFormat: format, KeepsOldFormats: keepsOldFormats}
		replicas := []base.ReplicaStats{{HasData: !strings.HasPrefix(name, "f")}}
		return adminapi.NodeStatus{Node: name, Service: name[:1], Result: base.NodeStats{Membership: membership, Replicas: replicas}}
	}
	var output strings.Builder
	p := &printer{tabwriter.NewWriter(&output, 0, 0, 1, ' ', 0)}
	printFormatGates(p, []adminapi.NodeStatus{
		buildNode("a-1", 7, true), buildNode("a-2", 0, false),
		buildNode("b-1", 7, true), buildNode("b-2", 7, false),
		buildNode("c-1", 7, false), {Node: "c-2", Service: "c", Error: new(base.Error)},
		buildNode("d-1", 9, true), buildNode("e-1", 0, false), buildNode("f-1", 7, false),
	})
	require.NoError(t, p.writer.Flush())
	require.Equal(t, `Service a keeps database format 7 until these nodes are upgraded: a-2.
Service b keeps database format 7 until these nodes run without KeepOldFormats: b-1.
Service c keeps database format 7 until it has its lock and all its nodes respond.
`, output.String())
}
