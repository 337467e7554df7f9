package engine

import (
	"slices"
	"sync"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// watcherTable holds the watchers that wait for a change of their call. It is safe for concurrent
// use, so that the usual wait, which follows its call's commit, need not wake the writer.
type watcherTable struct {
	mutex sync.Mutex
	// byCall holds the first of each call's list of watchers.
	byCall base.DenseMap[base.RecordID, callWatcher]
	// published caches the latest published summary of open calls, indexed by their id. Each later
	// change of such a call is yet to be published. The summary can be older than what a View has
	// seen, so it never completes a watcher (G4).
	published [1024]record.CallSummary
}

// iterateList yields the list that starts with w. yield may complete the watcher that it gets.
func (w *callWatcher) iterateList(yield func(*callWatcher) bool) {
	for w != nil {
		next := w.next
		if !yield(w) {
			return
		}
		w = next
	}
}

func (t *watcherTable) getCacheEntry(id base.CallID) *record.CallSummary {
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
	if cached.State == 0 || cached.ID != watcher.id || watcher.isSatisfied(*cached) {
		return false
	}
	t.addLocked(watcher)
	return true
}

func (t *watcherTable) addLocked(watcher *callWatcher) {
	watcher.claim()
	watcher.next = t.byCall.Get(watcher.id.Counter)
	t.byCall.Set(watcher.id.Counter, watcher)
}

// publish caches call, and removes and returns the list of watchers that it satisfies.
func (t *watcherTable) publish(call record.CallSummary) *callWatcher {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if cached := t.getCacheEntry(call.ID); !call.State.IsFinal() {
		*cached = call
	} else if cached.ID == call.ID {
		*cached = record.CallSummary{}
	}
	return t.removeLocked(call.ID.Counter, func(watcher *callWatcher) bool { return watcher.isSatisfied(call) })
}

func (t *watcherTable) remove(watcher *callWatcher) (wasPresent bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.removeLocked(watcher.id.Counter, func(other *callWatcher) bool { return other == watcher }) != nil
}

func (t *watcherTable) removeLocked(id base.RecordID, shouldRemove func(*callWatcher) bool) (removed *callWatcher) {
	var remaining *callWatcher
	for watcher := range t.byCall.Get(id).iterateList {
		if shouldRemove(watcher) {
			watcher.next, removed = removed, watcher
		} else {
			watcher.next, remaining = remaining, watcher
		}
	}
	if remaining != nil {
		t.byCall.Set(id, remaining)
	} else if removed != nil {
		t.byCall.Delete(id)
	}
	return removed
}

// removeAll returns every watcher in a deterministic order. It also empties the cache, so that later
// watchers reach the inbox, which refuses them.
func (t *watcherTable) removeAll() (removed []*callWatcher) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, first := range t.byCall.ListByKey() {
		removed = slices.AppendSeq(removed, first.iterateList)
		t.byCall.Delete(first.id.Counter)
	}
	clear(t.published[:])
	return removed
}
