package transport

// IsHostUnreachable implements base.HostMonitor.
func (c *connection) IsHostUnreachable() (isUnreachable bool) {
	_ = c.socket.Raw.Control(func(descriptor uintptr) { isUnreachable = countRetransmissions(descriptor) >= 2 }) // A closed socket has none.
	return isUnreachable
}
