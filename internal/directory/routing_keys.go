package directory

import "github.com/gulmarfreight/callkernel/internal/base"

// HasListedShards reports whether several instances of service divide its shards.
func (s *Snapshot) HasListedShards(service string) bool {
	found := s.services[service]
	return found.owners != nil && !found.hasImpliedOwner && len(found.instanceNames) > 1
}

// GetKeyOwner returns the instance of service that stores the submitted idempotency keys of shard. In a service with an
// instance count and no shards, that is the one which would own the shard if the service were keyed.
func (s *Snapshot) GetKeyOwner(service string, shard int) (name string, ok bool) {
	found := s.services[service]
	if found.owners != nil || found.settings.Instances == 0 {
		return s.GetOwner(service, shard)
	}
	if s.IsSeparated(service) {
		return found.instanceNames[shard*len(found.instanceNames)/base.ShardCount], true
	}
	return found.settings.GetOwner(shard), true
}

// GetScheduleOwner returns the instance that fires the schedules of service. A lock fixes it. Without one, it is the owner of
// shard 0, or the first instance by name.
func (s *Snapshot) GetScheduleOwner(service string) string {
	if lock := s.GetLock(service); lock != nil {
		return lock.ScheduleOwner
	}
	return s.chooseScheduleOwner(service)
}

func (s *Snapshot) chooseScheduleOwner(service string) string {
	if owner, isSharded := s.GetOwner(service, 0); isSharded {
		return owner
	}
	for _, name := range s.ListServiceNames(service) {
		return name
	}
	return ""
}
