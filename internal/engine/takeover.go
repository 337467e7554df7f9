package engine

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/store"
)

// IsSingleCopy reports whether path holds instance as a database that has never been replicated and is no backup.
// It returns CodeWrongDatabase for that of another instance.
func IsSingleCopy(path, instance string, environment base.Environment) (bool, error) {
	file, err := environment.FileSystem.OpenFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	_ = file.Close() // Nothing was written.
	db, err := database.Open(database.Options{Path: path, Environment: environment})
	if err != nil {
		return false, err
	}
	meta, isFound, err := store.NewReader(db).ReadMeta()
	if err = errors.Join(err, db.Close()); err == nil && isFound && meta.Instance != instance {
		err = base.Errorf(base.CodeWrongDatabase, "the database belongs to instance %s, not to %s", meta.Instance, instance)
	}
	isReplica := strings.HasPrefix(meta.FileIdentity, record.GroupIdentityPrefix)
	return err == nil && isFound && !isReplica && meta.FileIdentity != record.BackupFileIdentity, err
}

// schemaVersionError is the version of a database that Options.SchemaVersion does not reach.
type schemaVersionError int

func (e schemaVersionError) Error() string {
	return fmt.Sprintf("the instance has schema version %d", int(e))
}

// GetRefusedSchemaVersion returns the database's version if that is why an engine has stopped with cause.
func GetRefusedSchemaVersion(cause error) (version int, ok bool) {
	refused, ok := errors.AsType[schemaVersionError](cause)
	return int(refused), ok
}

// NoteAnnouncement reports that peer has a new leader, which accepts a dial.
func (e *Engine) NoteAnnouncement(peer string) {
	networkHandler{e}.postConnectionEvent(&connectionEvent{handle: func() { e.machine.HandleAnnouncement(peer) }})
}

// prepareMeta adapts the stored meta of a replicated database to a new leader. fileIdentity is that of the local file.
// It reports whether the group vouches for the database.
func (e *Engine) prepareMeta(meta *record.Meta, fileIdentity string) (isVouchedFor bool) {
	groupIdentity := record.GroupIdentityPrefix + e.leadership.Lineage
	isVouchedFor = meta.FileIdentity == groupIdentity && !e.leadership.IsSoleVoter
	switch {
	case meta.FileIdentity == fileIdentity: // The database is new, or an unreplicated one has become a group.
		meta.FileIdentity = groupIdentity
	case meta.FileIdentity == groupIdentity || meta.FileIdentity == record.ForcedFileIdentity:
	case e.leadership.IsContinuation && strings.HasPrefix(meta.FileIdentity, record.GroupIdentityPrefix):
		meta.FileIdentity = record.ForcedFileIdentity
	default: // A plain copy of the file has formed the group. It can be as old as any backup.
		meta.FileIdentity = record.BackupFileIdentity
	}
	if meta.Running = meta.Running && !e.leadership.IsPredecessorAlive; meta.Running {
		meta.CrashTakeovers++
	} else {
		meta.CrashTakeovers = 0
	}
	return isVouchedFor
}

// Read runs fn on the writer between transactions.
func (e *Engine) Read(ctx context.Context, fn func(*protocol.Machine)) error {
	return e.read(ctx, func() error {
		fn(e.machine)
		return nil
	})
}
