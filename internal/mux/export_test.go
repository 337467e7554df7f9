package mux

// RemoveLockFields returns frame as b445def9 would have sent it.
func RemoveLockFields(frame []byte) []byte {
	if len(frame) == 0 || frameKind(frame[0]) != kindHandshakeReply {
		return frame
	}
	handshakeReply, _ := decodeControlFrame(frame) // The sender has encoded it.
	handshakeReply.usesLocks = false
	return handshakeReply.encode()
}

// CountLinksTo returns the number of open links to node.
func (m *Mux) CountLinksTo(node string) (count int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, l := range m.openLinks {
		if l.node == node {
			count++
		}
	}
	return count
}
