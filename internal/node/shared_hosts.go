package node

import (
	"fmt"
	"net"

	"github.com/gulmarfreight/callkernel/internal/membership"
	"github.com/gulmarfreight/callkernel/internal/replication"
)

// explainSharedHost names a host that has several voters of a group and with them its majority, or returns "". A cluster on
// loopback addresses is meant to run on one machine.
func explainSharedHost(record *membership.Record, status *replication.Status) string {
	voterCount, votersByHost := 0, map[string][]string{}
	for _, member := range status.Members {
		if node, _ := record.FindNode(member.Node); member.IsVoter {
			voterCount++
			votersByHost[node.Host] = append(votersByHost[node.Host], member.Node)
		}
	}
	for host, voters := range votersByHost { // At most one host has a majority.
		if len(voters) > max(1, voterCount/2) && host != "" && host != "localhost" && !net.ParseIP(host).IsLoopback() {
			return fmt.Sprintf("%s are a majority of the voters and share host %s, whose loss would stop the instance and can lose commits. "+
				"Move a node to another host, or add one there.", joinNames(voters), host)
		}
	}
	return ""
}
