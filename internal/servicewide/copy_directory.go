package servicewide

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/gofrs/flock"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/system"
)

// IncompleteMarker is the name of a file in the directory of a backup or of restored copies, until that has every instance. The file lists them.
const IncompleteMarker = "INCOMPLETE"

// GetCopyPath returns the file of instance in a directory of backups or restored copies.
func GetCopyPath(directory, instance string) string { return filepath.Join(directory, instance+".db") }

// getPartialCopyPath returns the name of that file while it is written.
func getPartialCopyPath(directory, instance string) string {
	return filepath.Join(directory, strings.Replace(database.PartialBackupPattern, "*", instance, 1)+".new")
}

func syncDirectory(path string) error {
	return system.NewFileSystem(base.FileHooks{}).SyncDirectory(path)
}

// lockCopyDirectory returns the marker, which it creates before any other file, and passes to updateMarker. It removes the partial files of an
// earlier command.
func lockCopyDirectory(directory string, updateMarker func(markerPath string) error) (*flock.Flock, error) {
	markerPath := filepath.Join(directory, IncompleteMarker)
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, base.Errorf(base.CodeInvalidArgument, "the output directory: %w", err)
	}
	if _, err := os.Stat(markerPath); err != nil {
		// A repetition would take such a file for one of its own.
		if index := slices.IndexFunc(entries, func(entry fs.DirEntry) bool { return filepath.Ext(entry.Name()) == ".db" }); index >= 0 {
			return nil, base.Errorf(base.CodeInvalidArgument, "%q already has a database, %s; give each backup or restore a directory of its own",
				directory, entries[index].Name())
		}
	}
	for _, entry := range entries {
		if index := strings.LastIndex(entry.Name(), ".db-"); index >= 0 {
			if err := database.CheckHasNoJournal(GetCopyPath(directory, entry.Name()[:index])); err != nil {
				return nil, err
			}
		}
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	marker := flock.New(markerPath)
	isLocked, err := marker.TryLock()
	if err == nil && !isLocked {
		err = base.Errorf(base.CodeDatabaseLocked, "another backup or restore is writing to %q", directory)
	}
	if err == nil {
		err = errors.Join(updateMarker(markerPath), syncDirectory(directory))
	}
	if err != nil {
		return nil, errors.Join(err, marker.Close())
	}
	partialPaths, _ := fs.Glob(os.DirFS(directory), database.PartialBackupPattern) // The pattern is valid.
	for _, name := range partialPaths {
		os.RemoveAll(filepath.Join(directory, name))
	}
	return marker, nil
}

// completeCopyDirectory removes the marker, once the names of the copies are durable.
func completeCopyDirectory(directory string) error {
	if err := syncDirectory(directory); err != nil {
		return err
	}
	return errors.Join(os.Remove(filepath.Join(directory, IncompleteMarker)), syncDirectory(directory),
		syncDirectory(filepath.Dir(filepath.Clean(directory))))
}
