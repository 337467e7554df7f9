package servicewide

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/database/pagefile"
	"github.com/gulmarfreight/callkernel/internal/store"
)

const (
	// IncompleteMarker is the name of a file in the directory of a backup, until that has every instance. The file lists them.
	IncompleteMarker = "INCOMPLETE"
	// maxKeptFileAge is the default Config.Retention, within which peers can account for the calls that a backup lacks.
	maxKeptFileAge = time.Hour
)

// BackupFile is the copy of one instance.
type BackupFile struct {
	Path      string    `json:"path"`
	ByteCount int64     `json:"bytes"`
	WrittenAt time.Time `json:"written_at"`
}

// GetCopyPath returns the file of instance in a directory of backups or restored copies.
func GetCopyPath(directory, instance string) string { return filepath.Join(directory, instance+".db") }

// BackUp writes a file for each instance to directory, which it creates if necessary. If an earlier backup there is incomplete, it keeps
// the recent files of that. It never replaces a file of a complete backup.
func (o Operation) BackUp(ctx context.Context, directory string) ([]adminapi.Reply[BackupFile], error) {
	marker, err := o.lockBackupDirectory(directory)
	if err != nil {
		return nil, err
	}
	defer marker.Close()
	partialPaths, _ := fs.Glob(os.DirFS(directory), database.PartialBackupPattern) // The pattern is valid.
	for _, name := range partialPaths {
		os.RemoveAll(filepath.Join(directory, name))
	}
	replies := runOnInstances(ctx, o, false, func(ctx context.Context, target adminapi.Target) (BackupFile, error) {
		return o.backUpInstance(ctx, target, GetCopyPath(directory, target.Name))
	})
	if len(adminapi.ListFailures(replies)) > 0 {
		return replies, nil
	}
	return replies, errors.Join(os.Remove(marker.Path()), syncDirectory(directory), syncDirectory(filepath.Dir(filepath.Clean(directory))))
}

func syncDirectory(path string) error {
	return base.NewSystemFileSystem(base.FileHooks{}).SyncDirectory(path)
}

// lockBackupDirectory returns the marker, which it creates before any other file.
func (o Operation) lockBackupDirectory(directory string) (*flock.Flock, error) {
	markerPath := filepath.Join(directory, IncompleteMarker)
	if _, err := os.Stat(markerPath); err != nil {
		entries, err := os.ReadDir(directory)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, base.Errorf(base.CodeInvalidArgument, "the directory of the backup: %w", err)
		}
		// A repetition would take such a file for one of its own.
		if index := slices.IndexFunc(entries, func(entry fs.DirEntry) bool { return filepath.Ext(entry.Name()) == ".db" }); index >= 0 {
			return nil, base.Errorf(base.CodeInvalidArgument, "%q already has a database, %s; give each backup a directory of its own",
				directory, entries[index].Name())
		}
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	marker := flock.New(markerPath)
	isLocked, err := marker.TryLock()
	if err == nil && !isLocked {
		err = base.Errorf(base.CodeDatabaseLocked, "another backup is writing to %q", directory)
	}
	if err == nil {
		err = errors.Join(o.recordSelection(markerPath), syncDirectory(directory))
	}
	if err != nil {
		return nil, errors.Join(err, marker.Close())
	}
	return marker, nil
}

// recordSelection keeps a backup of fewer instances from removing the marker of an incomplete one.
func (o Operation) recordSelection(markerPath string) error {
	content, err := os.ReadFile(markerPath)
	if err != nil {
		return err
	}
	var names []string
	for _, target := range o.Instances {
		names = append(names, target.Name)
	}
	for name := range strings.FieldsSeq(string(content)) {
		if !slices.Contains(names, name) {
			return base.Errorf(base.CodeInvalidArgument, "%q has an incomplete backup that includes instance %s; "+
				"repeat that command, or use another directory", filepath.Dir(markerPath), name)
		}
	}
	return os.WriteFile(markerPath, []byte(strings.Join(names, "\n")+"\n"), base.FileMode)
}

func (o Operation) backUpInstance(ctx context.Context, target adminapi.Target, path string) (BackupFile, error) {
	if earlier, err := describeBackupFile(path); err == nil && time.Since(earlier.WrittenAt).Abs() < maxKeptFileAge {
		return earlier, nil
	}
	// An outdated file stays until its replacement is complete, since the instance may be lost by now.
	newPath := filepath.Join(filepath.Dir(path), strings.Replace(database.PartialBackupPattern, "*", target.Name, 1)+".new")
	defer os.RemoveAll(newPath)
	err := database.ImportBackup(ctx, newPath, func(output io.Writer) (pagefile.ChecksumPair, error) {
		result, err := target.Controller.ExportDatabase(ctx, io.MultiWriter(output, o.Progress))
		return result.States, err
	}, store.MarkAsCopy)
	if err == nil {
		err = os.Rename(newPath, path)
	}
	if err != nil {
		return BackupFile{}, err
	}
	return describeBackupFile(path)
}

func describeBackupFile(path string) (BackupFile, error) {
	info, err := os.Stat(path)
	if err != nil {
		return BackupFile{}, err
	}
	return BackupFile{Path: path, ByteCount: info.Size(), WrittenAt: info.ModTime()}, nil
}
