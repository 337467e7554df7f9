package main

import (
	"context"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
)

type forceFlags struct{ isDryRun, isConfirmed bool }

// forceResult is the output of the command.
type forceResult struct {
	Instance string `json:"instance"`
	// Node holds the best replica.
	Node     string             `json:"node"`
	IsForced bool               `json:"forced"`
	Replicas []adminapi.Replica `json:"replicas"`
}

func newForceCommand(c *cli) *cobra.Command {
	var flags forceFlags
	command := &cobra.Command{
		Use:   "force INSTANCE",
		Short: "Continue an instance whose majority is lost for good from its best remaining replica",
		Long: `Continue an instance whose majority is lost for good from its best remaining replica. Commits that only the
lost replicas had are lost, so first start every node that can still start. The instance runs again by itself if
every peer confirms that it lacks no commit. Otherwise it is fenced until "callkernel recover".

The replica continues as a group of one, and the running nodes replace their copies with it. The command waits up to 5
s while a majority has data, and is refused once the instance has a leader. Two forced replicas of one instance stop
it when they meet.

In a service that uses Open, the process of a fenced or quarantined instance exits, so force the instance of the
remaining node last. Then run "callkernel recover --database" for each fenced instance and start it. Add --force if
the other processes have exited.`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: c.completeInstanceName,
		RunE:              c.runChange(flags.forceInstance),
	}
	command.Flags().BoolVar(&flags.isDryRun, "dry-run", false, "print the replicas and the best one, and change nothing")
	command.Flags().BoolVar(&flags.isConfirmed, "yes", false, "confirm that the other replicas are lost")
	return command
}

// An instance also lacks a leader during a failover, so force waits for electionWait while a majority of its replicas has data.
const electionWait, electionPollInterval = 5 * time.Second, 100 * time.Millisecond

func mayBeElecting(replicas []adminapi.Replica) bool {
	dataCount, desiredCount := 0, 0
	for _, replica := range replicas {
		if replica.Leader != "" {
			return false
		}
		if replica.HasData {
			dataCount, desiredCount = dataCount+1, max(desiredCount, replica.DesiredCopies)
		}
	}
	return 2*dataCount > desiredCount
}

// chooseForcedReplica returns the best of the sorted replicas, or one with a restored file if none has data.
func chooseForcedReplica(name string, replicas []adminapi.Replica) (adminapi.Replica, error) {
	bestIndex := slices.IndexFunc(replicas, func(replica adminapi.Replica) bool { return replica.HasData })
	// An instance with two histories has a leader, but stays stopped while the nodes of the other history do not answer.
	isStopped := slices.ContainsFunc(replicas, func(replica adminapi.Replica) bool { return replica.HasUnreachableFork })
	if index := slices.IndexFunc(replicas, func(replica adminapi.Replica) bool { return replica.Leader != "" }); index >= 0 && bestIndex >= 0 &&
		!isStopped {
		return adminapi.Replica{}, newExitError(exitFailure, "instance %s has the leader %s, so it has not lost its majority", name, replicas[index].Leader)
	}
	if bestIndex < 0 {
		bestIndex = slices.IndexFunc(replicas, func(replica adminapi.Replica) bool { return replica.HasRestoredFile })
	}
	if bestIndex < 0 {
		return adminapi.Replica{}, newExitError(exitFailure,
			"no node that answers has data of instance %s. Start each node that still has its disk, and repeat this command. "+
				"Only if all disks are lost, restore a backup and run 'callkernel recover'", name)
	}
	return replicas[bestIndex], nil
}

func (f *forceFlags) forceInstance(ctx context.Context, s *session, args []string) error {
	name := args[0]
	if !f.isDryRun && !f.isConfirmed {
		return newExitError(exitUsage, "forcing %s cannot be undone; pass --dry-run to list its replicas, or --yes", name)
	}
	if s.address != "" {
		return newExitError(exitUsage, "force compares the replicas on all nodes, so it needs --directory instead of --address")
	}
	replicas, nodes, err := s.findReplicas(ctx, name)
	for end := time.Now().Add(electionWait); err == nil && mayBeElecting(replicas) && time.Now().Before(end); {
		time.Sleep(electionPollInterval)
		replicas, nodes, err = s.findReplicas(ctx, name)
	}
	if err != nil {
		return err
	}
	best, err := chooseForcedReplica(name, replicas)
	if err != nil {
		return err
	}
	for _, node := range nodes {
		if node.Error != nil {
			s.printNotice("Node %s is taken for lost: %v", node.Node, node.Error)
		}
	}
	if !f.isDryRun {
		if _, err := best.Controller.ForceInstance(ctx, adminapi.ForceRequest{Instance: name}); err != nil {
			return err
		}
	}
	return s.printResult(forceResult{name, best.Node, !f.isDryRun, replicas}, func(p *printer) {
		printReplicas(p, map[string][]adminapi.Replica{name: replicas})
		p.printLine("")
		if f.isDryRun {
			p.printLine("This was a dry run. The best replica is on %s.", best.Node)
		} else {
			p.printLine("%s continues from the replica on %s. If 'callkernel status' shows it fenced, run 'callkernel recover %[1]s'.", name, best.Node)
			p.printLine("Replace each node that is gone for good, or lower 'replicas'. Otherwise the instance can wait for it again after a reboot.")
		}
	})
}
