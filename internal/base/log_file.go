package base

import (
	"errors"
	"io"
	"os"
	"syscall"

	"github.com/gulmarfreight/callkernel/internal/rawio"
)

// LogFile is a File with a cheaper way to write durably. Calls of WriteSynced and Close must not overlap.
type LogFile interface {
	File
	// GetBlockBytes returns the size of the blocks that a power loss during a write can damage as a whole.
	GetBlockBytes() int
	// WriteSynced is like WriteAt followed by Sync, but need not make earlier writes durable. It is fastest when it
	// overwrites whole blocks. It fails if the file no longer has its path.
	WriteSynced(data []byte, offset int64) error
}

func (s systemFileSystem) CreateLogFile(path string) (LogFile, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, FileMode)
	if err != nil {
		return nil, err
	}
	var presence FilePresence
	if err := presence.RecordFiles(path); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	direct, _ := rawio.OpenDirectFile(path) // Without it, writes only cost more CPU.
	return &systemLogFile{File: s.hooks.WrapFile(systemFile{file}, path), direct: direct, hooks: s.hooks, path: path, presence: presence}, nil
}

type systemLogFile struct {
	File
	// direct is nil if it is unavailable, or has refused a request.
	direct   *rawio.DirectFile
	hooks    FileHooks
	path     string
	presence FilePresence
}

func (*systemLogFile) GetBlockBytes() int { return rawio.BlockBytes }

func (f *systemLogFile) WriteSynced(data []byte, offset int64) error {
	if err := f.presence.CheckFiles(); err != nil {
		return err
	}
	if f.direct == nil || offset%rawio.BlockBytes != 0 || len(data)%rawio.BlockBytes != 0 {
		return f.writeBuffered(data, offset)
	}
	if err := f.hooks.runBeforeWrite(f.path, offset, len(data)); err != nil {
		return err
	}
	switch err := f.direct.WriteSynced(data, offset); {
	case err == nil:
		return f.hooks.runBeforeSync(f.path) // The hook expects to find the data written.
	case errors.Is(err, syscall.EIO), errors.Is(err, syscall.ENOSPC), errors.Is(err, syscall.EDQUOT):
		return err
	case errors.Is(err, io.ErrShortWrite): // The disk has filled up meanwhile, which only another write can report.
		return f.writeBuffered(data, offset)
	}
	// A sandbox, a resource limit or the alignment that the file system requires has refused the request.
	err := f.direct.Close()
	f.direct = nil
	return errors.Join(err, f.writeBuffered(data, offset))
}

func (f *systemLogFile) writeBuffered(data []byte, offset int64) error {
	if _, err := f.WriteAt(data, offset); err != nil {
		return err
	}
	return f.Sync()
}

func (f *systemLogFile) Close() (err error) {
	if f.direct != nil {
		err = f.direct.Close()
	}
	return errors.Join(err, f.File.Close())
}
