package protocol

import "github.com/gulmarfreight/callkernel/internal/base"

// CheckKeysExpired returns an error if the removal of the instance would let the next owner of a shard repeat a submitted call.
func (m *Machine) CheckKeysExpired() error {
	hasMovableShards := !m.hasFixedShards() && (m.directory.HasListedShards(m.self.Service) || m.isOnlyInstance() || !m.meta.Keys.Released.IsEmpty())
	if hasMovableShards && m.storage.HasKeysThrough(m.lastID) {
		return base.Errorf(base.CodeDraining, "%w (IdempotencyKeyRetention is %v)", base.ErrStoredKeys, m.limits.IdempotencyKeyRetention)
	}
	return nil
}
