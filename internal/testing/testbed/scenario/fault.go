package scenario

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/netfault"
)

// Kind is a kind of fault.
type Kind string

// The kinds of fault.
const (
	Kill           Kind = "kill"
	Pause          Kind = "pause"
	RollingRestart Kind = "rolling_restart"
	Outage         Kind = "outage"
	ClockStep      Kind = "clock_step"
	Add            Kind = "add"
	Drain          Kind = "drain"
	Network        Kind = "network"
	Partition      Kind = "partition"
	Replay         Kind = "replay"
	PowerLoss      Kind = "power_loss"
	SlowDisk       Kind = "slow_disk"
	SlowCPU        Kind = "slow_cpu"
	SlowLink       Kind = "slow_link"
	FullDisk       Kind = "full_disk"
	FailedSync     Kind = "failed_sync"
	OldSnapshot    Kind = "old_snapshot"
	EmptyDisk      Kind = "empty_disk"
	MovedDatabase  Kind = "moved_database"
	Clone          Kind = "clone"
	Destroy        Kind = "destroy"
	Rollback       Kind = "rollback"
	BitFlip        Kind = "bit_flip"
	AddNode        Kind = "add_node"
	RemoveNode     Kind = "remove_node"
	Upgrade        Kind = "upgrade"
	Replace        Kind = "replace"
	Canary         Kind = "canary"
	Init           Kind = "init"
	Backup         Kind = "backup"
	// External injects nothing. It declares a fault that something other than the testbed causes.
	External Kind = "external"
)

type kindRule struct {
	// stopsProcess kinds never overlap on one node.
	stopsProcess bool
	// selectsOne kinds have a default count of 1 instead of all targets.
	selectsOne bool
	// needsLength kinds have no effect without "for" or "until".
	needsLength bool
	// needsReplicas kinds lose or damage a disk, and no operator steps in.
	needsReplicas bool
	// needsOpenNode kinds use the probes or the methods of a callkernel.Node.
	needsOpenNode bool
}

var kindRules = map[Kind]kindRule{
	Kill:           {stopsProcess: true, selectsOne: true},
	Pause:          {stopsProcess: true, selectsOne: true, needsLength: true},
	RollingRestart: {stopsProcess: true, needsLength: true},
	Outage:         {stopsProcess: true, needsLength: true},
	ClockStep:      {selectsOne: true},
	Add:            {stopsProcess: true, selectsOne: true},
	Drain:          {stopsProcess: true, selectsOne: true},
	Network:        {needsLength: true},
	Partition:      {selectsOne: true, needsLength: true},
	Replay:         {},
	PowerLoss:      {stopsProcess: true, selectsOne: true},
	SlowDisk:       {selectsOne: true, needsLength: true},
	SlowCPU:        {selectsOne: true, needsLength: true},
	SlowLink:       {selectsOne: true, needsLength: true},
	FullDisk:       {selectsOne: true, needsLength: true},
	FailedSync:     {stopsProcess: true, selectsOne: true},
	OldSnapshot:    {stopsProcess: true, selectsOne: true},
	EmptyDisk:      {stopsProcess: true, selectsOne: true},
	MovedDatabase:  {stopsProcess: true, selectsOne: true},
	Clone:          {selectsOne: true, needsLength: true},
	Destroy:        {stopsProcess: true, selectsOne: true, needsReplicas: true},
	Rollback:       {stopsProcess: true, selectsOne: true, needsReplicas: true},
	BitFlip:        {stopsProcess: true, selectsOne: true, needsReplicas: true},
	AddNode:        {stopsProcess: true, selectsOne: true},
	RemoveNode:     {stopsProcess: true, selectsOne: true},
	Upgrade:        {stopsProcess: true, needsLength: true},
	Replace:        {stopsProcess: true, needsLength: true, needsReplicas: true, needsOpenNode: true},
	Canary:         {stopsProcess: true, selectsOne: true, needsLength: true, needsOpenNode: true},
	Init:           {selectsOne: true, needsOpenNode: true},
	Backup:         {selectsOne: true, needsLength: true, needsReplicas: true},
	External:       {needsLength: true},
}

