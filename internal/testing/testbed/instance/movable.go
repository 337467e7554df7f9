package instance

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

const (
	// finalCheckMargin is how long before the end of a run on several hosts each instance's last node is determined.
	// The hosts shut down at slightly different times, and hand their instances to each other when they do.
	finalCheckMargin = 3 * time.Second

	createActivationsStatement = `CREATE TABLE IF NOT EXISTS activations (
		node TEXT NOT NULL, opened_at INTEGER NOT NULL, schema_version INTEGER NOT NULL)`
	latestActivationQuery = "SELECT node, opened_at, schema_version FROM activations ORDER BY rowid DESC LIMIT 1"
)

var (
	errRunHasEnded = errors.New("the run has ended")
	errNewerSchema = errors.New("an older build was given a migrated instance")
)

// runMovableInstances is a program that calls callkernel.OpenNode.
func (n *node) runMovableInstances(ctx context.Context) error {
	failures := make(chan error, 1)
	reportFailure := func(err error) {
		select {
		case failures <- err:
		default:
		}
	}
	opened, err := callkernel.OpenNode(n.addEnvironment(ctx), callkernel.NodeConfig{
		Name: n.Name, Service: n.Service, Zone: n.Zone, DataDirectory: n.config.Path + nodeDirectorySuffix, SchemaVersion: n.launch.SchemaVersion,
		Directory: n.config.Directory, ListenAddress: n.config.ListenAddress, Resolver: n.config.Resolver, TLS: n.config.TLS,
		Retention: n.config.Retention, RetentionBytes: n.config.RetentionBytes,
		Setup: func(ctx context.Context, kernel *callkernel.Kernel) error {
			return n.setUpInstance(ctx, kernel, reportFailure)
		},
	})
	if err != nil {
		return err
	}
	n.opened = opened
	probes, err := n.serveProbes(ctx, opened)
	if err != nil {
		return errors.Join(err, n.shutDownNode(ctx))
	}
	defer probes.Close()
	n.sampler.markStarted(n.launch)
	go func() {
		if err := n.recordLeaders(ctx); err != nil && ctx.Err() == nil {
			reportFailure(err)
		}
	}()
	err = n.runTasks(ctx, func(ctx context.Context) error {
		if err := n.initService(ctx, opened); err != nil {
			return err
		}
		select {
		case err := <-failures:
			return err
		case <-opened.Done():
			return errors.Join(opened.Err(), errors.New("the node has stopped"))
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	return errors.Join(n.shutDownNode(ctx), err)
}

// getFinalCheckTime returns the zero time in a run on one host.
func (n *node) getFinalCheckTime() time.Time {
	start, err := n.manifest.ReadStartTime()
	if err != nil || n.manifest.HostCount == 1 {
		return time.Time{}
	}
	return start.Add(n.manifest.Duration + n.manifest.DrainTimeout - n.manifest.getFinalCheckMargin())
}

func (m *Manifest) getFinalCheckMargin() time.Duration {
	return min(finalCheckMargin, m.DrainTimeout/2)
}

// setUpInstance is NodeConfig.Setup. ctx ends when the kernel stops.
func (n *node) setUpInstance(ctx context.Context, kernel *callkernel.Kernel, reportFailure func(error)) error {
	if end := n.getFinalCheckTime(); !end.IsZero() && time.Now().After(end) {
		return errRunHasEnded
	}
	a := n.getActivation(kernel.Instance().Name)
	record, err := a.migrateDatabase(ctx, kernel)
	if errors.Is(err, errNewerSchema) {
		reportFailure(err)
	}
	if err != nil {
		return err
	}
	if err := a.saveRecord(record); err != nil {
		reportFailure(err)
		return err
	}
	if err := a.prepareApplication(ctx, kernel); err != nil {
		return err
	}
	runTask := func(task func(context.Context) error) {
		// The errors of a kernel that stops are the node's business.
		if err := task(ctx); err != nil && ctx.Err() == nil && callkernel.GetCode(err) == "" && kernel.Err() == nil {
			reportFailure(err)
		}
	}
	go runTask(a.runClients)
	go runTask(func(ctx context.Context) error { return a.updateRecord(ctx, record) })
	return nil
}

// migrateDatabase brings the schema to this build's version, and appends the activation to the database's own list.
func (a *activation) migrateDatabase(ctx context.Context, kernel *callkernel.Kernel) (ActivationRecord, error) {
	record := ActivationRecord{Instance: a.Name, Node: a.node.Name, OpenedAt: a.openedAt}
	var err error
	if record.DatabasePath, err = filepath.Rel(string(a.node.manifest.Layout), kernel.Config().Path); err != nil {
		return record, err
	}
	version := a.node.launch.SchemaVersion
	err = kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		if _, err := tx.ExecContext(ctx, createActivationsStatement); err != nil {
			return err
		}
		var previousTime int64
		previousVersion := version
		err := tx.QueryRowContext(ctx, latestActivationQuery).Scan(&record.PreviousNode, &previousTime, &previousVersion)
		switch {
		case err != nil && !errors.Is(err, sql.ErrNoRows):
			return err
		case previousVersion > version:
			return fmt.Errorf("%w: %s has schema version %d, and node %s has %d", errNewerSchema, a.Name, previousVersion, a.node.Name, version)
		}
		if record.PreviousOpenedAt, record.HasMigrated = time.Unix(0, previousTime), previousVersion < version; record.HasMigrated {
			if err := workload.AddColumn(ctx, tx, fmt.Sprint("added_in_", version)); err != nil {
				return err
			}
		}
		_, err = tx.ExecContext(ctx, "INSERT INTO activations VALUES (?, ?, ?)", a.node.Name, a.openedAt.UnixNano(), version)
		return err
	})
	return record, err
}

func (a *activation) saveRecord(record ActivationRecord) error {
	return WriteJSON(a.node.manifest.GetPath(a.Name, fmt.Sprintf("%s-%020d.json", activationPrefix, a.openedAt.UnixNano())), record)
}

// updateRecord adds the first result to record, and on several hosts whether the activation lasts to the end.
func (a *activation) updateRecord(ctx context.Context, record ActivationRecord) error {
	var finalCheck <-chan time.Time
	if end := a.node.getFinalCheckTime(); !end.IsZero() {
		finalCheck = time.After(time.Until(end))
	}
	for firstResult := a.firstResult; ; {
		select {
		case <-firstResult:
			<-a.node.sampler.hasStarted
			record.FirstResultAt, firstResult = a.firstResultAt, nil
			record.IsFailover = slices.ContainsFunc(a.node.opened.GetStats().Replicas, func(replica callkernel.ReplicaStats) bool {
				return replica.Instance == a.Name && replica.IsFailover
			})
		case <-finalCheck:
			// A read succeeds only while a majority still follows this node.
			if err := a.kernel.View(ctx, func(context.Context, *callkernel.Tx) error { return nil }); err != nil {
				return err
			}
			record.IsFinal = true
		case <-ctx.Done():
			return ctx.Err()
		}
		if err := a.saveRecord(record); err != nil {
			return err
		}
	}
}
