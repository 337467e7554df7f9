package protocol

import (
	"maps"
	"slices"
)

// ListInstanceNames returns the sorted instances of service in the machine's directory, or an error if it has none.
func (m *Machine) ListInstanceNames(service string) ([]string, error) {
	return m.directory.RequireServiceNames(service)
}

// CopyForInstance returns the call to one instance of a request for AllInstances. The copies share only what no one changes.
func (r *CallRequest) CopyForInstance(name string) CallRequest {
	copied := *r
	copied.Instance, copied.Metadata, copied.Fingerprints = name, maps.Clone(r.Metadata), slices.Clip(r.Fingerprints)
	return copied
}
