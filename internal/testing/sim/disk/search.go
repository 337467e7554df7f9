package disk

import "bytes"

// HasFile reports whether isMatch accepts the name of any file.
func (d *Disk) HasFile(isMatch func(name string) bool) bool {
	for name := range d.files {
		if isMatch(name) {
			return true
		}
	}
	return false
}

// HasBytes reports whether a file whose name isMatch accepts contains pattern.
func (d *Disk) HasBytes(pattern []byte, isMatch func(name string) bool) bool {
	for name, content := range d.files {
		if isMatch(name) && bytes.Contains(content.cached, pattern) {
			return true
		}
	}
	return false
}
