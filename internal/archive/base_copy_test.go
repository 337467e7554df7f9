package archive_test

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/archive"
	"github.com/gulmarfreight/callkernel/internal/base"
)

// blockingStore stores each object whose name contains a key of blockedCounts, but returns only once that key is deleted.
type blockingStore struct {
	archive.Store
	blockedCounts sync.Map
}

func (s *blockingStore) Put(ctx context.Context, name string, data []byte) error {
	err := s.Store.Put(ctx, name, data)
	for element, count := range s.blockedCounts.Range {
		if strings.Contains(name, element.(string)) {
			count.(*atomic.Int64).Add(1)
			for isBlocked := true; isBlocked && ctx.Err() == nil; time.Sleep(time.Millisecond) {
				_, isBlocked = s.blockedCounts.Load(element)
			}
		}
	}
	return err
}

func (s *blockingStore) blockPuts(element string) (hasBlockedPut func() bool) {
	count := new(atomic.Int64)
	s.blockedCounts.Store(element, count)
	return func() bool { return count.Load() > 0 }
}

func TestManifestIsStoredAfterTheCommitsThatCompleteItsBase(t *testing.T) {
	s := newTestService(t, 1)
	s.adjustLimits = func(limits *base.Limits) { limits.CheckpointPages, limits.Archive.PartBytes = 4, 16<<10 }
	store := &blockingStore{Store: s.store}
	s.config.Store = store
	defer store.blockedCounts.Clear()
	hasBlockedPart, hasBlockedManifest := store.blockPuts("/pages/"), store.blockPuts("/bases/")
	s.startNodes()
	s.waitUntil("the base has begun", hasBlockedPart)
	hasBlockedSegment := store.blockPuts("/log/")
	s.insertRow(10)
	s.waitUntil("a segment is being stored", hasBlockedSegment)
	for range 3 { // The checkpoints put these commits into the pages that the base has yet to read.
		s.insertRow(50 << 10)
	}
	store.blockedCounts.Delete("/pages/")
	for partCount := 0; partCount != len(s.listFiles("pages")); time.Sleep(200 * time.Millisecond) {
		partCount = len(s.listFiles("pages"))
	}
	store.blockedCounts.Delete("/log/")
	s.waitUntil("the manifest is stored", hasBlockedManifest)
	_, err := s.restoreRowCount(archive.Target{})
	require.NoError(t, err)
}
