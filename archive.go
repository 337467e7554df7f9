package callkernel

import (
	"errors"
	"time"

	"github.com/gulmarfreight/callkernel/internal/archive"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/node"
)

// ArchiveConfig makes the node that runs an instance copy each of its commits to an archive, from which "callkernel restore" writes the state
// of any time. No call waits for the archive. Give every node of a service the same value. Exactly one of Directory and Store is required.
//
// To rotate the key, add a line with the new one to KeyFile on all nodes, and then move it to the top. The nodes read the file in each
// Interval, and store a base copy with the new key. Keep the old one for Retention and two more days.
//
// The nodes do not delete the objects below SERVICE/ID of a service that "callkernel init --replace" has replaced, since they could
// belong to another deployment.
type ArchiveConfig struct {
	// Directory is a path at which all nodes of the service see the same files, such as a network volume. It is created if it does not
	// exist. Several services can share it.
	Directory string
	// Store replaces Directory, for example with a bucket from package s3archive.
	Store ArchiveStore
	// Retention is how far back a state can be restored. Default: 7 days.
	Retention time.Duration
	// Interval is how long a commit waits for its upload. An instance with commits writes one object in each. Default: 1 second.
	// Each node also writes one object in every second interval, and lists a prefix in every tenth, even while it is idle.
	Interval time.Duration
	// KeyFile has keys from "openssl rand -hex 32", one on each line. The first encrypts, and each decrypts. Default: no encryption.
	KeyFile string
	// ReadOnly lets the nodes restore from the archive, but never write to it or prune it. Set it in a restore drill.
	ReadOnly bool
}

// ArchiveStore holds the objects of an archive. Each has at most a few MiB.
type ArchiveStore = archive.Store

// ArchiveObject is an element of the result of [ArchiveStore.List].
type ArchiveObject = archive.Object

// ArchiveStats describes the archive of an instance, as the node that runs it sees it. Lag is the age of the oldest commit that cannot be
// restored, and MaxLag the longest time that a commit has waited for its upload. HasBase is false until a base copy is complete. Gaps counts the
// times that the node could not continue the archive, of which the latest was at LatestGapAt. Problem is the failure that has not ended.
type ArchiveStats = base.ArchiveStats

// NodeArchiveStats counts a node's work on the archive since its start: BytesWritten, the Errors of requests, and the Gaps of all instances.
type NodeArchiveStats = base.NodeArchiveStats

// buildOptions returns nil for a nil c.
func (c *ArchiveConfig) buildOptions() (*node.ArchiveOptions, error) {
	if c == nil {
		return nil, nil
	}
	if (c.Directory == "") == (c.Store == nil) {
		return nil, base.Errorf(CodeInvalidArgument, "set exactly one of ArchiveConfig.Directory and ArchiveConfig.Store")
	}
	options := &node.ArchiveOptions{Store: c.Store, IsReadOnly: c.ReadOnly}
	var storeErr, keysErr error
	if c.Store == nil {
		options.Store, storeErr = archive.NewDirectoryStore(c.Directory)
	}
	options.KeyFile, keysErr = archive.OpenKeyFile(c.KeyFile)
	return options, errors.Join(storeErr, keysErr)
}

// overrideLimits does nothing for a nil c.
func (c *ArchiveConfig) overrideLimits(limits *base.ArchiveLimits) error {
	if c == nil {
		return nil
	}
	return errors.Join(overrideLimit(&limits.Retention, c.Retention, "Archive.Retention"),
		overrideLimit(&limits.Interval, c.Interval, "Archive.Interval"))
}
