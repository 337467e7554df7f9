package database

import (
	"os"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

const presenceCheckInterval = time.Second

// presenceCheck detects a database file or WAL that was deleted or replaced while it is open.
// Writes and syncs still succeed then, but the next Open does not find them. The zero value checks
// no file.
type presenceCheck struct {
	openFiles map[string]os.FileInfo
	checkedAt time.Time
}

func (p *presenceCheck) start(paths ...string) (err error) {
	p.openFiles = map[string]os.FileInfo{}
	for _, path := range paths {
		if p.openFiles[path], err = os.Stat(path); err != nil {
			return err
		}
	}
	return nil
}

// checkIfDue looks at the files at most once per presenceCheckInterval.
func (p *presenceCheck) checkIfDue() error {
	if p.openFiles == nil || time.Since(p.checkedAt) < presenceCheckInterval {
		return nil
	}
	p.checkedAt = time.Now()
	return p.checkFiles()
}

// checkFiles is safe for concurrent use.
func (p *presenceCheck) checkFiles() error {
	for path, opened := range p.openFiles {
		if current, err := os.Stat(path); os.IsNotExist(err) || err == nil && !os.SameFile(opened, current) {
			return base.Errorf(base.CodeStorageFailed, "%q was deleted, moved or replaced while the database was open", path)
		}
	}
	return nil
}
