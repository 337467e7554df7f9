package sqlite

// PinFiles does nothing on macOS, for which package unix offers no open file description locks.
func (*Conn) PinFiles() error { return nil }

func (*Conn) unpinFiles() error { return nil }
