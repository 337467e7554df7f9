package supervisor

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/instance"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/witness"
)

const ledgerFile = "ledger.json"

// Ledger is what the supervisors of one host recorded. It is saved with each progress line, so that a
// supervisor can take over from one that was killed.
type Ledger struct {
	Processes []*ProcessRecord
	// SupervisorCPU has an entry for each supervisor.
	SupervisorCPU []time.Duration
	Losses        []checker.Loss
	// Kills counts the processes that ended by SIGKILL as planned.
	Kills           int
	UnexpectedExits int
	// RecoverCommands counts the recoveries that the supervisor ran in place of an operator.
	RecoverCommands int
	// Rebuilds are the times in which all nodes were up and a replica was not current. They are recorded on one host only.
	Rebuilds []Rebuild
	// Copies are recorded on one host only.
	Copies []*CopyRecord `json:",omitempty"`
	// MissingCopies counts the replicas that were not current at the last progress line.
	MissingCopies int
	// Connections is from the last progress line of the load.
	Connections ConnectionCount
	// Witnessed holds the calls that the nodes of this host and its predecessors have confirmed, in a run on several hosts.
	Witnessed witness.Totals `json:",omitempty"`
	// LastRunAt has, by instance, the time of the latest sample of a node that ran it.
	LastRunAt map[string]time.Time
	// StoppedAt is when the drain ended. EndedAt is zero until the run is complete.
	StoppedAt, EndedAt time.Time
}

// ConnectionCount is the sum of the open TCP connections of NodeCount running nodes.
type ConnectionCount struct{ Total, NodeCount int }

// ProcessRecord describes one process of a node.
type ProcessRecord struct {
	// Sample is the latest one.
	instance.Sample

	Node string
	// ExitedAt is zero if the supervisor did not see the exit.
	LaunchedAt, ExitedAt time.Time
	Footprints           []TimedFootprint `json:",omitempty"`
}

// Rebuild holds offsets from the start of the load.
type Rebuild struct{ Start, End time.Duration }

// TimedFootprint is one measurement of growth.
type TimedFootprint struct {
	instance.Footprint

	Time time.Time
}

// ReadLedger reads the ledger in the history directory of manifest.
func ReadLedger(manifest *instance.Manifest) (*Ledger, error) {
	ledger := new(Ledger)
	return ledger, instance.ReadJSON(manifest.GetPath(ledgerFile), ledger)
}

// SumCounters returns the totals of all processes.
func (l *Ledger) SumCounters() instance.Counters {
	total := make(instance.Counters)
	for _, record := range l.Processes {
		total.Add(record.Counters)
	}
	return total
}

func (s *supervisor) saveLedger() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.ledger.SupervisorCPU[len(s.ledger.SupervisorCPU)-1] = process.GetOwnUsage().CPU
	return instance.WriteJSON(s.manifest.GetPath(ledgerFile), s.ledger)
}
