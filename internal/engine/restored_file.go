package engine

import (
	"errors"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/database/pagefile"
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

// ClassifyFile examines the existing database file of instance, which must not be open.
func ClassifyFile(path, instance string, environment base.Environment) (FileKind, error) {
	file, err := environment.FileSystem.OpenFile(path)
	if err != nil {
		return ReplicaFile, err
	}
	size, sizeErr := file.Size()
	header, err := pagefile.ReadHeader(file)
	if err = errors.Join(err, sizeErr, file.Close()); err != nil {
		return ReplicaFile, err
	}
	if size == 0 {
		return EmptyFile, nil
	}
	if label, err := header.GetLabel(); !header.IsDatabase() || header.HasLabel() && (err != nil || label.Position != pagefile.Position{}) {
		return ReplicaFile, nil //nolint:nilerr // Replication reports a damaged label.
	}
	db, err := database.Open(database.Options{Path: path, Environment: environment})
	if err != nil {
		return ReplicaFile, err
	}
	meta, isFound, err := store.NewReader(db).ReadMeta()
	switch err = errors.Join(err, db.Close()); {
	case err != nil || !isFound || strings.HasPrefix(meta.FileIdentity, groupIdentityPrefix):
		return ReplicaFile, err
	case meta.Instance != instance:
		return ReplicaFile, base.Errorf(base.CodeWrongDatabase, "the database belongs to instance %s, not to %s", meta.Instance, instance)
	case meta.FileIdentity == record.BackupFileIdentity:
		return BackupFile, nil
	}
	return SingleCopyFile, nil
}
