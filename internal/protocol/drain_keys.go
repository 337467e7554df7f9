package protocol

import "github.com/gulmarfreight/callkernel/internal/base"

// CheckKeysExpired returns an error if the removal of the instance would delete idempotency keys that a Submit still looks up. It can
// have those as the only instance of its service, or as a former owner of shards.
func (m *Machine) CheckKeysExpired() error {
	service, _ := m.directory.GetService(m.self.Service)
	owned := m.getOwnedShards()
	hasSubmittedKeys := service.Instances == 0 && (!owned.IsEmpty() || !m.meta.Keys.Released.IsEmpty())
	if hasSubmittedKeys && m.storage.HasKeysExcept(m.isRetainedOnlyAsFailure) {
		return base.Errorf(base.CodeDraining, "%w (IdempotencyKeyRetention is %v; a re-driven call keeps its key for FailureRetention)",
			base.ErrStoredKeys, m.limits.IdempotencyKeyRetention)
	}
	return nil
}

// isRetainedOnlyAsFailure reports whether only FailureRetention keeps the call id, and with it its keys. The drain refuses such a
// call separately, unless the operator abandons it. That refusal omits a call with a re-drive, so its keys still count here.
func (m *Machine) isRetainedOnlyAsFailure(id base.CallID) bool {
	stored, err := m.ReadCall(&Draft{}, id)
	expiresAt := stored.FinishedAt.Add(max(m.limits.IdempotencyKeyRetention, m.limits.Retention))
	return err == nil && stored.State == base.StateFailed && stored.RedrivenAs.IsZero() && expiresAt <= m.now.Wall
}
