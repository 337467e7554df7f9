package node

import "github.com/gulmarfreight/callkernel/internal/membership"

// ListUnlistedInstances reads the record, since each node of a service without an instance count has the instance of its name.
func (h forwardingHost) ListUnlistedInstances() (names []string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.getService().Instances > 0 {
		return nil
	}
	snapshot := h.options.GetDirectory()
	for _, node := range h.record.Nodes {
		isPresent := node.State == membership.Active || node.State == membership.Joining
		if _, isListed := snapshot.GetInstance(node.Name); isPresent && !isListed && !snapshot.IsRemoved(node.Name) {
			names = append(names, node.Name)
		}
	}
	return names
}
