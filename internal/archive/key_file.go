package archive

import (
	"fmt"
	"sync/atomic"
)

// KeyFile has the latest valid content of a key file. Its methods are safe for concurrent use.
type KeyFile struct {
	path string
	keys atomic.Pointer[Keys]
}

// OpenKeyFile reads path like LoadKeys. It returns nil if path is empty.
func OpenKeyFile(path string) (*KeyFile, error) {
	if path == "" {
		return nil, nil
	}
	f := &KeyFile{path: path}
	return f, f.reloadKeys()
}

// ReadKeys reads the file again, and returns its latest valid content. It returns nil for a nil f.
func (f *KeyFile) ReadKeys() Keys {
	if f == nil {
		return nil
	}
	_ = f.reloadKeys() // An object that needs another key reports that.
	return *f.keys.Load()
}

// reloadKeys keeps the previous keys after an error.
func (f *KeyFile) reloadKeys() error {
	keys, err := LoadKeys(f.path)
	if err == nil {
		f.keys.Store(&keys)
	}
	return err
}

// runKeyReloader reads Options.KeyFile once in each Limits.Interval.
func (a *Archiver) runKeyReloader() {
	for sleep(a.lifetime, a.options.Scheduler, min(a.options.Limits.Interval, maxPollInterval)) == nil {
		err := a.options.KeyFile.reloadKeys()
		if err != nil {
			err = fmt.Errorf("node %s still encrypts the archive with its previous key: %w", a.options.Node, err)
		}
		a.reportResult(reloadingKeys, err)
	}
}

// getEncryptionKeyID returns the id of the key that encrypts, or zero without one.
func (c *client) getEncryptionKeyID() (id [keyIDBytes]byte) {
	if keys := c.getKeys(); len(keys) > 0 {
		return keys[0].getID()
	}
	return id
}
