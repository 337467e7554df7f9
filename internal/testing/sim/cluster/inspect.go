package cluster

import (
	"errors"
	"maps"
	"math/rand/v2"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/node"
	"github.com/gulmarfreight/callkernel/internal/replication"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/disk"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

// InspectSnapshot opens a copy of the single copy in snapshot, with all commits of its log, and passes it to inspect. It takes no
// virtual time, so consecutive calls see all instances at the same instant.
func (c *Cluster) InspectSnapshot(snapshot disk.Snapshot, inspect func(*database.DB) error) error {
	return c.runOnCopy(snapshot, func(_ *disk.Disk, environment base.Environment) error {
		if err := replayLog(environment); err != nil {
			return err
		}
		return inspectFile(DatabasePath, environment, inspect)
	})
}

// InspectReplica is InspectSnapshot for the replicated database at path. That must be in use by a kernel, or belong to
// a follower that has recovered, because its log is not replayed.
func (c *Cluster) InspectReplica(snapshot disk.Snapshot, path string, inspect func(*database.DB) error) error {
	return c.runOnCopy(snapshot, func(_ *disk.Disk, environment base.Environment) error {
		if err := database.Adopt(path, environment); err != nil {
			return err
		}
		return inspectFile(path, environment, inspect)
	})
}

// ExtractDatabase returns a disk that has only the database file of the single copy in snapshot, with all commits of its log.
func (c *Cluster) ExtractDatabase(snapshot disk.Snapshot) (extracted disk.Snapshot, _ error) {
	err := c.runOnCopy(snapshot, func(scratch *disk.Disk, environment base.Environment) error {
		err := replayLog(environment)
		extracted = scratch.TakeSnapshot()
		maps.DeleteFunc(extracted, func(path string, _ []byte) bool { return path != DatabasePath })
		return err
	})
	return extracted, err
}

// replayLog accepts a disk on which the group has yet to form.
func replayLog(environment base.Environment) error {
	if err := node.ReplayLog(DatabasePath, environment); !errors.Is(err, replication.ErrNotInLog) && !errors.Is(err, replication.ErrNotSoleVoter) {
		return err
	}
	_ = database.Adopt(DatabasePath, environment) // The file can be missing or unfinished. Opening it reports any other error.
	return nil
}

// RunOnEmptyDisk passes the files and the scheduler of a process without faults to action.
func (c *Cluster) RunOnEmptyDisk(action func(base.Environment) error) error {
	return c.runOnCopy(nil, func(_ *disk.Disk, environment base.Environment) error { return action(environment) })
}

func (c *Cluster) runOnCopy(snapshot disk.Snapshot, action func(*disk.Disk, base.Environment) error) error {
	process := c.NewProcess("inspector", new(world.Clock))
	defer process.Kill()
	scratch := disk.New(c.World)
	scratch.RestoreSnapshot(snapshot)
	vfsName, err := scratch.Mount(process)
	if err != nil {
		return err
	}
	return action(scratch, base.Environment{Scheduler: process, Random: rand.NewPCG(0, 0), VFS: vfsName, FileSystem: scratch.NewFileSystem(process)})
}

func inspectFile(path string, environment base.Environment, inspect func(*database.DB) error) error {
	db, err := database.Open(database.Options{Path: path, Environment: environment})
	if err != nil {
		return err
	}
	return errors.Join(inspect(db), db.Close())
}
