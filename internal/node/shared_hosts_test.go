package node

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel/internal/membership"
	"github.com/gulmarfreight/callkernel/internal/replication"
)

func TestHostIsReportedOnlyWithMajorityOfSeveralVoters(t *testing.T) {
	for hosts, isReported := range map[string]bool{
		"x,x,y": true, "x,x,x": true, "x,x": true, "x,y,x,z,x": true, "192.0.2.1,192.0.2.1,192.0.2.2": true,
		"x": false, "x,y": false, "x,y,z": false, "x,x,y,y,z": false, ",,": false,
		"127.0.0.1,127.0.0.1,127.0.0.1": false, "::1,::1": false, "localhost,localhost": false,
	} {
		var record membership.Record
		var status replication.Status
		for index, host := range strings.Split(hosts, ",") {
			name := string(rune('a' + index))
			record.Nodes = append(record.Nodes, membership.Node{Name: name, Host: host})
			status.Members = append(status.Members, replication.MemberStatus{Node: name, IsVoter: true})
		}
		assert.Equal(t, isReported, explainSharedHost(&record, &status) != "", hosts)
	}
}
