package recovery

import (
	"cmp"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// CheckRestoredState refuses a database that awaits its recovery, and is not the state that requested selects. An earlier command may
// have installed it.
func (r *Recovery) CheckRestoredState(requested base.RestoreOptions) error {
	if r.meta.Fence == "" && !r.guard.IsCopy() {
		return nil
	}
	origin, isDownload := record.ParseArchiveOrigin(r.meta.Fence)
	if origin.At.Equal(requested.At) {
		return nil
	}
	description, option := "a backup or a remaining replica", "without --at"
	if isDownload && origin.At.IsZero() {
		description = "the end of the archive"
	} else if isDownload {
		at := origin.At.Format(time.RFC3339Nano)
		description, option = "the archive's state of "+at, "with --at "+at
	}
	return base.Errorf(base.CodeInvalidArgument, "the nodes already have a database of instance %s, which is %s. To continue from it, repeat the "+
		`command %s, or run "callkernel recover %[1]s". To restore another time, start its nodes with empty disks again`, r.self.Name, description, option)
}

// findArchiveOrigin returns the zero value unless the latest recovery has begun with a download.
func (r *Recovery) findArchiveOrigin() record.ArchiveOrigin {
	origin, _ := record.ParseArchiveOrigin(cmp.Or(r.reason.Get(), r.meta.RecoveryCause))
	return origin
}
