package archive

import (
	"context"

	"github.com/gulmarfreight/callkernel/internal/base"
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
	var marks *Reader
	for current.ordinal = max(current.ordinal, s.minOrdinal); ; current.ordinal++ {
		if current != latest && marks == nil {
			storeTime := s.archiver.readStoreTime(ctx, s.servicePrefix)
			if marks, err = s.readMarks(ctx); err != nil {
				return nil, err
			}
			if err := s.checkMayReplace(ctx, bases, marks, storeTime); err != nil {
				return nil, err
			}
			// A mark outlasts the deletion of its history, and a reader takes one of a later history for lost objects.
			if marked := marks.findMark(s.source.Instance, func(mark) bool { return true }).history; marked.compare(current) > 0 {
				current.ordinal = marked.ordinal + 1
			}
		}
		found, err := s.findChainInHistory(ctx, current, bases)
		if found != nil || err != nil {
			s.isRefused = false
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
	if err := s.noteClockAcrossGap(ctx, h, origin, committedAt.Wall, bases); err != nil {
		return nil, err
	}
	return &chain{
		segmentName: segmentName{history: h, after: origin, last: origin, time: committedAt.Wall},
		chainState:  chainState{origin: origin, completeIndex: origin, checksum: file.Version.Checksum},
		followsGap:  findLatestBase(bases, func(b baseName) bool { return b.history == h }) != nil && (tail == nil || tail.last < origin),
	}, nil
}

// noteClockAcrossGap stores a discontinuity if h has a time before the index origin that follows originTime.
func (s *Shipper) noteClockAcrossGap(ctx context.Context, h history, origin uint64, originTime base.WallTime, bases []baseName) error {
	previous := findLatestBase(bases, func(b baseName) bool { return b.history == h && b.end < origin })
	if previous == nil {
		return nil
	}
	marks, err := s.readMarks(ctx)
	if err != nil {
		return err
	}
	before := max(previous.time, marks.findMark(s.source.Instance, func(m mark) bool { return m.history == h && m.index < origin }).time)
	if before <= originTime.Add(maxClockOffsetChange) {
		return nil
	}
	return s.client.putDiscontinuities(ctx, h, []discontinuity{{index: origin - 1, before: before, after: originTime}})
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