// StopsProcess reports whether the node's process is absent or paused during a fault of this kind.
func (k Kind) StopsProcess() bool { return kindRules[k].stopsProcess }

// ReplacesDatabase reports whether a fault of this kind swaps the instance's database file.
func (k Kind) ReplacesDatabase() bool {
	return k == OldSnapshot || k == EmptyDisk || k == MovedDatabase
}

// ChangesDisk reports whether a fault of this kind replaces, deletes or damages the node's files.
func (k Kind) ChangesDisk() bool {
	return k.ReplacesDatabase() || k == Destroy || k == Rollback || k == BitFlip || k == Replace
}

// DelaysStart reports whether an event of this kind is the absence of a node until it is added.
func (k Kind) DelaysStart() bool { return k == Add || k == AddNode }

// RestartsInTurn reports whether a fault of this kind shuts down and restarts one target after another.
func (k Kind) RestartsInTurn() bool { return k == RollingRestart || k == Upgrade || k == Replace }

// ScalesService reports whether a fault of this kind changes the nodes among which instances are divided.
func (k Kind) ScalesService() bool { return k == AddNode || k == RemoveNode }

var directions = map[string][]netfault.Direction{
	"":         {netfault.Outbound, netfault.Inbound},
	"both":     {netfault.Outbound, netfault.Inbound},
	"outbound": {netfault.Outbound},
	"inbound":  {netfault.Inbound},
}

// Fault is one fault, or a series of them if Every is set.
type Fault struct {
	Kind Kind `yaml:"kind"`
	// Targets names services and nodes. Count of them are drawn for each occurrence.
	Targets []string `yaml:"targets"`
	Count   int      `yaml:"count"`

	// At and Until are offsets from the start of the load. Until ends the series, or else the fault.
	At    time.Duration `yaml:"at"`
	Until time.Duration `yaml:"until"`
	For   time.Duration `yaml:"for"`
	Every time.Duration `yaml:"every"`
	// ForMax and EveryMax, unless 0, make For and Every the lower bounds of uniform distributions.
	ForMax   time.Duration `yaml:"for_max"`
	EveryMax time.Duration `yaml:"every_max"`

	Point       base.CommitPoint `yaml:"point"`
	Peers       []string         `yaml:"peers"`
	Direction   string           `yaml:"direction"`
	Messages    netfault.Faults  `yaml:"messages"`
	Step        time.Duration    `yaml:"step"`
	SyncDelay   time.Duration    `yaml:"sync_delay"`
	RoundTrip   time.Duration    `yaml:"round_trip"`
	Share       float64          `yaml:"share"`
	SnapshotAge time.Duration    `yaml:"snapshot_age"`
	InPlace     bool             `yaml:"in_place"`
	// SchemaVersion is that of the build which a rolling restart or a canary deploys.
	SchemaVersion int `yaml:"schema_version"`
	// UnlistAfter, unless 0, is the time from the start after which discovery omits the targets, until they return.
	UnlistAfter time.Duration `yaml:"unlist_after"`
	Oldest      bool          `yaml:"oldest"`
	WhenReady   bool          `yaml:"when_ready"`
}

// WaitsForReadiness reports whether the readiness probe, and not the clock, says when the next target restarts.
func (f *Fault) WaitsForReadiness() bool { return f.WhenReady || f.Kind == Replace }

// NeedsOneHost reports whether the supervisor has to probe the nodes, which it can do on its own host only.
func (f *Fault) NeedsOneHost() bool { return f.WaitsForReadiness() || f.Kind == Canary }

// ListDirections returns the directions, as seen from a target, in which the fault applies.
func (f *Fault) ListDirections() []netfault.Direction { return directions[f.Direction] }

// excludes reports whether faults of the two kinds cannot overlap on one node.
func (k Kind) excludes(other Kind) bool {
	if k == Clone {
		return other == Clone || other.DelaysStart() || other == Drain || other == RemoveNode || other.ChangesDisk()
	}
	if k == Backup {
		return other == Backup || other.DelaysStart() || other == RemoveNode || other.ChangesDisk()
	}
	return k == SlowCPU && other == SlowCPU || k.StopsProcess() && other.StopsProcess()
}
