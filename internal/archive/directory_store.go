package archive

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/system"
)

const (
	// temporaryPrefix begins the name of a file that Put has not renamed yet. No element of an object's name begins with a dot.
	temporaryPrefix = ".partial-"
	// temporaryRetention is the age from which such a file is the leftover of a crash.
	temporaryRetention = time.Hour
)

// directoryStore keeps each object in a file below the directory with this path.
type directoryStore string

// NewDirectoryStore returns the Store in directory, which the first Put creates. It accesses no file.
func NewDirectoryStore(directory string) (Store, error) {
	if strings.Contains(directory, "://") {
		return nil, base.Errorf(base.CodeInvalidArgument,
			"the archive's directory %q is a URL; a bucket has the form s3://BUCKET/PREFIX, and in Go needs package s3archive", directory)
	}
	absolute, err := filepath.Abs(directory)
	return interruptibleStore{directoryStore(absolute), make(chan struct{}, maxFileOperations)}, err
}

func (d directoryStore) getPath(name string) string {
	return filepath.Join(string(d), filepath.FromSlash(name))
}

// Put implements Store.
func (d directoryStore) Put(_ context.Context, name string, data []byte) error {
	target := d.getPath(name)
	directory := filepath.Dir(target)
	file, err := os.CreateTemp(directory, temporaryPrefix)
	if errors.Is(err, fs.ErrNotExist) {
		if err = createDirectory(directory); err == nil {
			file, err = os.CreateTemp(directory, temporaryPrefix)
		}
	}
	if err != nil {
		return err
	}
	if _, err = file.Write(data); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = os.Rename(file.Name(), target)
	}
	if err != nil {
		_ = os.Remove(file.Name()) // err is the cause, and deleteLeftovers removes a leftover.
		return err
	}
	return syncDirectory(directory)
}

func syncDirectory(directory string) error {
	return system.NewFileSystem(base.FileHooks{}).SyncDirectory(directory)
}

// createDirectory is os.MkdirAll with a sync of each parent that it changes.
func createDirectory(directory string) error {
	parent := filepath.Dir(directory)
	err := os.Mkdir(directory, 0o700)
	if errors.Is(err, fs.ErrNotExist) && parent != directory {
		if err = createDirectory(parent); err == nil {
			err = os.Mkdir(directory, 0o700)
		}
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return syncDirectory(parent)
}

// Get implements Store.
func (d directoryStore) Get(_ context.Context, name string) ([]byte, error) {
	return os.ReadFile(d.getPath(name))
}

// List implements Store.
func (d directoryStore) List(ctx context.Context, prefix, startAfter string, limit int) (objects []Object, err error) {
	err = d.appendObjects(ctx, &objects, prefix, startAfter, limit)
	return objects, err
}

func (d directoryStore) appendObjects(ctx context.Context, objects *[]Object, prefix, startAfter string, limit int) error {
	entries, err := os.ReadDir(d.getPath(prefix))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	getName := func(entry fs.DirEntry) string {
		if entry.IsDir() {
			return prefix + entry.Name() + "/"
		}
		return prefix + entry.Name()
	}
	entries = slices.DeleteFunc(entries, func(entry fs.DirEntry) bool {
		name := getName(entry)
		return strings.HasPrefix(entry.Name(), ".") || name <= startAfter && (!entry.IsDir() || !strings.HasPrefix(startAfter, name))
	})
	slices.SortFunc(entries, func(a, b fs.DirEntry) int { return strings.Compare(getName(a), getName(b)) })
	for _, entry := range entries {
		if err = errors.Join(err, ctx.Err()); err != nil || len(*objects) == limit {
			break
		}
		if entry.IsDir() {
			err = d.appendObjects(ctx, objects, getName(entry), startAfter, limit)
		} else if info, infoErr := entry.Info(); infoErr == nil {
			*objects = append(*objects, Object{Name: getName(entry), Size: info.Size(), ModifiedAt: info.ModTime()})
		} else if !errors.Is(infoErr, fs.ErrNotExist) {
			err = infoErr
		}
	}
	return err
}

// Delete implements Store. It also removes the directories that become empty.
func (d directoryStore) Delete(_ context.Context, name string) error {
	if err := os.Remove(d.getPath(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for name = path.Dir(name); name != "." && removeUnusedDirectory(d.getPath(name)); {
		name = path.Dir(name)
	}
	return nil
}

// removeUnusedDirectory reports whether it has removed directory, which needs that to hold only the leftovers of crashes.
func removeUnusedDirectory(directory string) bool {
	file, err := os.Open(directory)
	if err != nil {
		return false
	}
	defer file.Close()
	for {
		entries, err := file.Readdir(1)
		if err != nil {
			return os.Remove(directory) == nil
		} else if len(entries) == 0 { // Readdir omits a file that was renamed or deleted after it had read its name.
			continue
		}
		if !isLeftover(entries[0]) || os.Remove(filepath.Join(directory, entries[0].Name())) != nil {
			return false
		}
	}
}

func isLeftover(file fs.FileInfo) bool {
	return strings.HasPrefix(file.Name(), temporaryPrefix) && time.Since(file.ModTime()) > temporaryRetention
}

// deleteLeftovers deletes the files below prefix that a crash has left. They have content, but no List returns them.
func (d directoryStore) deleteLeftovers(ctx context.Context, prefix string) error {
	return fs.WalkDir(os.DirFS(string(d)), path.Clean(prefix), func(name string, entry fs.DirEntry, err error) error {
		if err == nil && strings.HasPrefix(entry.Name(), temporaryPrefix) {
			var file fs.FileInfo
			if file, err = entry.Info(); err == nil && isLeftover(file) {
				err = d.Delete(ctx, name)
			}
		}
		if err == nil || errors.Is(err, fs.ErrNotExist) { // A Put or a Delete is concurrent.
			return ctx.Err()
		}
		return err
	})
}
