package instance

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
)

const (
	// SampleInterval is the shortest time between two samples. The counts since the last one are lost when a process is killed.
	SampleInterval = 500 * time.Millisecond
	// During the load of a run on one host, a single copy waits sampleIntervalPerNode for each node, up to maxLoadSampleInterval.
	// A sample costs more CPU time than an idle instance uses in 5 s.
	sampleIntervalPerNode = 10 * time.Millisecond
	maxLoadSampleInterval = 5 * time.Second
	// socketInterval is longer than SampleInterval because that measurement makes two system calls for each connection.
	socketInterval = 2 * time.Second
	// multiHostSampleInterval is the mean to which the interval grows where the end of the run does not
	// depend on the samples.
	multiHostSampleInterval = 10 * time.Second
	// growthInterval is longer because that measurement reads every page of the kernel's tables.
	growthInterval = 2 * time.Second
)

// Counters holds totals by name: the kernel's protocol events, and those below.
type Counters map[string]int64

// The testbed's own counters.
const (
	counterCommitted       = "client_calls_committed"
	CounterFinished        = "client_calls_finished"
	CounterCancels         = "client_cancels"
	CounterResolutions     = "resolve_commands"
	CounterSyncs           = "syncs"
	CounterSegments        = "tcp_segments_sent"
	CounterDropped         = "messages_dropped"
	CounterDelayed         = "messages_delayed"
	CounterDuplicated      = "messages_duplicated"
	CounterReordered       = "messages_reordered"
	CounterReplayed        = "messages_replayed"
	CounterReplayedCalls   = "calls_replayed"
	CounterReplaysRefused  = "replays_refused"
	CounterReplaysAnswered = "replays_answered"
	CounterReplaysRepeated = "replays_repeated"
)

// Add accumulates other.
func (c Counters) Add(other Counters) {
	for name, count := range other {
		c[name] += count
	}
}

// Sample is the state of one process. It is printed as one line of JSON.
type Sample struct {
	// StartedAfter and FirstResultAfter run from the launch until the kernel was started, and until it
	// first sent a result. Each is 0 before that.
	StartedAfter, FirstResultAfter time.Duration
	HasLoadEnded                   bool
	// OpenCalls have no final state, and include InDoubtCalls. OtherWork counts runs, pending hooks and clients.
	OpenCalls, InDoubtCalls, OtherWork int64
	Counters                           Counters
	Usage                              process.Usage
	// Connections counts the established TCP connections. It needs Linux.
	Connections int `json:",omitempty"`
	// MissingCopies counts the replicas that are not current, of the instances that the process leads.
	MissingCopies int `json:",omitempty"`
	// Instances lists those that the process runs.
	Instances []string `json:",omitempty"`
	// Footprint is set in some samples of a scenario that measures growth.
	Footprint *Footprint `json:",omitempty"`
	// AdminAddress serves the probes of a node that calls OpenNode.
	AdminAddress string `json:",omitempty"`
	// HasKeptCopies is set in the last sample if Shutdown has said that the service still needs the node's disk.
	HasKeptCopies bool `json:",omitempty"`
	// StopCode is set in the last sample of a process whose kernel failed.
	StopCode base.Code `json:",omitempty"`
	// HasInjectedCheckpointFailure is set with StopCode if a checkpoint stopped the kernel after a failed_sync fault.
	HasInjectedCheckpointFailure bool `json:",omitempty"`
}

// add accumulates the state of one activation.
func (s *Sample) add(other *Sample) {
	s.HasLoadEnded = s.HasLoadEnded && other.HasLoadEnded
	s.OpenCalls, s.InDoubtCalls, s.OtherWork = s.OpenCalls+other.OpenCalls, s.InDoubtCalls+other.InDoubtCalls, s.OtherWork+other.OtherWork
	s.Instances = append(s.Instances, other.Instances...)
	s.Counters.Add(other.Counters)
}
