package callkernel

import (
	"context"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// RestoreOptions configures [Node.DownloadRestore]. Its fields are:
//
//	At           time.Time // the time of the state; default: the end of the archive
//	AllowEarlier bool      // accepts the latest earlier state if the archive lacks that one
type RestoreOptions = base.RestoreOptions

// RestoreStatus is the result of [Node.DownloadRestore]. Its fields are:
//
//	State             RestoreState
//	Bytes, TotalBytes int64     // the progress
//	RestoredUntil     time.Time // the download has every commit until then
//	Warning           string    // why that is earlier than requested
type RestoreStatus = base.RestoreStatus

// RestoreState says how far the restore of an instance has come.
type RestoreState = base.RestoreState

// The values of [RestoreState]. An instance needs no restore while a node has a replica or a restored file of it.
const (
	RestoreNotNeeded   = base.RestoreNotNeeded
	RestoreDownloading = base.RestoreDownloading
	RestoreDownloaded  = base.RestoreDownloaded
)

// DownloadRestore is the first step of "callkernel restore --in-place". It downloads an instance whose replicas are all lost from
// NodeConfig.Archive, and changes nothing else. It needs every node of the service, and in a service without an instance count it must be
// called on the node of the instance's name.
//
// When ctx ends first, it returns the progress and no error, and the download continues. Call it again with the same options to wait for that.
// The node deletes a download that is not installed within an hour.
func (n *Node) DownloadRestore(ctx context.Context, instance string, options RestoreOptions) (RestoreStatus, error) {
	return n.runtime.DownloadRestore(ctx, instance, options)
}

// InstallRestore continues the instance from this node's download. It is then fenced until [Node.RecoverInstance] on its leader.
// It does nothing if the instance needs no restore.
func (n *Node) InstallRestore(ctx context.Context, instance string) error {
	return n.runtime.InstallRestore(ctx, instance)
}
