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

// ReadObservations passes recorder what the activations of the instance called name observed on this host, in order.
func (m *Manifest) ReadObservations(name string, recorder checker.Recorder) error {
	paths, err := m.listFiles(name, observationsPrefix)
	for _, path := range paths {
		err = errors.Join(err, checker.ReadLog(path, recorder))
	}
	return err
}

// ReadRows passes the rows of h to recorder, and adds its unfinished work to pending.
func (h Holding) ReadRows(ctx context.Context, recorder checker.Recorder, pending *checker.PendingWork) error {
	if h.DatabasePath == "" {
		return nil
	}
	return QueryDatabase(ctx, h.DatabasePath, func(snapshot *database.Tx) error {
		return errors.Join(workload.ReadRows(ctx, snapshot, recorder), readPendingWork(snapshot, pending))
	})
}

// applyResolutions resolves the calls in doubt for which the supervisor has established an outcome.
func (n *node) applyResolutions(ctx context.Context) error {
	for _, opened := range n.listActivations() {
		if opened.lastSample.InDoubtCalls == 0 {
			continue
		}
		var resolutions checker.Resolutions
		if err := ReadJSON(n.manifest.GetPath(ResolutionsFile), &resolutions); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err := opened.resolveCalls(ctx, resolutions); err != nil {
			return err
		}
	}
	return nil
}

func (a *activation) resolveCalls(ctx context.Context, resolutions checker.Resolutions) error {
	for id := range resolutions {
		// The file also lists the calls of other instances, and those that are resolved already.
		if status, _ := a.kernel.GetStatus(ctx, id); status.State != callkernel.StateInDoubt {
			continue
		}
		if err := a.kernel.ResolveCall(ctx, id, workload.NewResolution(resolutions.GetState(id))); err != nil {
			return err
		}
		a.resolutionCount++
	}
	return nil
}
