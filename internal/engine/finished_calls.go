package engine

import (
	"bytes"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// finishedCallCache holds recently committed final records without their requests, indexed by id. A wait that begins after its call has
// finished, as most do after a cancel, then need not queue for the writer (journal/waits-from-memory.md).
//
// Invariant: an entry is the latest published record of its call, and GC has deleted nothing since.
type finishedCallCache struct {
	entries [256]*Call
	// collectedBytes is the value of store.Store.GetCollectedBytes for which entries are valid.
	collectedBytes int64
}

func (c *finishedCallCache) getEntry(id base.CallID) **Call {
	return &c.entries[id.Counter%base.RecordID(len(c.entries))]
}

func (c *finishedCallCache) remove(id base.CallID) {
	if entry := c.getEntry(id); *entry != nil && (*entry).ID == id {
		*entry = nil
	}
}

// fillWatcher sets watcher.call, and returns true, if the cache has an immutable answer to its condition.
func (c *finishedCallCache) fillWatcher(watcher *callWatcher) bool {
	cached := *c.getEntry(watcher.id)
	if cached == nil || cached.ID != watcher.id || watcher.payloads == AllPayloads ||
		watcher.condition.Kind == record.WaitForRevision || !isImmutableAnswer(cached, &watcher.condition) {
		return false
	}
	watcher.call = *cached
	watcher.call.Response.Data = bytes.Clone(cached.Response.Data) // A codec can pass the data on to the application.
	return true
}

// cacheFinishedCall adds call, which is final, unless its response is external. Only the writer may call it.
func (e *Engine) cacheFinishedCall(call *record.CallRecord) {
	if call.Response.ExternalSize > 0 {
		return
	}
	cached := new(Call)
	_ = e.fillCall(cached, call, NoPayloads) // It reads no payload.
	cached.Request, cached.Response.Data = record.Payload{ExternalSize: call.Request.Size()}, bytes.Clone(call.Response.Data)
	e.watchers.mutex.Lock()
	defer e.watchers.mutex.Unlock()
	if !e.watchers.isClosed {
		*e.watchers.finished.getEntry(call.ID) = cached
	}
}

// expireFinishedCalls empties the cache if GC has deleted records, since a wait for one of those reports CodeExpired.
func (e *Engine) expireFinishedCalls() {
	if collectedBytes := e.store.GetCollectedBytes(); collectedBytes != e.watchers.finished.collectedBytes {
		e.watchers.mutex.Lock()
		defer e.watchers.mutex.Unlock()
		e.watchers.finished = finishedCallCache{collectedBytes: collectedBytes}
	}
}
