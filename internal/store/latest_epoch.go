package store

import "github.com/gulmarfreight/callkernel/internal/base"

// ReadLatestEpoch returns the epoch of the latest commit, or 0 for a new database.
func (r Reader) ReadLatestEpoch() (base.Epoch, error) {
	epoch, err := r.readInt(`SELECT epoch FROM callkernel_epochs WHERE last_commit IS NULL`)
	return base.Epoch(epoch), err
}
