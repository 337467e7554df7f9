package scenario

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/netfault"
	"github.com/gulmarfreight/callkernel/internal/yamlfile"
)

const (
	maxInstances  = 10_000
	maxDuration   = 7 * 24 * time.Hour
	maxRate       = 1e7
	maxRateFactor = 1000
	minCPUShare   = 0.01
)

// validator keeps the first error, with the line of the element that it is checking.
type validator struct {
	*Scenario

	file *yamlfile.File
	// path locates the current list element in file.
	path []any
	// services maps each service and node name to its service.
	services map[string]Service
	err      error
}

func validateScenario(scenario *Scenario, file *yamlfile.File) error {
	v := &validator{Scenario: scenario, file: file, services: make(map[string]Service)}
	requireRange(v, "duration", v.Duration, time.Millisecond, maxDuration)
	requireRange(v, "warm_up", v.WarmUp, 0, v.Duration)
	requireRange(v, "drain_timeout", v.DrainTimeout, time.Second, maxDuration)
	requireRange(v, "retention", v.Retention, 0, maxDuration)
	requireRange(v, "retention_bytes", v.RetentionBytes, 0, 1<<40)
	v.requireThat(len(v.Services) > 0, "services", "needs at least one service")
	v.requireThat(len(v.Loads) > 0, "loads", "needs at least one load")
	instanceCount := 0
	for index, service := range v.Services {
		v.path = []any{"services", index}
		instanceCount += max(service.Instances, service.Nodes)
		v.requireThat(instanceCount <= maxInstances, "instances", "the total exceeds the limit of %d", maxInstances)
		v.validateService(service)
	}
	for index := range v.Loads {
		v.path = []any{"loads", index}
		v.validateLoad(&v.Loads[index])
	}
	for index := range v.Faults {
		v.path = []any{"faults", index}
		v.validateFault(&v.Faults[index])
	}
	return v.err
}

func (v *validator) recordError(key string, err error) {
	if coded, ok := errors.AsType[*base.Error](err); ok {
		err = errors.New(coded.Message)
	}
	if err != nil && v.err == nil {
		v.err = v.file.WrapError(fmt.Errorf("%s: %w", key, err), append(v.path, key)...)
	}
}

func (v *validator) requireThat(condition bool, key, format string, args ...any) {
	if !condition {
		v.recordError(key, fmt.Errorf(format, args...))
	}
}

func requireRange[T ~int | ~int64 | ~float64](v *validator, key string, value, lowest, highest T) {
	v.requireThat(value >= lowest && value <= highest, key, "expected a value from %v to %v, found %v", lowest, highest, value)
}

func (v *validator) validateService(service Service) {
	v.recordError("name", base.ValidateName("service", service.Name))
	requireRange(v, "instances", service.Instances, 1, base.ShardCount)
	requireRange(v, "concurrency", service.Concurrency, 0, 1_000_000)
	requireRange(v, "nodes", service.Nodes, 0, base.ShardCount)
	requireRange(v, "filler_bytes", service.FillerBytes, 0, 1<<40)
	v.requireThat(!service.DNS || service.Nodes >= DefaultReplicaCount, "dns", `needs at least %d "nodes"`, DefaultReplicaCount)
	requireRange(v, "dns_delay", service.DNSDelay, 0, v.Duration)
	v.requireThat(service.DNS || service.DNSDelay == 0, "dns_delay", `needs "dns"`)
	if service.Replicas != 0 {
		v.recordError("replicas", ValidateReplicaCount(service.Replicas))
		v.requireThat(service.Replicas <= service.CountInitialNodes(), "replicas", "%d replicas need as many nodes, but there are %d",
			service.Replicas, service.CountInitialNodes())
	}
	for index := -1; index < service.CountInitialNodes() && v.err == nil; index++ {
		name := service.Name
		if index >= 0 {
			name = service.getNodeName(index)
		}
		_, isTaken := v.services[name]
		v.requireThat(!isTaken, "name", "%q already names a service or a node", name)
		v.services[name] = service
	}
}

func (v *validator) validateLoad(load *Load) {
	for _, name := range load.From {
		v.requireThat(name != "" && v.services[name].Name == name, "from", "%q is not a service", name)
	}
	for _, name := range load.To {
		v.requireThat(name != "" && v.services[name].Name == name, "to", "%q is not a service", name)
	}
	requireRange(v, "rate", load.Rate, 0, maxRate)
	sources := slices.DeleteFunc([]bool{load.Rate > 0, len(load.Schedule) > 0, load.HoldOpen}, func(isSet bool) bool { return !isSet })
	v.requireThat(len(sources) == 1, "rate", "a load needs exactly one of rate, schedule and hold_open")
	requireRange(v, "dependencies", load.Dependencies, 0, len(v.Services))
	requireRange(v, "caller_skew", load.CallerSkew, 0, 5)
	requireRange(v, "max_clients", load.MaxClients, 0, 1_000_000)
	v.recordError("mix", load.Mix.Validate())
	if len(load.Schedule) > 0 {
		v.recordError("schedule", load.Schedule.Validate())
	}
	remaining := v.Duration
	for _, phase := range load.Schedule {
		remaining -= phase.Duration
		v.requireThat(remaining >= 0, "schedule", "the phases last longer than the scenario's duration of %s", v.Duration)
	}
}

