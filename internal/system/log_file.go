package system

import (
	"errors"
	"io"
	"math"
	"os"
	"path/filepath"
	"syscall"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/rawio"
)

func (s systemFileSystem) CreateLogFile(path string) (base.LogFile, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, base.FileMode)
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
	base.File
	// direct is nil if it is unavailable, or has refused a request.
	direct   *rawio.DirectFile
	hooks    base.FileHooks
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
	if err := f.hooks.RunBeforeWrite(f.path, offset, len(data)); err != nil {
		return err
	}
	switch err := f.direct.WriteSynced(data, offset); {
	case err == nil:
		return f.hooks.RunBeforeSync(f.path) // The hook expects to find the data written.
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

// RestorePath copies the content to its path, unless it still has that, and continues with the copy. Another file at that path gets
// the suffix ".replaced".
func (f *systemLogFile) RestorePath() error {
	if f.presence.CheckFiles() == nil {
		return nil
	}
	partialPath, files := f.path+".partial", systemFileSystem{hooks: f.hooks}
	if err := copyToPath(f.File, partialPath); err != nil {
		_ = os.Remove(partialPath) // err is the cause.
		return err
	}
	if err := os.Rename(f.path, f.path+".replaced"); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if err := os.Rename(partialPath, f.path); err != nil {
		return err
	}
	if err := files.SyncDirectory(filepath.Dir(f.path)); err != nil {
		return err
	}
	restored, err := files.CreateLogFile(f.path)
	if err != nil {
		return err
	}
	_ = f.Close() // The copy has the content.
	*f = *restored.(*systemLogFile)
	return nil
}

func copyToPath(source base.File, path string) error {
	target, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, base.FileMode)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, io.NewSectionReader(source, 0, math.MaxInt64))
	return errors.Join(err, target.Sync(), target.Close())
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
