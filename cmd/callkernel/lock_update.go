package main

import (
	"fmt"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/directory"
)

// updateLock merges received, a lock from a node or "", into the lock file of service, and saves the result of change. It does
// nothing if there is neither, as in development mode.
func (s *session) updateLock(service, received string, change func(*directory.Lock) *directory.Lock) error {
	stored, err := directory.LoadLock(s.directoryFile, service)
	lock := stored
	if err == nil && received != "" {
		if lock, err = directory.ParseLock("the lock from a node", []byte(received)); err == nil {
			lock, err = stored.Merge(lock)
		}
	}
	if err == nil && lock != nil && !change(lock).Equals(stored) {
		if err = directory.SaveLock(s.directoryFile, change(lock)); err == nil {
			s.printNotice("Distribute the changed %s with the directory.", directory.GetLockPath(s.directoryFile, service))
		}
	}
	if err != nil {
		return fmt.Errorf("the lock of service %s is not updated: %w. Repeat the command with a writable copy of the directory and its locks", service, err)
	}
	return nil
}

// removeFromLock makes the name of target final, unless it is the only instance, with which its service ends. received is that of updateLock.
func (s *session) removeFromLock(target adminapi.Target, received string) error {
	if target.Directory.GetScheduleOwner(target.Service) == target.Name {
		return nil
	}
	err := s.updateLock(target.Service, received, func(lock *directory.Lock) *directory.Lock { return lock.WithRemoved(target.Name) })
	if err == nil {
		s.printNotice("Instance %s is removed. Delete its entry from the directory, and stop its node.", target.Name)
	}
	return err
}
