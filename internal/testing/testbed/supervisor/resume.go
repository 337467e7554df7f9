package supervisor

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/testbed/instance"
)

const lockFile = "processes.lock"

// openLedger starts a ledger, or continues that of a killed supervisor of the same run. The instances of that
// supervisor hold their databases, ports and history logs until they notice its exit, so it waits for them.
func (s *supervisor) openLedger(ctx context.Context) error {
	isResumed, err := s.detectEarlierSupervisor()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, processTimeout)
	defer cancel()
	if err := s.processes.AcquireLock(ctx, s.manifest.GetPath(lockFile)); err != nil {
		return err
	}
	s.ledger = &Ledger{LastRunAt: make(map[string]time.Time)}
	if isResumed {
		if s.ledger, err = ReadLedger(s.manifest); err != nil {
			return err
		}
	}
	// A host that replaces a destroyed one has no files, and must not repeat the faults of the past either.
	if isResumed || len(s.Hosts) > 0 && time.Now().After(s.StartAt) {
		s.resumedAt = time.Now()
	}
	s.ledger.SupervisorCPU = append(s.ledger.SupervisorCPU, 0)
	return nil
}

// detectEarlierSupervisor reports whether the directories hold this run. Any other run's files are an error.
func (s *supervisor) detectEarlierSupervisor() (bool, error) {
	earlier, err := instance.ReadManifest(s.HistoryDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		if _, err := os.Stat(s.manifest.Layout.DirectoryFile()); err == nil {
			return false, fmt.Errorf("data directory %s holds another run; choose an empty one", s.DataDirectory)
		}
		return false, nil
	} else if err != nil {
		return false, err
	}
	start, err := earlier.ReadStartTime()
	if err != nil || earlier.HostIndex != s.HostIndex || earlier.GetRunID(start) != s.manifest.GetRunID(s.StartAt) {
		return false, fmt.Errorf("directory %s holds another run; choose an empty one", s.HistoryDirectory)
	}
	return true, nil
}
