package cluster

import (
	"errors"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/disk"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

// InspectSnapshot opens a copy of the database in snapshot and passes it to inspect. It takes no
// virtual time, so consecutive calls see all instances at the same instant.
func (c *Cluster) InspectSnapshot(snapshot disk.Snapshot, inspect func(*database.DB) error) error {
	return c.inspectFile(snapshot, DatabasePath, false, inspect)
}

// InspectReplica is InspectSnapshot for the replicated database at path. That must be in use by a kernel, or belong to
// a follower that has recovered, because its log is not replayed.
func (c *Cluster) InspectReplica(snapshot disk.Snapshot, path string, inspect func(*database.DB) error) error {
	return c.inspectFile(snapshot, path, true, inspect)
}

func (c *Cluster) inspectFile(snapshot disk.Snapshot, path string, isReplica bool, inspect func(*database.DB) error) error {
	process := c.NewProcess("inspector", new(world.Clock))
	defer process.Kill()
	scratch := disk.New(c.World)
	scratch.RestoreSnapshot(snapshot)
	vfsName, err := scratch.Mount(process)
	if err != nil {
		return err
	}
	environment := base.Environment{Scheduler: process, VFS: vfsName, FileSystem: scratch.NewFileSystem(process)}
	if isReplica {
		if err := database.Adopt(path, environment); err != nil {
			return err
		}
	}
	db, err := database.Open(database.Options{Path: path, Environment: environment})
	if err != nil {
		return err
	}
	return errors.Join(inspect(db), db.Close())
}
