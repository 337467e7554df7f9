package supervisor

import (
	"context"
	"errors"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/instance"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/scenario"
)

// backUpNode backs up every database of the node. It first holds each one's read transaction for the length of event,
// as the backup of a large database does.
func (m *member) backUpNode(ctx context.Context, event *scenario.Event) error {
	if err := m.waitForOffset(ctx, event.Start); err != nil {
		return err
	}
	node, _ := m.Plan.GetNode(m.name)
	var backups errgroup.Group
	for name, path := range m.manifest.ListReplicaFiles(node) {
		backups.Go(func() error { return m.backUpReplica(ctx, name, path, m.StartAt.Add(event.End)) })
	}
	return backups.Wait()
}

func (m *member) backUpReplica(ctx context.Context, name, path string, end time.Time) error {
	backupPath := m.manifest.Layout.InstanceFile(m.name, "backup-"+name+".db")
	err := instance.QueryDatabase(ctx, path, func(*database.Tx) error { return process.SleepUntil(ctx, end) })
	if err == nil {
		_, err = backUpDatabase(ctx, path, backupPath)
	}
	if base.GetCode(err) == base.CodeTransactionAborted {
		m.printLine("the backup of %s on %s is refused: %v", name, m.name, err)
		err = nil
	}
	return errors.Join(err, os.RemoveAll(backupPath))
}