func (v *validator) validateFault(fault *Fault) {
	rule, isKnown := kindRules[fault.Kind]
	v.requireThat(isKnown, "kind", "%q is not one of %v", fault.Kind, slices.Sorted(maps.Keys(kindRules)))
	for _, name := range fault.Targets {
		v.requireThat(v.services[name].Name != "", "targets", "%q is neither a service nor a node", name)
	}
	for _, name := range fault.Peers {
		v.requireThat(v.services[name].Name != "", "peers", "%q is neither a service nor a node", name)
	}
	if v.err != nil {
		return
	}
	targets := selectNodes(v.listInitialNodes(), fault.Targets)
	if fault.Kind.ScalesService() {
		requireRange(v, "count", fault.Count, 0, base.ShardCount)
		isScalable := len(fault.Targets) == 1 && v.services[fault.Targets[0]].Name == fault.Targets[0] && v.services[fault.Targets[0]].Nodes > 0
		v.requireThat(isScalable, "targets", `%s needs exactly one service, which sets "nodes"`, fault.Kind)
	} else {
		requireRange(v, "count", fault.Count, 0, len(targets))
	}
	if fault.Kind == Add || fault.Kind == Drain {
		for _, name := range targets {
			v.requireThat(!v.services[name].Keyed, "targets", "%s needs unkeyed services, but instance %q owns shards", fault.Kind, name)
		}
	}

	v.requireThat(fault.At >= 0 && fault.At < v.Duration, "at", "%s is not within the scenario's duration of %s", fault.At, v.Duration)
	if fault.Until != 0 {
		requireRange(v, "until", fault.Until, fault.At+time.Millisecond, v.Duration)
	}
	if fault.Every != 0 {
		requireRange(v, "every", fault.Every, 10*time.Millisecond, maxDuration)
	}
	requireRange(v, "for", fault.For, 0, v.Duration)
	if fault.EveryMax != 0 {
		v.requireThat(fault.Every != 0, "every_max", `needs "every"`)
		requireRange(v, "every_max", fault.EveryMax, fault.Every, maxDuration)
	}
	if fault.ForMax != 0 {
		v.requireThat(fault.For != 0, "for_max", `needs "for"`)
		requireRange(v, "for_max", fault.ForMax, fault.For, v.Duration)
	}
	endsAtUntil := fault.Every == 0 && fault.Until != 0
	v.requireThat(!endsAtUntil || fault.For == 0, "for", `without "every", set only one of "for" and "until"`)
	v.requireThat(!rule.needsLength || endsAtUntil || fault.For > 0, "for", "a %s fault needs a length", fault.Kind)
	v.validateParameters(fault)
}

func (v *validator) validateParameters(fault *Fault) {
	for _, parameter := range []struct {
		key               string
		isSet, isRequired bool
		kinds             []Kind
	}{
		{"point", fault.Point != "", false, []Kind{Kill}},
		{"peers", len(fault.Peers) > 0, false, []Kind{Network, Partition, Clone}},
		{"direction", fault.Direction != "", false, []Kind{Network, Partition}},
		{"messages", fault.Messages != netfault.Faults{}, true, []Kind{Network}},
		{"step", fault.Step != 0, true, []Kind{ClockStep}},
		{"sync_delay", fault.SyncDelay != 0, true, []Kind{SlowDisk}},
		{"round_trip", fault.RoundTrip != 0, true, []Kind{SlowLink}},
		{"share", fault.Share != 0, true, []Kind{SlowCPU}},
		{"snapshot_age", fault.SnapshotAge != 0, true, []Kind{OldSnapshot, Rollback, Clone}},
		{"schema_version", fault.SchemaVersion != 0, fault.Kind == Canary, []Kind{RollingRestart, Canary}},
		{"unlist_after", fault.UnlistAfter != 0, false, []Kind{Kill, Outage, Destroy}},
		{"oldest", fault.Oldest, false, []Kind{RemoveNode}},
		{"when_ready", fault.WhenReady, false, []Kind{RollingRestart}},
		{"in_place", fault.InPlace, false, []Kind{OldSnapshot}},
	} {
		if slices.Contains(parameter.kinds, fault.Kind) {
			v.requireThat(parameter.isSet || !parameter.isRequired, parameter.key, "a %s fault needs this key", fault.Kind)
		} else {
			v.requireThat(!parameter.isSet, parameter.key, "applies to %v, not to %s", parameter.kinds, fault.Kind)
		}
	}
	points := []base.CommitPoint{base.BeforeCommit, base.AfterCommit, base.AfterSend}
	v.requireThat(fault.Point == "" || slices.Contains(points, fault.Point), "point", "%q is not one of %v", fault.Point, points)
	v.requireThat(fault.ListDirections() != nil, "direction", "%q is not one of [both outbound inbound]", fault.Direction)
	requireRange(v, "sync_delay", fault.SyncDelay, 0, time.Minute)
	requireRange(v, "round_trip", fault.RoundTrip, 0, time.Minute)
	if fault.Kind == SlowCPU {
		requireRange(v, "share", fault.Share, minCPUShare, 1)
	}
	requireRange(v, "unlist_after", fault.UnlistAfter, 0, v.Duration)
	requireRange(v, "schema_version", fault.SchemaVersion, 0, 1000)
	requireRange(v, "snapshot_age", fault.SnapshotAge, 0, fault.At)
	v.recordError("messages", fault.Messages.Validate())
}
