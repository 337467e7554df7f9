package callkernelpg

import (
	"context"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
)

// serviceIDSuffix follows the name of a service in the row of callkernel_relays whose incarnation is the id of that service. No name has it.
const serviceIDSuffix = "/id"

// claimOutbox fails if the outbox belongs to another deployment of the service, whose cursor would look like that of lost commits.
func (r *relay) claimOutbox(ctx context.Context) error {
	lock, key := r.runtime.GetLock(), r.store.service+serviceIDSuffix
	if lock == nil {
		return base.Errorf(base.CodeNotReady, "the node has no lock of service %s", r.store.service)
	}
	for {
		var stored int64
		isClaimed, err := r.store.runStatement(ctx, []any{&stored}, `SELECT incarnation FROM callkernel_relays WHERE service = $1`, key)
		switch storedID := directory.ServiceID(stored); {
		case err != nil || isClaimed && storedID == lock.ID:
			return err
		case isClaimed && storedID != directory.DevelopmentID && !slices.Contains(lock.Replaces, storedID):
			return base.Errorf(base.CodeWrongDatabase, "the tables belong to service %s with id %s, but this one has id %s; give each deployment "+
				"its own tables, or if the other is gone for good, run: DELETE FROM callkernel_relays WHERE service = '%s'",
				r.store.service, storedID, lock.ID, key)
		}
		if _, err := r.store.runStatement(ctx, nil, `INSERT INTO callkernel_relays AS stored (service, incarnation, batch)
			SELECT $1::text, $2::bigint, 0 FROM `+requireSync+`
			ON CONFLICT (service) DO UPDATE SET incarnation = $2 WHERE stored.incarnation = $3`, key, int64(lock.ID), stored); err != nil {
			return err
		}
	}
}
