package mux

// RemoveLockFields returns frame as b445def9 would have sent it.
func RemoveLockFields(frame []byte) []byte {
	if len(frame) == 0 || frameKind(frame[0]) != kindGreeting {
		return frame
	}
	greeting, _ := decodeControlFrame(frame) // The sender has encoded it.
	greeting.usesLocks = false
	return greeting.encode()
}
