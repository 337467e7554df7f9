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
	process := c.NewProcess("inspector", new(world.Clock))
	defer process.Kill()
	scratch := disk.New(c.World)
	scratch.RestoreSnapshot(snapshot)
	vfsName, err := scratch.Mount(process)
	if err != nil {
		return err
	}
	environment := base.Environment{Scheduler: process, VFS: vfsName, FileSystem: scratch.NewFileSystem(process)}
	db, err := database.Open(database.Options{Path: DatabasePath, Environment: environment})
	if err != nil {
		return err
	}
	return errors.Join(inspect(db), db.Close())
}
