package main

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel/internal/testing/testbed/scenario"
)

// hostFlags are the flags of a run on several hosts.
type hostFlags struct {
	hosts          []string
	hostIndex      int
	zoneCount      int
	startAt        string
	externalFaults []string
}

func (f *hostFlags) addHostFlags(command *cobra.Command) {
	set := command.Flags()
	set.StringSliceVar(&f.hosts, "hosts", nil, "every host of the run, as HOST or HOST:FIRST_PORT (default port 7000)")
	set.IntVar(&f.hostIndex, "host-index", 0, "index of this host in --hosts, from 0")
	set.IntVar(&f.zoneCount, "zones", 1, "number of zones, to which the hosts of --hosts belong in turn")
	set.StringVar(&f.startAt, "start-at", "", "start of the load on every host, in RFC 3339 or Unix seconds")
	set.StringArrayVar(&f.externalFaults, "external-fault", nil,
		"count calls as touched by a fault that you inject: HOST_INDEXES@START+LENGTH, as in 3,4@60s+5s; without +LENGTH, the hosts never return")
	command.MarkFlagsRequiredTogether("hosts", "host-index", "start-at")
}

// applyHostFlags places the nodes of plan on the hosts, and adds the external faults to it.
func (f *hostFlags) applyHostFlags(plan *scenario.Plan) error {
	hostCount := max(len(f.hosts), 1)
	if f.hostIndex < 0 || f.hostIndex >= hostCount {
		return fmt.Errorf("--host-index is %d; it must be from 0 to %d", f.hostIndex, hostCount-1)
	}
	if f.zoneCount < 1 || f.zoneCount > hostCount {
		return fmt.Errorf("--zones is %d; it must be from 1 to the number of hosts, %d", f.zoneCount, hostCount)
	}
	for index, host := range f.hosts {
		f.hosts[index] = strings.TrimSpace(host)
	}
	for _, fault := range plan.Faults {
		if hostCount > 1 && fault.NeedsOneHost() {
			return fmt.Errorf("the %s fault at %s waits for readiness probes, which needs a run on one host", fault.Kind, fault.At)
		}
		for _, service := range plan.ListTargetServices(&fault) {
			if hostCount > 1 && (fault.Kind.ReplacesDatabase() || fault.Kind == scenario.Clone) && !service.IsReplicated() {
				return fmt.Errorf("a %s fault of service %q, which has one copy, can be checked only in a run on one host", fault.Kind, service.Name)
			}
		}
	}
	if err := plan.PlaceNodes(hostCount, f.zoneCount); err != nil {
		return err
	}
	for _, text := range f.externalFaults {
		if !addExternalFault(plan, text, hostCount) {
			return fmt.Errorf("--external-fault %q is not HOST_INDEXES@START[+LENGTH] with indexes below %d and a start before %s",
				text, hostCount, plan.Duration)
		}
	}
	return nil
}

func addExternalFault(plan *scenario.Plan, text string, hostCount int) (isValid bool) {
	indexes, times, _ := strings.Cut(text, "@")
	startText, lengthText, hasLength := strings.Cut(times, "+")
	start, startErr := time.ParseDuration(startText)
	length, lengthErr := time.ParseDuration(cmp.Or(lengthText, "0s"))
	var targets []string
	for indexText := range strings.SplitSeq(indexes, ",") {
		index, err := strconv.Atoi(indexText)
		if err != nil || index < 0 || index >= hostCount {
			return false
		}
		for _, node := range plan.ListHostNodes(index) {
			targets = append(targets, node.Name)
		}
	}
	if errors.Join(startErr, lengthErr) != nil || start < 0 || start >= plan.Duration || hasLength && length <= 0 || len(targets) == 0 {
		return false
	}
	plan.AddExternalFault(targets, start, length)
	return true
}

// parseStartTime returns the zero time for a run on one host.
func (f *hostFlags) parseStartTime(plan *scenario.Plan) (time.Time, error) {
	if len(f.hosts) == 0 {
		return time.Time{}, nil
	}
	start, err := time.Parse(time.RFC3339, f.startAt)
	if seconds, secondsErr := strconv.ParseUint(f.startAt, 10, 33); secondsErr == nil {
		start, err = time.Unix(int64(seconds), 0), nil
	}
	if err != nil {
		return start, fmt.Errorf("--start-at %q is neither RFC 3339 (2027-01-08T12:00:00Z) nor Unix seconds", f.startAt)
	}
	if time.Since(start) > plan.Duration+plan.DrainTimeout {
		return start, fmt.Errorf("--start-at is %s, so the run has already ended", start.UTC().Format(time.RFC3339))
	}
	return start, nil
}
