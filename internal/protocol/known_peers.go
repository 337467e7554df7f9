package protocol

// ListKnownPeers returns the sorted names of the instances with which this one has a channel that is not retired.
func (m *Machine) ListKnownPeers() (names []string) {
	for _, p := range m.listPeers() {
		if count := len(p.channels); count > 0 && !p.channels[count-1].Retired {
			names = append(names, p.name)
		}
	}
	return names
}
