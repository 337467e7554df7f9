package servicewide

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/database/pagefile"
	"github.com/gulmarfreight/callkernel/internal/store"
)

// maxKeptFileAge is the default Config.Retention, within which peers can account for the calls that a backup lacks.
const maxKeptFileAge = time.Hour

// BackupFile is the copy of one instance.
type BackupFile struct {
	Path      string    `json:"path"`
	ByteCount int64     `json:"bytes"`
	WrittenAt time.Time `json:"written_at"`
}

// BackUp writes a file for each instance to directory, which it creates if necessary. If an earlier backup there is incomplete, it keeps
// the recent files of that. It never replaces a file of a complete backup.
func (o Operation) BackUp(ctx context.Context, directory string) ([]adminapi.Reply[BackupFile], error) {
	marker, err := lockCopyDirectory(directory, o.recordSelection)
	if err != nil {
		return nil, err
	}
	defer marker.Close()
	replies := runOnInstances(ctx, o, false, func(ctx context.Context, target adminapi.Target) (BackupFile, error) {
		return o.backUpInstance(ctx, target, GetCopyPath(directory, target.Name))
	})
	if len(adminapi.ListFailures(replies)) > 0 {
		return replies, nil
	}
	return replies, completeCopyDirectory(directory)
}

// listDeployments returns "SERVICE/ID" for each selected service that has a lock.
func (o Operation) listDeployments() (deployments []string) {
	for _, target := range o.Instances {
		if target.Directory == nil {
			continue
		}
		if lock := target.Directory.GetLock(target.Service); lock != nil {
			deployments = append(deployments, target.Service+"/"+lock.ID.String())
		}
	}
	slices.Sort(deployments)
	return slices.Compact(deployments)
}

// recordSelection keeps a backup of fewer instances, or of another deployment, from completing an incomplete one.
func (o Operation) recordSelection(markerPath string) error {
	content, err := os.ReadFile(markerPath)
	if err != nil {
		return err
	}
	var names []string
	for _, target := range o.Instances {
		names = append(names, target.Name)
	}
	names = append(names, o.listDeployments()...)
	for name := range strings.FieldsSeq(string(content)) {
		if slices.Contains(names, name) {
			continue
		}
		if service, id, isDeployment := strings.Cut(name, "/"); isDeployment {
			return base.Errorf(base.CodeInvalidArgument, "%q has an incomplete backup of service %s with id %s, which no lock beside --directory has; "+
				"repeat that command, or use another directory", filepath.Dir(markerPath), service, id)
		}
		return base.Errorf(base.CodeInvalidArgument, "%q has an incomplete backup that includes instance %s; "+
			"repeat that command, or use another directory", filepath.Dir(markerPath), name)
	}
	return os.WriteFile(markerPath, []byte(strings.Join(names, "\n")+"\n"), base.FileMode)
}

func (o Operation) backUpInstance(ctx context.Context, target adminapi.Target, path string) (BackupFile, error) {
	if earlier, err := describeBackupFile(path); err == nil && time.Since(earlier.WrittenAt).Abs() < maxKeptFileAge {
		return earlier, nil
	}
	// An outdated file stays until its replacement is complete, since the instance may be lost by now.
	newPath := getPartialCopyPath(filepath.Dir(path), target.Name)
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
