package supervisor

import (
	"fmt"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/directory"
)

// The nodes of a host write the lock files of their own services, which they get from init. The supervisor derives what init
// returns on other hosts.

// writeRemoteLocks writes the lock of each service of which no node starts on this host.
func (s *supervisor) writeRemoteLocks(entries []directory.Instance, services []directory.Service) error {
	laterNodes := s.Plan.ListUnlistedNodes(-1)
	entries = slices.DeleteFunc(slices.Clone(entries), func(entry directory.Instance) bool { return slices.Contains(laterNodes, entry.Name) })
	isLocal := make(map[string]bool)
	for _, node := range s.manifest.ListLocalNodes() {
		isLocal[node.Service] = isLocal[node.Service] || !slices.Contains(laterNodes, node.Name)
	}
	initial, err := directory.NewWithServices(services, entries...)
	if err != nil {
		return err
	}
	for _, service := range initial.ListAllServices() {
		if isLocal[service] {
			continue
		}
		if s.OldExecutable != "" {
			return fmt.Errorf("the earlier release draws the id of service %q, so an upgrade needs a node of it on each host, and host %d has none",
				service, s.HostIndex)
		}
		if err := directory.SaveLock(s.manifest.Layout.DirectoryFile(), initial.NewLock(service, s.manifest.DeriveServiceID(service))); err != nil {
			return err
		}
	}
	return nil
}
