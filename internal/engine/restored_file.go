package engine

import (
	"cmp"
	"errors"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/database/pagefile"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/store"
)

// FileKind says where a database file comes from.
type FileKind int

const (
	// ReplicaFile has been written by a group, or cannot be identified.
	ReplicaFile FileKind = iota
	// EmptyFile has no content.
	EmptyFile
	// BackupFile is a result of "callkernel backup".
	BackupFile
	// SingleCopyFile has last been opened without replicas, as by a recovery.
	SingleCopyFile
)

// FileVersion orders the files of one instance. It is zero for an EmptyFile, and has no meaning for a ReplicaFile.
type FileVersion struct {
	Generation uint64        `json:"generation"`
	LastCommit base.RecordID `json:"last_commit"`
}

// Compare returns a positive number if v is later than other, a negative one if it is earlier, and otherwise 0.
func (v FileVersion) Compare(other FileVersion) int {
	return cmp.Or(cmp.Compare(v.Generation, other.Generation), cmp.Compare(v.LastCommit, other.LastCommit))
}

// ClassifyFile examines the existing database file of instance, which must not be open.
func ClassifyFile(path, instance string, environment base.Environment) (_ FileKind, version FileVersion, _ error) {
	file, err := environment.FileSystem.OpenFile(path)
	if err != nil {
		return ReplicaFile, version, err
	}
	size, sizeErr := file.Size()
	header, err := pagefile.ReadHeader(file)
	if err = errors.Join(err, sizeErr, file.Close()); err != nil {
		return ReplicaFile, version, err
	}
	if size == 0 {
		return EmptyFile, version, nil
	}
	if label, err := header.GetLabel(); !header.IsDatabase() || header.HasLabel() && (err != nil || label.Position != pagefile.Position{}) {
		return ReplicaFile, version, nil //nolint:nilerr // Replication reports a damaged label.
	}
	if database.IsVacuumedReplica(path, environment, &header) {
		return ReplicaFile, version, nil
	}
	db, err := database.Open(database.Options{Path: path, Environment: environment})
	if err != nil {
		return ReplicaFile, version, err
	}
	meta, isFound, err := store.NewReader(db).ReadMeta()
	if isFound && err == nil {
		version.Generation = uint64(protocol.GetGeneration(meta.Incarnation))
		version.LastCommit, err = store.NewReader(db).ReadLastCommit()
	}
	switch err = errors.Join(err, db.Close()); {
	case err != nil || !isFound || strings.HasPrefix(meta.FileIdentity, record.GroupIdentityPrefix):
		return ReplicaFile, version, err
	case meta.Instance != instance:
		return ReplicaFile, version, base.Errorf(base.CodeWrongDatabase, "the database belongs to instance %s, not to %s", meta.Instance, instance)
	case meta.FileIdentity == record.BackupFileIdentity:
		return BackupFile, version, nil
	}
	return SingleCopyFile, version, nil
}
