package archive

import (
	"context"
)

// findChain returns the stored chain that the replica's log continues, or else a new one.
func (s *Shipper) findChain(ctx context.Context) (*chain, error) {
	bases, err := s.client.listBases(ctx)
	if err != nil {
		return nil, err
	}
	var latest history
	if len(bases) > 0 {
		latest = bases[len(bases)-1].history
	}
	current := history{ordinal: latest.ordinal + 1, lineage: s.source.Cursor.GetLineage()}
	if latest.lineage == current.lineage {
		current = latest
	}
	for current.ordinal = max(current.ordinal, s.minOrdinal); ; current.ordinal++ {
		found, err := s.findChainInHistory(ctx, current, bases)
		if found != nil || err != nil {
			return found, err
		}
	}
}

// findChainInHistory returns nil and no error if h has commits that the instance lacks.
func (s *Shipper) findChainInHistory(ctx context.Context, h history, bases []baseName) (*chain, error) {
	cursor := s.source.Cursor
	committed, err := cursor.GetRange()
	if err != nil {
		return nil, err
	}
	var tail *segmentName
	for listed, err := range s.client.listSegments(ctx, h, committed.Base) {
		if err != nil {
			return nil, err
		}
		tail = &listed.segmentName
	}
	if tail != nil && tail.last <= committed.CommitIndex && !s.hasLostEntries {
		found, err := s.loadChain(ctx, *tail, bases)
		if !IsUnreadable(err) {
			return found, err
		}
		s.logger.Warn("the archive begins another chain, because its last segment is unreadable", "error", err)
	}
	// A deposed leader would take the commits of its successor for those of another history.
	if err := cursor.Confirm(ctx); err != nil {
		return nil, err
	}
	if tail != nil && tail.last > committed.CommitIndex {
		if committed, err = cursor.GetRange(); err != nil || tail.last > committed.CommitIndex {
			return nil, err
		}
		return s.findChainInHistory(ctx, h, bases)
	}
	file, err := cursor.ReadPages(nil, 0)
	if err != nil {
		return nil, err
	}
	origin := file.Version.Index
	committedAt, _ := cursor.GetCommitTime(origin)
	return &chain{
		segmentName: segmentName{history: h, after: origin, last: origin, time: committedAt.Wall},
		chainState:  chainState{origin: origin, completeIndex: origin, checksum: file.Version.Checksum},
		followsGap:  findLatestBase(bases, func(b baseName) bool { return b.history == h }) != nil && (tail == nil || tail.last < origin),
	}, nil
}

// loadChain returns the chain that ends with tail.
func (s *Shipper) loadChain(ctx context.Context, tail segmentName, bases []baseName) (found *chain, err error) {
	err = s.archiver.segmentSlots.runWithSlot(ctx, func() error {
		content, err := s.client.getSegment(ctx, tail)
		if err == nil {
			found = &chain{segmentName: tail, chainState: content.chainState, isStored: true}
			found.base = findLatestBase(bases, found.hasBase)
		}
		return err
	})
	return found, err
}

// hasBase reports whether the chain continues b.
func (c *chain) hasBase(b baseName) bool { return b.history == c.history && b.start >= c.origin }
