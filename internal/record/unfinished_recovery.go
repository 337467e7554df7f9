package record

import "strings"

// unfinishedRecoveryPrefix starts the Meta.Fence of a database that has a new incarnation, but has yet to read the records of its
// peers. As a fence, it keeps every release from starting that database.
const unfinishedRecoveryPrefix = "its recovery has not finished, which began because "

// MarkRecoveryUnfinished replaces the fence with one that only says that a recovery with cause has begun.
func (m *Meta) MarkRecoveryUnfinished(cause string) { m.Fence = unfinishedRecoveryPrefix + cause }

// GetUnfinishedRecovery returns the cause that MarkRecoveryUnfinished has stored, or "".
func (m *Meta) GetUnfinishedRecovery() string {
	if cause, isUnfinished := strings.CutPrefix(m.Fence, unfinishedRecoveryPrefix); isUnfinished {
		return cause
	}
	return ""
}

// HasLostCommits reports whether the fence applies to the current incarnation, so that a recovery needs a new one.
func (m *Meta) HasLostCommits() bool { return m.Fence != "" && m.GetUnfinishedRecovery() == "" }

// ForcedBackupFence is the Meta.Fence of a backup of a database that has ForcedFileIdentity.
const ForcedBackupFence = "it is a backup of a forced replica that had not been confirmed or recovered"

// IsForcedBackup reports whether the database has ForcedBackupFence, also as the cause of an unfinished recovery.
func (m *Meta) IsForcedBackup() bool { return strings.HasSuffix(m.Fence, ForcedBackupFence) }
