package instance

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

// QueryDatabase calls query on a snapshot of the database at path, without a kernel.
func QueryDatabase(ctx context.Context, path string, query func(*database.Tx) error) error {
	reader, err := database.OpenReader(path)
	if err != nil {
		return err
	}
	defer reader.Close()
	if err := reader.Read(ctx, func(snapshot database.Querier) error { return query(snapshot.(*database.Tx)) }); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}

// ReadHistory passes the observations and the rows of this host's instances to recorder, and adds their
// unfinished work to pending.
func (m *Manifest) ReadHistory(ctx context.Context, recorder checker.Recorder, pending *checker.PendingWork) error {
	for _, name := range m.ListLocalInstances() {
		if err := checker.ReadLog(m.GetObservationsPath(name), recorder); err != nil {
			return err
		}
		if err := QueryDatabase(ctx, m.Layout.DatabaseFile(name), func(snapshot *database.Tx) error {
			return errors.Join(workload.ReadRows(ctx, snapshot, recorder), readPendingWork(snapshot, pending))
		}); err != nil {
			return err
		}
	}
	return nil
}

// applyResolutions resolves the calls in doubt for which the supervisor has established an outcome.
func (i *instance) applyResolutions(ctx context.Context) error {
	var resolutions checker.Resolutions
	if err := ReadJSON(i.manifest.GetPath(ResolutionsFile), &resolutions); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for id := range resolutions {
		// The file also lists the calls of other instances, and those that are resolved already.
		if status, _ := i.kernel.GetStatus(ctx, id); status.State != callkernel.StateInDoubt {
			continue
		}
		if err := i.kernel.ResolveCall(ctx, id, workload.NewResolution(resolutions.GetState(id))); err != nil {
			return err
		}
	}
	return nil
}
