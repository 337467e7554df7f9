package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

// A restore selects the latest history, so a new one replaces every earlier one. A Shipper therefore begins none while another node
// extends the latest history, or if a recovery has replaced its own.

const (
	// minWriterTimeout is the least time without activity after which the writer of a history counts as stopped.
	minWriterTimeout = 4 * time.Second
	// maxWriterTimeout bounds the extension of that timeout by the time for which the writer was seen to be live.
	maxWriterTimeout = 10 * time.Minute
	// storeTimeResolution is that of Object.ModifiedAt in S3.
	storeTimeResolution = time.Second
)

var (
	errOtherWriter = errors.New("another deployment with the same lock writes to the archive, so this one does not; " +
		"stop one of them, or give it another archive or ArchiveConfig.ReadOnly")
	// errAwaitingTimeout is no problem: the writer of the latest history has been neither seen nor absent for its timeout.
	errAwaitingTimeout = errors.New("the writer of the latest history may still run")
)

// writerActivity changes while a node extends a history.
type writerActivity struct {
	mark mark
	// objectCount counts the segments and parts that can be later than mark.
	objectCount int
	// unreadableAt is the latest Object.ModifiedAt of the marks that have another key, in Unix nanoseconds, or 0.
	unreadableAt int64
}

// writerObservation has the latest writerActivity, and the monotonic times of its first reading and its latest change.
type writerObservation struct {
	writerActivity
	startedAt, changedAt time.Duration
}

func getWriterTimeout(interval time.Duration) time.Duration {
	return max(minWriterTimeout, (markIntervalCount+2)*interval)
}

// readMarks returns a Reader with the present marks of the service.
func (s *Shipper) readMarks(ctx context.Context) (*Reader, error) {
	return (&Reader{client: s.client.client, servicePrefix: s.servicePrefix}).Refresh(ctx)
}

// checkMayReplace fails unless the Shipper may begin a history above those of bases. storeTime precedes the marks of reader.
func (s *Shipper) checkMayReplace(ctx context.Context, bases []baseName, reader *Reader, storeTime time.Time) error {
	if len(bases) == 0 {
		return nil
	}
	latest := bases[len(bases)-1]
	err := s.checkNotSuperseded(ctx, latest, bases)
	if err == nil {
		err = s.checkWriterHasStopped(ctx, latest, reader, storeTime)
	}
	if s.isRefused = err != nil; s.isRefused {
		return err
	}
	// The retention deletes the bases of that lineage, but its machines can return later.
	_, err = s.client.putObject(ctx, s.client.formatReplacedName(latest.history.lineage), nil)
	return err
}

func (c instanceClient) formatReplacedName(lineage uint64) string {
	return fmt.Sprintf("%s%s%016x", c.prefix, replacedDirectory, lineage)
}

// hasHadLineage reports whether the archive, which has bases, has ever had a history of lineage.
func (c instanceClient) hasHadLineage(ctx context.Context, lineage uint64, bases []baseName) (bool, error) {
	for object, err := range c.listObjects(ctx, c.prefix+replacedDirectory, "") {
		if err != nil || object.Name == c.formatReplacedName(lineage) {
			return err == nil, err
		}
	}
	return slices.ContainsFunc(bases, func(b baseName) bool { return b.history.lineage == lineage }), nil
}

// checkNotSuperseded fails if the lineage of the instance has had a history, and the history of latest has a higher generation. A new
// lineage comes from an operator's restore, whose backup can have any generation.
func (s *Shipper) checkNotSuperseded(ctx context.Context, latest baseName, bases []baseName) (err error) {
	if isKnown, err := s.client.hasHadLineage(ctx, s.source.Cursor.GetLineage(), bases); !isKnown {
		return err
	}
	if s.generation, err = s.source.ReadGeneration(s.running); err != nil {
		return err
	}
	for listed, err := range s.client.listSegments(ctx, latest.history, latest.end) {
		var content segment
		if err == nil {
			content, err = s.client.getSegment(ctx, listed.segmentName)
		}
		if err != nil && !IsUnreadable(err) {
			return err
		} else if err != nil || content.generation <= s.generation {
			return nil
		}
		s.minOrdinal = max(s.minOrdinal, latest.history.ordinal+1) // The marks of that history can outlast its bases.
		return fmt.Errorf("the instance is not archived, because a recovery has replaced it: it has generation %d, and history %d of the archive "+
			"has %d. Stop this deployment, or if that history is from a drill, delete the objects %s%s%v-*",
			s.generation, latest.history.ordinal, content.generation, s.client.prefix, basesDirectory, latest.history)
	}
	return nil
}

// readWriterActivity returns the activity in the history of latest, and its time by the clock of the store. That time is zero without a
// mark, since a live writer can have yet to store its first one.
func (s *Shipper) readWriterActivity(ctx context.Context, latest baseName, reader *Reader) (activity writerActivity, activeAt time.Time, _ error) {
	isRelevant := func(m mark) bool { return m.instance == s.source.Instance && m.history.compare(latest.history) >= 0 }
	activity.mark = reader.findMark(s.source.Instance, isRelevant)
	// A chain has no marks until its base is complete, so the segments and parts after the latest ones count too.
	c, h := s.client, latest.history
	for _, listing := range [][2]string{
		{c.prefix + h.String() + "/" + logDirectory, c.formatLogPosition(h, max(latest.end, activity.mark.index)+1)},
		{c.formatPagesPrefix(h), fmt.Sprintf("%s%016x", c.formatPagesPrefix(h), latest.start)},
	} {
		for object, err := range c.listObjects(ctx, listing[0], listing[1]) {
			if err != nil {
				return activity, activeAt, err
			}
			activity.objectCount, activeAt = activity.objectCount+1, pickLaterTime(activeAt, object.ModifiedAt)
		}
	}
	for _, node := range reader.marks {
		if node.writtenAt == 0 {
			activity.unreadableAt, activeAt = max(activity.unreadableAt, node.modifiedAt.UnixNano()), pickLaterTime(activeAt, node.modifiedAt)
		}
		for _, m := range node.marks {
			if isRelevant(m) {
				activeAt = pickLaterTime(activeAt, node.modifiedAt.Add(-time.Duration(max(0, node.writtenAt-m.time))))
			}
		}
	}
	if activity.mark.time == 0 {
		return activity, time.Time{}, nil
	}
	return activity, activeAt, nil
}

// checkWriterHasStopped measures the time without activity in the history of latest on this node's monotonic clock, and on the clock of
// the store.
func (s *Shipper) checkWriterHasStopped(ctx context.Context, latest baseName, reader *Reader, storeTime time.Time) error {
	current, activeAt, err := s.readWriterActivity(ctx, latest, reader)
	if err != nil {
		return err
	}
	now, observed := s.archiver.getTime(), &s.otherWriter
	if observed.startedAt == 0 {
		*observed = writerObservation{current, now, now}
	} else if current != observed.writerActivity {
		observed.writerActivity, observed.changedAt = current, now
	}
	// The extension keeps a drill that is left running from replacing production during a short outage.
	liveDuration, timeout := observed.changedAt-observed.startedAt, getWriterTimeout(s.archiver.options.Limits.Interval)
	switch {
	case liveDuration == 0 && !activeAt.IsZero() && storeTime.Sub(activeAt) >= timeout+storeTimeResolution:
	case now-observed.changedAt >= timeout+min(liveDuration, maxWriterTimeout):
	case liveDuration == 0:
		return errAwaitingTimeout
	default:
		return errOtherWriter
	}
	*observed = writerObservation{}
	return nil
}

func pickLaterTime(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
