package bench

import (
	"context"
	"os"
	"path/filepath"

	"github.com/gulmarfreight/callkernel/internal/archive"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/deployment"
)

func getArchiveDirectory(layout deployment.Layout) string {
	return filepath.Join(string(layout), "archive")
}

// checkArchive restores the end of each instance's archive, which verifies every page and commit.
func checkArchive(ctx context.Context, layout deployment.Layout, instances []directory.Instance) error {
	store, err := archive.NewDirectoryStore(getArchiveDirectory(layout))
	if err != nil {
		return err
	}
	path := filepath.Join(string(layout), "restored.db")
	defer os.RemoveAll(path)
	for _, instance := range instances {
		reader, err := archive.OpenReader(ctx, archive.ReaderOptions{Store: store, Service: instance.Service})
		if err != nil {
			return err
		}
		plan, err := reader.PlanRestore(ctx, archive.Target{Instance: instance.Name})
		if err != nil {
			return err
		}
		if _, err := reader.Restore(ctx, plan, path, func(int64) {}); err != nil {
			return err
		}
	}
	return nil
}
