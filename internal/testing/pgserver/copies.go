package pgserver

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/gulmarfreight/callkernel/internal/testing/loopback"
)

// TakeBackup returns a stopped copy of the running server, with an address of its own. Its Remove must follow.
func (s *Server) TakeBackup(arguments ...string) (*Server, error) {
	addresses, release, err := loopback.ReserveAddresses(1)
	if err != nil {
		return nil, err
	}
	backup := &Server{programDirectory: s.programDirectory, address: addresses[0], releaseAddress: release}
	if err = backup.createDirectory(); err == nil {
		err = backup.runProgram("pg_basebackup", append(arguments, "--checkpoint=fast", "--no-sync", "--dbname", s.formatURL("postgres"))...)
	}
	if err != nil {
		backup.Remove()
		return nil, err
	}
	return backup, nil
}

// RestoreBackup crashes the server, and starts it with the files of backup, which it consumes. A standby is promoted. As behind a virtual
// address, clients then reach the copy at the address of the server.
func (s *Server) RestoreBackup(backup *Server) error {
	s.Crash()
	backup.Crash()
	s.directory, backup.directory = backup.directory, s.directory
	_, err := os.Stat(filepath.Join(s.directory, "standby.signal"))
	if isStandby := err == nil; isStandby {
		return errors.Join(s.Start(), s.executeStatement(`SELECT pg_promote()`))
	}
	return s.Start()
}

// StartStandby returns a running standby, for which each later commit of the server waits. Its Remove must follow.
func (s *Server) StartStandby() (*Server, error) {
	standby, err := s.TakeBackup("--write-recovery-conf")
	if err != nil {
		return nil, err
	}
	err = errors.Join(standby.Start(), s.executeStatement(`ALTER SYSTEM SET synchronous_standby_names = '*'`),
		s.executeStatement(`SELECT pg_reload_conf()`))
	if err == nil {
		// The checkpointer applies the setting to commits, and has done so before it begins a checkpoint.
		err = errors.Join(s.executeStatement(`CHECKPOINT`), s.waitForStatement(`SELECT 1 / count(*) FROM pg_stat_replication WHERE sync_state = 'sync'`))
	}
	if err == nil { // The standby then also has each commit that has not waited for it.
		err = s.executeStatement(`CREATE TABLE replicated (); DROP TABLE replicated`)
	}
	if err != nil {
		standby.Remove()
		return nil, fmt.Errorf("start a synchronous standby: %w", err)
	}
	return standby, nil
}
