package servicewide

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel/internal/archive"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/system"
)

const (
	// restoreTaskCount is the number of instances that are restored at once. The archive.Reader bounds the memory of their bases together.
	restoreTaskCount = 4
	planTaskCount    = 16
	// endWaitTimeout is how long a restore waits for the archive to reach a recent time.
	endWaitTimeout  = 15 * time.Second
	endPollInterval = 250 * time.Millisecond
	// restoreMarkerPrefix begins the IncompleteMarker of a restore.
	restoreMarkerPrefix = "restore "
)

// FileRestore writes the states of a service's instances from its archive to ordinary SQLite files.
type FileRestore struct {
	Reader    *archive.Reader
	Instances []string
	// At and AllowsEarlier are those of archive.Target.
	At            time.Time
	AllowsEarlier bool
	Progress      *Progress

	plans []*archive.Plan
}

// RestoredFile is the state of one instance.
type RestoredFile struct {
	Instance string `json:"instance"`
	Path     string `json:"path"`
	// RestoredUntil is the time until which the state has every commit.
	RestoredUntil time.Time `json:"restored_until"`
	// Warning says why that is earlier than requested.
	Warning string `json:"warning,omitzero"`
}

// Plan finds the state of each instance, and returns the sum of the progress that their restore will make. It must precede the other methods.
func (r *FileRestore) Plan(ctx context.Context) (byteCount int64, err error) {
	r.plans = make([]*archive.Plan, len(r.Instances))
	for deadline := time.Now().Add(endWaitTimeout); ; {
		mayWait := time.Now().Before(deadline) && time.Since(r.At).Abs() < endWaitTimeout
		if err = r.planMissingStates(ctx); !mayWait || !errors.Is(err, archive.ErrAfterEnd) {
			break
		}
		time.Sleep(endPollInterval)
		if r.Reader, err = r.Reader.Refresh(ctx); err != nil {
			break
		}
	}
	if err != nil {
		return 0, err
	}
	for _, plan := range r.plans {
		byteCount += plan.Bytes
	}
	return byteCount, nil
}

// planMissingStates returns the error of the first instance that has one, and counts the others.
func (r *FileRestore) planMissingStates(ctx context.Context) error {
	errs := make([]error, len(r.Instances))
	if err := archive.RunForEach(ctx, system.NewScheduler(), len(r.Instances), planTaskCount, func(ctx context.Context, index int) error {
		if r.plans[index] == nil {
			r.plans[index], errs[index] = r.Reader.PlanRestore(ctx, archive.Target{Instance: r.Instances[index], At: r.At, AllowsEarlier: r.AllowsEarlier})
		}
		return nil
	}); err != nil {
		return err
	}
	var first error
	var others []string
	for index, err := range errs {
		if err != nil && first != nil {
			others = append(others, r.Instances[index])
		} else if err != nil {
			first = err
		}
	}
	if len(others) > 0 {
		return fmt.Errorf("%w. These instances fail too: %s", first, formatInstanceNames(others))
	}
	return first
}

func formatInstanceNames(names []string) string {
	return base.ShortenText(strings.Join(names, ", "), 200)
}

// restoreEach passes the path of each state to use, after which the file is deleted. It omits the instances that isDone accepts.
func (r *FileRestore) restoreEach(
	ctx context.Context, directory string, isDone func(instance string) bool, use func(instance, path string) error,
) error {
	return archive.RunForEach(ctx, system.NewScheduler(), len(r.plans), restoreTaskCount, func(ctx context.Context, index int) error {
		instance, plan := r.Instances[index], r.plans[index]
		defer r.Progress.InstanceCount.Add(1)
		if isDone(instance) {
			r.Progress.ByteCount.Add(plan.Bytes)
			return nil
		}
		path := getPartialCopyPath(directory, instance)
		defer os.RemoveAll(path)
		if _, err := r.Reader.Restore(ctx, plan, path, func(byteCount int64) { r.Progress.ByteCount.Add(byteCount) }); err != nil {
			return err
		}
		return use(instance, path)
	})
}

func (r *FileRestore) describeFiles(getPath func(instance string) string) (files []RestoredFile) {
	for index, instance := range r.Instances {
		plan := r.plans[index]
		files = append(files, RestoredFile{Instance: instance, Path: getPath(instance), RestoredUntil: plan.CompleteUntil.UTC(), Warning: plan.Warning})
	}
	return files
}

// WriteDirectory writes a file for each instance to directory, which it creates if necessary. It keeps the files of an interrupted restore of
// exactly the same time. If the archive is damaged, it leaves no file.
func (r *FileRestore) WriteDirectory(ctx context.Context, directory string) ([]RestoredFile, error) {
	_, statErr := os.Stat(directory)
	marker, err := lockCopyDirectory(directory, func(markerPath string) error { return r.recordTarget(directory, markerPath) })
	if err != nil {
		return nil, err
	}
	defer marker.Close()
	getPath := func(instance string) string { return GetCopyPath(directory, instance) }
	err = r.restoreEach(ctx, directory, func(instance string) bool {
		_, err := os.Stat(getPath(instance))
		return err == nil
	}, func(instance, path string) error { return os.Rename(path, getPath(instance)) })
	if archive.IsUnreadable(err) {
		err = errors.Join(err, removeCopies(directory, r.Instances), os.Remove(marker.Path()))
		if statErr != nil {
			_ = os.Remove(directory) // Another program may have put a file there.
		}
	}
	if err != nil {
		return nil, err
	}
	return r.describeFiles(getPath), completeCopyDirectory(directory)
}

// recordTarget deletes the files of an incomplete restore of other states. The first line of the marker identifies those, and the others
// name the instances.
func (r *FileRestore) recordTarget(directory, markerPath string) error {
	content, err := os.ReadFile(markerPath)
	if err != nil {
		return err
	}
	header := fmt.Sprintf("%s%s %s %t", restoreMarkerPrefix, r.Reader.GetServiceID(), archive.FormatTime(r.At), r.AllowsEarlier)
	expected := header + "\n" + strings.Join(r.Instances, "\n") + "\n"
	switch previous, instances, _ := strings.Cut(string(content), "\n"); {
	case previous != "" && !strings.HasPrefix(previous, restoreMarkerPrefix):
		return base.Errorf(base.CodeInvalidArgument, "%q has an incomplete backup; use another directory", directory)
	case string(content) != expected || r.At.IsZero() || r.AllowsEarlier: // Those states change as the archive grows.
		if err := errors.Join(removeCopies(directory, strings.Fields(instances)), syncDirectory(directory)); err != nil {
			return err
		}
	}
	return os.WriteFile(markerPath, []byte(expected), base.FileMode)
}

func removeCopies(directory string, instances []string) (err error) {
	for _, instance := range instances {
		if base.ValidateName("instance", instance) == nil {
			err = errors.Join(err, os.RemoveAll(GetCopyPath(directory, instance)))
		}
	}
	return err
}
