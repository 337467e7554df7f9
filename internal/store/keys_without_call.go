package store

// HasKeyWithoutCall reports whether the key of an ended callback or of a signal is stored. It can read every key.
func (r Reader) HasKeyWithoutCall() (bool, error) {
	found, err := r.readInt(`SELECT EXISTS (SELECT 1 FROM callkernel_key_log WHERE call = 0)`)
	return found != 0, err
}
