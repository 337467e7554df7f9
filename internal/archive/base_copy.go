package archive

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/replication"
)

const (
	// maxBaseInterval is the age from which a base is replaced if a commit follows it, unless half of Limits.Retention is less.
	maxBaseInterval = 24 * time.Hour
	// readBytes bounds one read of pages, for which a checkpoint of the database may have to wait. It is a multiple of every page size.
	readBytes = 256 << 10
)

// pendingBase is a base whose manifest is not stored yet.
type pendingBase struct {
	cancel context.CancelFunc
	// The task that writes the pages owns name and manifest until it sets isDone, which Archiver.mutex guards together with err.
	name     baseName
	manifest manifest
	isDone   bool
	err      error
}

// superviseBase begins a base that is due, and completes one whose pages and segments are stored.
func (s *Shipper) superviseBase() error {
	a, c := s.archiver, s.chain
	pending := c.pending
	if pending == nil {
		if s.running.Err() == nil && s.isBaseDue() {
			s.startBase()
		} else if s.isMarkerDue() {
			_ = s.source.CommitMarker(s.running) // The next pass repeats it.
		}
		return nil
	}
	var isDone bool
	if a.update(func() { isDone = pending.isDone }); !isDone || pending.err == nil && pending.name.end > c.last {
		return nil
	}
	if pending.err == nil {
		if err := a.countWrite(s.client.putContent(s.lifetime, s.client.formatManifestName(pending.name), &pending.manifest)); err != nil {
			return err
		}
		c.base, c.replayBytes = &pending.name, 0
		s.publishChain()
	}
	pending.cancel()
	c.pending = nil
	return nil
}

// getBaseAge requires a base. After a step of the clock, that can seem to be from the future.
func (s *Shipper) getBaseAge() (age time.Duration, isExpired bool) {
	options := &s.archiver.options
	age = time.Duration(options.Scheduler.Now().Wall - s.chain.base.time).Abs()
	return age, age >= min(maxBaseInterval, options.Limits.Retention/2)
}

func (s *Shipper) isMarkerDue() bool {
	if !s.source.ErasesContent || s.chain.base == nil || s.running.Err() != nil {
		return false
	}
	_, isExpired := s.getBaseAge()
	return isExpired
}

func (s *Shipper) isBaseDue() bool {
	c, options := s.chain, &s.archiver.options
	if c.base == nil || c.base.start < c.keyIndex {
		return true
	} else if c.base.end >= c.completeIndex {
		return false
	}
	age, isExpired := s.getBaseAge()
	if isExpired {
		return true
	}
	if age < options.Limits.MinBaseInterval || c.replayBytes < options.Limits.MinReplayBytes {
		return false
	}
	file, err := s.source.Cursor.ReadPages(nil, 0)
	return err == nil && c.replayBytes >= file.Size
}

func (s *Shipper) startBase() {
	a, minStart := s.archiver, max(s.chain.origin, s.chain.keyIndex)
	ctx, cancel := context.WithCancel(s.running)
	pending := &pendingBase{cancel: cancel, name: baseName{history: s.chain.history}}
	s.chain.pending = pending
	a.update(func() { pending.name.copyID = a.random.Uint64() })
	a.options.Scheduler.Go(func() {
		err := a.baseSlots.runWithSlot(ctx, func() error { return s.writePages(ctx, pending, minStart) })
		a.update(func() { pending.isDone, pending.err = true, err })
		if err == nil {
			s.signal.Notify()
		} else if ctx.Err() == nil && !errors.Is(err, replication.ErrTrimmed) {
			s.reportResult(writingBase, err)
		}
	})
}

// writePages repeats each failed write until ctx ends. It returns replication.ErrTrimmed while the database file precedes minStart.
func (s *Shipper) writePages(ctx context.Context, pending *pendingBase, minStart uint64) error {
	a, cursor := s.archiver, s.source.Cursor
	file, err := cursor.AdvanceFile(minStart)
	if err != nil {
		return err
	}
	pending.name.start = file.Version.Index
	pending.manifest = manifest{checksum: file.Version.Checksum, size: file.Size, partBytes: int64(a.options.Limits.PartBytes)}
	buffer := make([]byte, pending.manifest.getPartBytes(0))
	for number := range pending.manifest.countParts() {
		part, offset := buffer[:pending.manifest.getPartBytes(number)], int64(number)*pending.manifest.partBytes
		if err := a.waitForPart(ctx, int64(len(part))); err != nil {
			return err
		}
		for pages := range slices.Chunk(part, readBytes) {
			if file, err = cursor.ReadPages(pages, offset); err != nil {
				return err
			}
			offset += int64(len(pages))
		}
		if err := s.writePart(ctx, s.client.formatPartName(pending.name, number), part); err != nil {
			return err
		}
	}
	committedAt, isCommitted := cursor.GetCommitTime(file.ChangeIndex)
	if !isCommitted {
		return replication.ErrCursorEnded
	}
	pending.name.end, pending.name.time = file.ChangeIndex, committedAt.Wall
	return nil
}

func (s *Shipper) writePart(ctx context.Context, name string, pages []byte) error {
	a := s.archiver
	for {
		err := a.countWrite(s.client.putObject(ctx, name, pages))
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if s.reportResult(writingBase, err); err == nil {
			return nil
		}
		if err := sleep(ctx, a.options.Scheduler, a.options.Limits.Interval); err != nil {
			return err
		}
	}
}
