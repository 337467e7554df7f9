package engine

import (
	"context"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/store"
)

// ReadRewrittenVersion reports whether the file at path is a replica of instance that has lost its position in the log, as through VACUUM or
// "callkernel adopt". Unlike ClassifyFile, it does not write to the file.
func ReadRewrittenVersion(path, instance string, environment base.Environment) (version FileVersion, isRewritten bool) {
	if label, err := database.ReadLabel(path, environment); err != nil || label.Position != (database.Position{}) || environment.VFS != "" {
		return version, false
	}
	reader, err := database.OpenReader(path)
	if err != nil {
		return version, false
	}
	defer reader.Close()
	var meta record.Meta
	err = reader.Read(context.Background(), func(querier database.Querier) (err error) {
		var isFound bool
		if meta, isFound, err = store.NewReader(querier).ReadMeta(); isFound && err == nil {
			version.Generation = uint64(protocol.GetGeneration(meta.Incarnation))
			version.LastCommit, err = store.NewReader(querier).ReadLastCommit()
		}
		return err
	})
	return version, err == nil && meta.Instance == instance && strings.HasPrefix(meta.FileIdentity, record.GroupIdentityPrefix)
}
