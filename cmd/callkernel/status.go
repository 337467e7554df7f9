package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
)

func newStatusCommand(c *cli) *cobra.Command {
	var onlyProblems bool
	command := &cobra.Command{
		Use:   "status",
		Short: "Print the state, leader, copies, open work and problems of each instance",
		Long: `Print the state, leader, copies, open work and problems of each instance, or why it waits. "single" marks an instance that has
one copy by design. The lag is "?" or ">=N" while a replica has not answered its current leader. With --database, the state is
the stored one, and there is no uptime.`,
		Args: cobra.NoArgs,
		RunE: c.runQuery(func(ctx context.Context, s *session, _ []string) error { return s.printStatus(ctx, onlyProblems) }),
	}
	command.Flags().BoolVar(&onlyProblems, "problems", false, "omit the instances that have no problem")
	return command
}

func (s *session) printStatus(ctx context.Context, onlyProblems bool) error {
	status := new(adminapi.Monitor).GetStatus(ctx, adminapi.Deployment{Instances: s.selected, Services: s.services})
	instances, unhealthy := status.Instances, []adminapi.InstanceStatus{}
	failures := status.ListFailures()
	for _, instance := range instances {
		if instance.Error != nil || len(instance.Result.Problems) > 0 {
			unhealthy = append(unhealthy, instance)
		}
	}
	if onlyProblems {
		instances = unhealthy
	}
	// The row of an instance that has not answered already covers the node of its name, unless that reports a further problem.
	unhealthyNodes := slices.DeleteFunc(slices.Clone(status.Nodes), func(node adminapi.NodeStatus) bool {
		return describeNodeProblem(node) == "" || slices.ContainsFunc(failures, func(f adminapi.Failure) bool {
			return f.Instance == node.Node && strings.Contains(f.Error.Message, node.Result.Problem)
		})
	})
	err := cmp.Or(s.printResult(instances, func(p *printer) {
		printInstances(p, instances)
		p.printLine("")
		for _, node := range unhealthyNodes {
			p.printLine("Node %s of %s: %s", cmp.Or(node.Node, "list"), node.Service, describeNodeProblem(node))
		}
		printPauses(p, status.Pauses, s.selected)
		for _, limit := range status.RateLimits {
			p.printLine("Rate limit %s of %s: %d per %s on %d instances, where %d runs wait",
				limit.Name, limit.Service, limit.Count, limit.Period, limit.InstanceCount, limit.WaitingRuns)
		}
		printFormatGates(p, status.Nodes)
		p.printLine("%d healthy, %d with problems, %d without an answer", len(s.selected)-len(unhealthy), len(unhealthy)-len(failures), len(failures))
	}), s.checkFailures(failures))
	if err == nil && len(unhealthy) > 0 {
		return newExitError(exitUnhealthy, "%d of %d instances report problems", len(unhealthy), len(s.selected))
	}
	index := slices.IndexFunc(unhealthyNodes, func(node adminapi.NodeStatus) bool { return node.Result.Problem != "" })
	if err == nil && index >= 0 {
		return newExitError(exitUnhealthy, "node %s reports a problem: %s", unhealthyNodes[index].Node, unhealthyNodes[index].Result.Problem)
	}
	return err
}

// printInstances has the column ARCHIVE LAG only if an instance has an archive.
func printInstances(p *printer, instances []adminapi.InstanceStatus) {
	hasArchive := slices.ContainsFunc(instances, func(instance adminapi.InstanceStatus) bool { return instance.Result.Archive != nil })
	printRow := func(archiveLag string, cells ...any) {
		if hasArchive {
			cells = slices.Insert(cells, len(cells)-1, any(archiveLag))
		}
		p.printRow(cells...)
	}
	printRow("ARCHIVE LAG", "INSTANCE", "STATE", "LEADER", "COPIES", "LAG", "UPTIME", "BACKLOG", "BOUND", "RUNS", "PEERS", "DATABASE", "PROBLEMS")
	for _, instance := range instances {
		var leader, copies, lag string
		if replica := instance.Replica; replica != nil {
			leader, copies, lag = describeLeader(replica), describeCopies(replica), describeLag(replica)
		}
		if instance.Error != nil {
			printRow("", instance.Instance, strings.ToUpper(string(instance.Error.Code)), leader, copies, lag, "", "", "", "", "", "", instance.Error.Message)
			continue
		}
		summary, state := instance.Result, string(instance.Result.Mode)
		if summary.Draining {
			state += ",draining"
		}
		if len(summary.Pauses) > 0 {
			state += ",paused"
		}
		if summary.Mode == base.ModeWaiting {
			printRow("", instance.Instance, state, leader, copies, lag, "", "", "", "", "", "", strings.Join(summary.Problems, "; "))
			continue
		}
		if summary.OpenedAt.IsZero() {
			state = "stored:" + state
		}
		printRow(describeArchiveLag(summary.Archive), instance.Instance, state, leader, copies, lag, formatAge(summary.OpenedAt), summary.BacklogCalls,
			summary.BoundCalls, summary.OpenRuns, summary.ConnectedPeers, humanize.IBytes(uint64(summary.DatabaseBytes)),
			strings.Join(summary.Problems, "; "))
	}
}

func describeArchiveLag(stats *base.ArchiveStats) string {
	if stats == nil {
		return ""
	}
	return stats.Lag.Round(100 * time.Millisecond).String()
}

func describeLeader(replica *adminapi.Replica) string {
	if replica.IsFailover {
		return fmt.Sprintf("%s (failover from %s)", replica.Leader, replica.PreviousLeader)
	}
	return replica.Leader
}

// describeCopies gives no count without a leader, since only that knows which voters are current.
func describeCopies(replica *adminapi.Replica) string {
	switch {
	case replica.DesiredCopies == 1 && replica.Copies <= 1:
		return "single"
	case replica.IsLeader():
		return fmt.Sprintf("%d/%d", replica.Copies, replica.DesiredCopies)
	default:
		return fmt.Sprintf("?/%d", replica.DesiredCopies)
	}
}

// describeLag returns the number of commits that the last replica lacks. That is a lower bound, or "?" instead of 0, if a lag is unknown.
func describeLag(replica *adminapi.Replica) string {
	if !replica.IsLeader() || len(replica.Members) < 2 {
		return ""
	}
	lag := slices.MaxFunc(replica.Members, func(a, b base.MemberStats) int { return cmp.Compare(a.LagEntries, b.LagEntries) }).LagEntries
	switch {
	case !slices.ContainsFunc(replica.Members, func(member base.MemberStats) bool { return member.LagUnknown }):
		return fmt.Sprint(lag)
	case lag > 0:
		return fmt.Sprint(">=", lag)
	}
	return "?"
}
