package replication

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
)

// NewFileStorage returns the Storage of SQLite databases. getPath returns the file of an instance.
func NewFileStorage(environment base.Environment, getPath func(instance string) string) Storage {
	return fileStorage{environment, getPath}
}

// GetReplica returns the Writer's database, which must come from NewFileStorage.
func (w *Writer) GetReplica() *database.Replica { return w.Database.(fileDatabase).Replica }

type fileStorage struct {
	environment base.Environment
	getPath     func(instance string) string
}

func (s fileStorage) getOptions(instance string, durable Version) database.ReplicaOptions {
	return database.ReplicaOptions{Path: s.getPath(instance), Environment: s.environment, Durable: durable}
}

func (s fileStorage) Open(instance string, durable Version) (Database, error) {
	return wrapReplica(database.OpenReplica(s.getOptions(instance, durable)))
}

func (s fileStorage) CreateSnapshot(instance string) (SnapshotWriter, error) {
	writer, err := database.CreateSnapshotWriter(s.getOptions(instance, Version{}))
	if err != nil {
		return nil, err
	}
	return fileSnapshotWriter{writer}, nil
}

func (s fileStorage) Remove(instance string) error {
	return database.RemoveReplica(s.getOptions(instance, Version{}))
}

type fileDatabase struct{ *database.Replica }

var (
	_ currentMarker  = fileDatabase{}
	_ commitRecorder = fileDatabase{}
)

func wrapReplica(replica *database.Replica, err error) (Database, error) {
	if err != nil {
		return nil, err
	}
	return fileDatabase{replica}, nil
}

type fileSnapshotWriter struct{ *database.SnapshotWriter }

func (w fileSnapshotWriter) Install(version Version, size int64) (Database, error) {
	return wrapReplica(w.SnapshotWriter.Install(version, size))
}
