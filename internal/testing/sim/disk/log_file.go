package disk

import (
	"fmt"

	"github.com/gulmarfreight/callkernel/internal/base"
)

func (s *fileSystem) CreateLogFile(name string) (base.LogFile, error) {
	opened, err := s.openDescriptor(name, true)
	if err != nil {
		return nil, err
	}
	return logFile{opened}, nil
}

// logFile implements base.LogFile.
type logFile struct{ *descriptor }

func (logFile) GetBlockBytes() int { return sectorBytes }

// WriteSynced fails the simulation if the next write would share a sector with this one, which a real power loss could then damage.
func (f logFile) WriteSynced(data []byte, offset int64) error {
	if end := offset + int64(len(data)); end%sectorBytes != 0 {
		f.disk.world.Fail(fmt.Errorf("a synced write to %s ends at offset %d, inside a sector", f.name, end))
	}
	if _, err := f.WriteAt(data, offset); err != nil {
		return err
	}
	return f.Sync()
}
