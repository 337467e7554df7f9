package main

import (
	"fmt"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/directory"
)

// updateLock saves the result of change as the lock file of service. It does nothing without that file, as in development mode.
func (s *session) updateLock(service string, change func(*directory.Lock) *directory.Lock) error {
	lock, err := directory.LoadLock(s.directoryFile, service)
	if err == nil && lock != nil && !change(lock).Equals(lock) {
		if err = directory.SaveLock(s.directoryFile, change(lock)); err == nil {
			s.printNotice("Distribute the changed %s with the directory.", directory.GetLockPath(s.directoryFile, service))
		}
	}
	if err != nil {
		return fmt.Errorf("the lock of service %s is not updated: %w. Repeat the command with a writable copy of the directory and its locks", service, err)
	}
	return nil
}

// removeFromLock makes the name of target final, unless it is the only instance, with which its service ends.
func (s *session) removeFromLock(target adminapi.Target) error {
	if target.Directory.GetScheduleOwner(target.Service) == target.Name {
		return nil
	}
	err := s.updateLock(target.Service, func(lock *directory.Lock) *directory.Lock { return lock.WithRemoved(target.Name) })
	if err == nil {
		s.printNotice("Instance %s is removed. Delete its entry from the directory, and stop its node.", target.Name)
	}
	return err
}
