//go:build !linux

package system

// WaitUntilFirstPageIsWritable always probes, since only Linux reports whether a page is dirty.
func (p *FreezeProbe) WaitUntilFirstPageIsWritable(descriptor int) { p.WaitUntilWritable(descriptor) }
