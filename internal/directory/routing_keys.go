package directory

// HasListedShards reports whether several instances of service divide its shards.
func (s *Snapshot) HasListedShards(service string) bool {
	found := s.services[service]
	return found.owners != nil && len(found.instanceNames) > 1
}
