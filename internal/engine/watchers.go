package engine

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol"
)

// callWatcher waits until the committed state of a call satisfies isSatisfied.
type callWatcher struct {
	operation

	id          base.CallID
	payloads    Payloads
	isSatisfied func(*protocol.CallRecord) bool
	call        Call
}

var watcherPool = sync.Pool{New: func() any { return new(callWatcher) }}

// WaitForCall returns the call id once its committed state satisfies isSatisfied, which may run on
// any task.
func (e *Engine) WaitForCall(ctx context.Context, id base.CallID, payloads Payloads, isSatisfied func(*protocol.CallRecord) bool) (Call, error) {
	watcher := watcherPool.Get().(*callWatcher)
	watcher.id, watcher.payloads, watcher.isSatisfied = id, payloads, isSatisfied
	if err := e.submitWatcher(ctx, watcher); err != nil {
		return Call{}, err
	}
	if err := e.waitForOperation(ctx, &watcher.operation, func() {
		e.post(notice(func() { e.removeWatcher(watcher, ctx.Err()) }))
	}); err != nil {
		return Call{}, err
	}
	call := watcher.call
	if ctx.Err() == nil { // Otherwise the notice may still refer to watcher.
		*watcher = callWatcher{}
		watcherPool.Put(watcher)
	}
	return call, nil
}

func (e *Engine) submitWatcher(ctx context.Context, watcher *callWatcher) error {
	if err := e.prepareOperation(ctx, &watcher.operation); err != nil {
		return err
	}
	if base.X('w') && e.wasAvailable.Load() && e.watchers.addIfUnsatisfied(watcher) {
		return nil
	}
	watcher.afterCommit = func(*operation) { e.startWatcher(watcher) }
	return e.inbox.push(&watcher.operation)
}

// startWatcher reads the call on the writer, and then completes or adds watcher.
func (e *Engine) startWatcher(watcher *callWatcher) {
	record := &watcher.call.CallRecord
	if err := e.machine.CheckAvailable(); err != nil {
		watcher.complete(err)
	} else if *record, err = e.machine.ReadCall(&protocol.Draft{}, watcher.id); err != nil {
		watcher.complete(err)
	} else if watcher.isSatisfied(record) {
		e.completeWatcher(watcher, record)
	} else {
		e.watchers.add(watcher)
	}
}

func (e *Engine) completeWatcher(watcher *callWatcher, record *protocol.CallRecord) {
	watcher.complete(e.fillCall(&watcher.call, record, watcher.payloads))
}

// removeWatcher ends a wait whose context has ended. The error mentions what holds the call up,
// but does not wrap it, which would read as the call's outcome.
func (e *Engine) removeWatcher(watcher *callWatcher, err error) {
	if !e.watchers.remove(watcher) {
		return
	}
	if record, _ := e.machine.ReadCall(&protocol.Draft{}, watcher.id); record.Error != nil {
		err = fmt.Errorf("%w; call %s is still open after the error %q", err, watcher.id, record.Error.Error())
	} else if inactive := e.machine.CheckActive(); inactive != nil {
		err = fmt.Errorf("%w; call %s is still open because of %q", err, watcher.id, inactive.Error())
	}
	watcher.complete(err)
}

// PublishCall implements protocol.Host.
func (h machineHost) PublishCall(record *protocol.CallRecord) {
	for _, watcher := range h.watchers.publish(record) {
		h.completeWatcher(watcher, record)
	}
}

// watcherTable holds the watchers that wait for a change of their call. It is safe for concurrent
// use, so that the usual wait, which follows its call's commit, need not wake the writer.
type watcherTable struct {
	mutex  sync.Mutex
	byCall map[base.RecordID][]*callWatcher
	// published caches the latest published record of open calls, indexed by their id. Each later
	// change of such a call is yet to be published. The record can be older than what a View has
	// seen, so it never completes a watcher (G4).
	published [1024]protocol.CallRecord
}

func (t *watcherTable) getCacheEntry(id base.CallID) *protocol.CallRecord {
	return &t.published[id.Counter%base.RecordID(len(t.published))]
}

func (t *watcherTable) add(watcher *callWatcher) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.addLocked(watcher)
}

// addIfUnsatisfied adds watcher if the cache proves that it has to wait.
func (t *watcherTable) addIfUnsatisfied(watcher *callWatcher) (isAdded bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	cached := t.getCacheEntry(watcher.id)
	if isAdded = cached.State != 0 && cached.ID == watcher.id && !watcher.isSatisfied(cached); isAdded {
		t.addLocked(watcher)
	}
	return isAdded
}

func (t *watcherTable) addLocked(watcher *callWatcher) {
	watcher.claim()
	t.byCall[watcher.id.Counter] = append(t.byCall[watcher.id.Counter], watcher)
}

// publish caches record, and removes and returns the watchers that it satisfies.
func (t *watcherTable) publish(record *protocol.CallRecord) []*callWatcher {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if cached := t.getCacheEntry(record.ID); !record.State.IsFinal() {
		*cached = *record
	} else if cached.ID == record.ID {
		*cached = protocol.CallRecord{}
	}
	return t.removeLocked(record.ID.Counter, func(watcher *callWatcher) bool { return watcher.isSatisfied(record) })
}

func (t *watcherTable) remove(watcher *callWatcher) (wasPresent bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.removeLocked(watcher.id.Counter, func(other *callWatcher) bool { return other == watcher })) > 0
}

func (t *watcherTable) removeLocked(id base.RecordID, shouldRemove func(*callWatcher) bool) (removed []*callWatcher) {
	remaining := slices.DeleteFunc(t.byCall[id], func(watcher *callWatcher) bool {
		isRemoved := shouldRemove(watcher)
		if isRemoved {
			removed = append(removed, watcher)
		}
		return isRemoved
	})
	if len(remaining) > 0 {
		t.byCall[id] = remaining
	} else if len(removed) > 0 {
		delete(t.byCall, id)
	}
	return removed
}

// removeAll returns every watcher in a deterministic order. It also empties the cache, so that later
// watchers reach the inbox, which refuses them.
func (t *watcherTable) removeAll() (removed []*callWatcher) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, id := range slices.Sorted(maps.Keys(t.byCall)) {
		removed = append(removed, t.byCall[id]...)
	}
	clear(t.byCall)
	clear(t.published[:])
	return removed
}
