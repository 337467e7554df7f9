package main

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
)

func newNodesCommand(c *cli) *cobra.Command {
	return &cobra.Command{
		Use:   "nodes",
		Short: "Print the nodes of each service, with the instances that they run and their failovers",
		Args:  cobra.NoArgs,
		RunE: c.runChange(func(ctx context.Context, s *session, _ []string) error {
			nodes := new(adminapi.Monitor).ListNodes(ctx, s.services...)
			return cmp.Or(s.printResult(nodes, func(p *printer) { printNodes(p, nodes) }), checkNodeAnswers(nodes))
		}),
	}
}

func printNodes(p *printer, nodes []adminapi.NodeStatus) {
	p.printRow("SERVICE", "NODE", "ADDRESS", "REPLICAS", "TAKEOVERS", "FAILOVERS", "RUNS", "PROBLEM")
	for _, node := range nodes {
		if node.Error != nil {
			p.printRow(node.Service, node.Node, node.Address, "", "", "", "", describeNodeProblem(node))
			continue
		}
		var running []string
		for _, replica := range node.Result.Replicas {
			if replica.Running {
				running = append(running, replica.Instance)
			}
		}
		p.printRow(node.Service, node.Node, node.Address, len(node.Result.Replicas), node.Result.Takeovers, node.Result.Failovers,
			strings.Join(running, ","), describeNodeProblem(node))
	}
	printFailovers(p, nodes)
}

// printFailovers prints the latest failovers that the nodes remember, newest first.
func printFailovers(p *printer, nodes []adminapi.NodeStatus) {
	const maxRows = 20
	type row struct {
		base.Failover

		node string
	}
	var rows []row
	for _, node := range nodes {
		for _, failover := range node.Result.LatestFailovers {
			rows = append(rows, row{failover, node.Node})
		}
	}
	if len(rows) == 0 {
		return
	}
	slices.SortStableFunc(rows, func(a, b row) int { return b.Time.Compare(a.Time) })
	p.printLine("")
	p.printRow("FAILOVER OF", "FROM", "TO", "TIME")
	for _, failover := range rows[:min(len(rows), maxRows)] {
		p.printRow(failover.Instance, failover.PreviousLeader, failover.node, formatTime(failover.Time))
	}
}

func describeNodeProblem(node adminapi.NodeStatus) string {
	return cmp.Or(formatError(node.Error), node.Result.Problem)
}

func checkNodeAnswers(nodes []adminapi.NodeStatus) error {
	failed := slices.DeleteFunc(slices.Clone(nodes), func(node adminapi.NodeStatus) bool { return node.Error == nil })
	if len(failed) == 0 {
		return nil
	}
	return newExitError(getExitCode(failed[0].Error), "%d of %d nodes gave no answer; %s: %s",
		len(failed), len(nodes), cmp.Or(failed[0].Node, failed[0].Service), failed[0].Error.Message)
}

func newReplicasCommand(c *cli) *cobra.Command {
	return &cobra.Command{
		Use:   "replicas",
		Short: "Print each replica of each instance, with its role, its lag and why it waits",
		Args:  cobra.NoArgs,
		RunE: c.runChange(func(ctx context.Context, s *session, _ []string) error {
			nodes := new(adminapi.Monitor).ListNodes(ctx, s.services...)
			groups := adminapi.GroupReplicas(nodes)
			maps.DeleteFunc(groups, func(instance string, _ []adminapi.Replica) bool {
				_, isSelected := s.selected.GetTarget(instance)
				return !isSelected && s.instanceNames != nil
			})
			return cmp.Or(s.printResult(groups, func(p *printer) { printReplicas(p, groups) }), checkNodeAnswers(nodes))
		}),
	}
}

// printReplicas also has a row for each member of a group whose node has not answered.
func printReplicas(p *printer, groups map[string][]adminapi.Replica) {
	p.printRow("INSTANCE", "NODE", "ROLE", "TERM", "LAST ENTRY", "LAG", "PROBLEM")
	for _, instance := range slices.Sorted(maps.Keys(groups)) {
		for _, row := range adminapi.ListMembers(groups[instance]) {
			var lag any = ""
			if row.LagEntries != nil {
				lag = *row.LagEntries
			}
			if row.HasAnswered {
				p.printRow(instance, row.Node, row.Role, row.Term, row.LastIndex, lag, row.Problem)
			} else {
				p.printRow(instance, row.Node, row.Role, "", "", lag, row.Problem)
			}
		}
	}
}

// findReplicas returns the replicas of an instance in the order of adminapi.GroupReplicas, and the nodes of its service.
func (s *session) findReplicas(ctx context.Context, instance string) ([]adminapi.Replica, []adminapi.NodeStatus, error) {
	services := s.services
	if s.address == "" {
		target, err := s.getTarget(instance)
		if err != nil {
			return nil, nil, err
		}
		services = slices.DeleteFunc(slices.Clone(services), func(service adminapi.Service) bool { return service.Name != target.Service })
	}
	nodes := new(adminapi.Monitor).ListNodes(ctx, services...)
	replicas := adminapi.GroupReplicas(nodes)[instance]
	if len(replicas) == 0 {
		return nil, nil, cmp.Or(checkNodeAnswers(nodes), newExitError(exitFailure, "no node has a replica of instance %q", instance))
	}
	return replicas, nodes, nil
}
