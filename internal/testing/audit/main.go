// Command audit checks the documented promises of callkernel from the outside. It runs instances as
// processes with mutual TLS, injects faults under load, records what clients and handlers observe,
// and checks that record against each promise.
//
// It uses only the public API and the callkernel command. It shares no code with the simulator's
// checker or the testbed, so that a wrong assumption in those does not hide a fault here.
//
// It needs Linux and root, because each database is on its own loop-mounted ext4 image.
//
// In the failover topology, four instances run on five nodes, which are partitioned, paused, killed, overloaded, cloned, scaled and
// redeployed. They leave together, start with a partial directory, and get empty hosts as soon as all are ready (G10). They crash in
// overlapping turns (G11). Their disks fill, lose power, and are emptied, rolled back and damaged. No operator helps. The replicated
// topology has a drain in place of clones, scaling and deploys, and in the single one an operator recovers the lost disks. A failed run
// keeps its record and logs.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/gulmarfreight/callkernel"
)

// topology is the way in which the audited service is deployed.
type topology string

const (
	singleTopology     topology = "single"     // Open, with one copy of each database
	replicatedTopology topology = "replicated" // Open, with three copies
	failoverTopology   topology = "failover"   // OpenNode, with three copies
)

func (t topology) isReplicated() bool { return t == replicatedTopology || t == failoverTopology }

type options struct {
	topology     topology
	duration     time.Duration
	seed         uint64
	callInterval time.Duration
	stepsClocks  bool
	// retention is 0 for the kernel's default, under which no call may expire.
	retention time.Duration
	// oldRevision is "" for a run without an upgrade.
	oldRevision     string
	hasFiveReplicas bool
	usesDNS         bool
	// faultNames is "" for all faults.
	faultNames string
}

func main() {
	var settings options
	flag.StringVar((*string)(&settings.topology), "topology", string(failoverTopology),
		"single (Open with one copy), replicated (Open with three) or failover (OpenNode)")
	flag.StringVar(&settings.faultNames, "faults", "", "comma-separated faults of a replicated topology, instead of all")
	flag.BoolVar(&settings.hasFiveReplicas, "five-replicas", false, "keep five copies, in the failover topology without an upgrade")
	flag.BoolVar(&settings.usesDNS, "dns", false, "find the nodes of the failover topology through DNS; such a run has no partition and no clone")
	flag.DurationVar(&settings.duration, "duration", time.Minute, "minimum duration of the load")
	flag.Uint64Var(&settings.seed, "seed", 1, "seed of the calls and the fault schedule")
	flag.DurationVar(&settings.callInterval, "call-interval", 10*time.Millisecond, "mean interval between the calls of each client")
	flag.DurationVar(&settings.retention, "retention", 0, "short Config.Retention, so that GC runs; such a run loses no disk")
	flag.BoolVar(&settings.stepsClocks, "clock-steps", false, "step the wall clock inside each instance's process")
	flag.StringVar(&settings.oldRevision, "upgrade-from", "", "start on the library of this git `revision`, and upgrade the instances in turn")
	recordPath := flag.String("check", "", "only check the record.jsonl of an earlier run at this `path`")
	manifest := flag.String("instance", "", "run one instance with this JSON manifest; set by the audit itself")
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	var err error
	switch {
	case *manifest != "":
		err = runInstance(ctx, *manifest)
	case *recordPath != "":
		err = checkRecordFile(*recordPath)
	default:
		err = runAudit(ctx, settings)
	}
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "audit:", err)
		if errors.Is(err, callkernel.ErrReplicasNeeded) {
			os.Exit(exitCodeReplicasNeeded)
		}
		os.Exit(1)
	}
}

func runAudit(ctx context.Context, settings options) error {
	if settings.retention > 0 && settings.oldRevision != "" {
		return errors.New("--retention excludes --upgrade-from, which restores a backup")
	}
	if settings.topology != singleTopology && !settings.topology.isReplicated() {
		return fmt.Errorf("--topology is %q; expected single, replicated or failover", settings.topology)
	}
	if (settings.hasFiveReplicas || settings.usesDNS) && (settings.topology != failoverTopology || settings.oldRevision != "") {
		return errors.New("--five-replicas and --dns need --topology failover, and exclude --upgrade-from")
	}
	directory, err := os.MkdirTemp("", "callkernel-audit-")
	if err != nil {
		return err
	}
	events, err := recordRun(ctx, directory, settings)
	// Without the final rows, every call would look lost.
	if slices.ContainsFunc(events, func(e event) bool { return e.Kind == callRow && !e.Lost }) {
		err = errors.Join(err, checkRecord(events).printVerdicts(os.Stdout))
	}
	if err != nil {
		return fmt.Errorf("%w\nthe record, logs and disk images are in %s", err, directory)
	}
	return os.RemoveAll(directory)
}

func checkRecordFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var history collector
	if err := history.readEvents(file); err != nil {
		return err
	}
	return checkRecord(history.events).printVerdicts(os.Stdout)
}

func recordRun(ctx context.Context, directory string, settings options) ([]event, error) {
	history, err := startCollector(directory)
	if err != nil {
		return nil, err
	}
	fleet := &cluster{options: settings, directory: directory, history: history}
	history.record(event{Kind: runStarted, Value: string(settings.topology)})
	err = fleet.deploy(ctx)
	if err == nil {
		err = fleet.injectFaults(ctx)
	}
	if err == nil {
		err = fleet.collectFinalState(ctx)
	}
	err = errors.Join(err, fleet.close())
	events, collectErr := history.finish()
	return events, errors.Join(err, collectErr)
}
