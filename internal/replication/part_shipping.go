package replication

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// placeholderData stands for a stored part in Raft, whose flow control needs only its length.
var placeholderData = append(placeholderArray[:0], isLarge|isReference)[:len(placeholderArray)]

// placeholderArray is static and untouched after its first byte. On the heap it would add twice its size to each process.
var placeholderArray [1 + maxPartBytes]byte

// insertPlaceholders replaces the references among entries.
func insertPlaceholders(entries []*raftpb.Entry) []*raftpb.Entry {
	for index, entry := range entries {
		if reference, isValid := parseReference(entry); isValid {
			entries[index] = newEntry(getPosition(entry), false, placeholderData[:reference.length])
		}
	}
	return entries
}

func isPlaceholder(entry *raftpb.Entry) bool { return hasFlag(entry, isReference) }

func hasPlaceholder(m *raftpb.Message) bool {
	return slices.ContainsFunc(m.GetEntries(), isPlaceholder)
}

// loadHeldEntries reads the parts of f.held on a task, and then sends those messages. The later ones wait meanwhile.
func (l *leadership) loadHeldEntries(f *follower) {
	messages := f.held
	f.held, f.heldBytes, f.isLoading = nil, 0, true
	l.node.runAfterSync(func() {
		l.node.startTask(func() {
			for _, m := range messages {
				if !l.loadMessage(m) {
					break // Raft repeats what a follower has not received.
				}
				l.send(f.peer, &message{Kind: kindRaft, Raft: m})
				m.Entries = nil
			}
			if f.isLoading = false; l.leadership == l {
				l.sendHeldEntries(f)
			}
		})
	})
}

// loadMessage replaces the placeholders of m, and releases the mutex meanwhile. It reports whether m can be sent.
func (l *leadership) loadMessage(m *raftpb.Message) bool {
	n, lastIndex := l.node, m.GetIndex()+uint64(len(m.GetEntries()))
	isInLog := func() bool { return l.leadership == l && m.GetIndex() >= l.log.base.Index }
	if !isInLog() || !hasPlaceholder(m) {
		return isInLog()
	}
	m.Entries = l.log.copyEntries(m.GetIndex(), lastIndex, math.MaxInt)
	l.emptyRefusedParts(m.Entries)
	n.unlock()
	err := n.loadParts(m.Entries)
	n.mutex.Lock()
	if err == nil || !isInLog() {
		return isInLog()
	}
	l.logWarning("reading a part of a large commit failed", "error", err)
	switch {
	case base.GetCode(err) != base.CodeCorrupt || l.hasOnlyAbandonedParts(m):
	case lastIndex <= l.changeIndex: // The follower gets a snapshot once the database has the change durably.
		l.trimLog(lastIndex)
	case !l.Configuration.isSoleVoter(n.options.Name): // No other voter can complete the change while this node leads.
		l.forgetGroup("")
	}
	return false
}

// hasOnlyAbandonedParts reports whether the files of m's parts may have been removed while they were read.
func (l *leadership) hasOnlyAbandonedParts(m *raftpb.Message) bool {
	return !slices.ContainsFunc(m.GetEntries(), func(entry *raftpb.Entry) bool {
		return isPlaceholder(entry) && isPlaceholder(l.log.getEntry(entry.GetIndex()))
	})
}
