package disk

import "github.com/gulmarfreight/callkernel/internal/base"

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

func (f logFile) WriteSynced(data []byte, offset int64) error {
	if _, err := f.WriteAt(data, offset); err != nil {
		return err
	}
	return f.Sync()
}
