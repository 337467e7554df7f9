package archive

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database/pagefile"
	"github.com/gulmarfreight/callkernel/internal/replication"
)

const (
	// firstPollInterval is the first delay of the wait for an instance to become active. It doubles up to Limits.Interval.
	firstPollInterval = 10 * time.Millisecond
	// segmentOverheadBytes is what the request for a segment costs a restore, in bytes of a base.
	segmentOverheadBytes = 16 << 10
	// toleratedLag is the delay beyond Limits.Interval from which the archive counts as behind.
	toleratedLag = time.Minute
	// confirmationTimeout bounds the wait of a pass for the majority that confirms its mark.
	confirmationTimeout = 2 * time.Second
	// maxChainsPerPass bounds the chains that one pass begins: one after a gap, and one in another history.
	maxChainsPerPass = 3
)

// errDiverged says that the commits of the instance do not continue those of the chain, as after the rollback of a single copy.
var errDiverged = errors.New("the instance does not continue the history in the archive")

// Source is an instance that the node has begun to run.
type Source struct {
	Instance string
	// ServiceID is the id in the service's lock.
	ServiceID string
	Cursor    *replication.Cursor
	// IsActive reports whether the instance trusts its database. Nothing is archived before, so a fenced copy never becomes the latest history.
	IsActive func() bool
	// ReadGeneration returns the generation of the active instance.
	ReadGeneration func(context.Context) (uint16, error)
	// CommitMarker commits without an application.
	CommitMarker func(context.Context) error
	// ErasesContent gives an idle instance further bases, so that the retention deletes the objects with content that the instance has
	// deleted. Its latest base and the segments after that can still have such content.
	ErasesContent bool
}

// Shipper archives one instance while this node runs it. One task owns its fields, except where noted, and starts further ones for a base
// and for the retention. It keeps no commit itself: after a failure it reads the replica's log again.
type Shipper struct {
	archiver      *Archiver
	source        Source
	servicePrefix string
	client        instanceClient
	logger        *slog.Logger
	signal        base.Signal
	// running ends with Stop, and lifetime flushTimeout later.
	running, lifetime       context.Context
	endRunning, endLifetime context.CancelFunc
	generation              uint16

	// chain is nil until the Shipper has found or begun one.
	chain *chain
	// minOrdinal excludes the histories from which the instance has diverged.
	minOrdinal uint64
	// hasLostEntries says that the log cannot continue the stored chain.
	hasLostEntries bool
	// isRefused says that the archive may belong to another writer, which otherWriter observes.
	isRefused   bool
	otherWriter writerObservation
	// maintenanceAt is the monotonic time of the next runMaintenance.
	maintenanceAt    time.Duration
	maintenanceCount int

	// Archiver.mutex guards the remaining fields.
	state *instanceState
	// archivedIndex is chain.last, or 0.
	archivedIndex uint64
	// behindSince is the monotonic time of a commit that the archive lacks, and baselessSince that from which it lacks a base. Each may be 0.
	behindSince, baselessSince time.Duration
	hasBase                    bool
	problems                   [activityCount]error
	// maintenance is the result of runMaintenance until the Shipper's task has taken it.
	maintenance   *maintenanceResult
	isMaintaining bool
}

// chain is the Shipper's view of the chain that it extends.
type chain struct {
	segmentName
	chainState
	// isStored is false until the first segment of a new chain is written, and followsGap says that this leaves a gap.
	isStored, followsGap bool
	// base is the latest of the chain, or nil.
	base *baseName
	// pending is the base that is being written, or nil.
	pending *pendingBase
	clock   chainClock
}

// activity is a kind of a Shipper's work, whose failures are reported separately.
type activity int

const (
	writingLog activity = iota
	writingBase
	maintaining
	activityCount
)

// StartShipper archives source from when it is active until Shipper.Stop.
func (a *Archiver) StartShipper(source Source) *Shipper {
	servicePrefix := formatServicePrefix(a.options.Service, source.ServiceID)
	s := &Shipper{
		archiver: a, source: source, servicePrefix: servicePrefix, client: a.client.selectInstance(servicePrefix, source.Instance),
		logger: a.options.Logger.With("instance", source.Instance), signal: a.options.Scheduler.NewSignal(),
	}
	s.lifetime, s.endLifetime = context.WithCancel(a.lifetime)
	s.running, s.endRunning = context.WithCancel(s.lifetime)
	a.update(func() {
		s.state = cmp.Or(a.instances[source.Instance], new(instanceState))
		a.instances[source.Instance], a.servicePrefix = s.state, servicePrefix
		a.shipperCount++
	})
	a.options.Scheduler.Go(func() {
		if s.waitUntilActive() {
			s.shipUntilStopped()
		}
		s.endLifetime()
		a.update(func() {
			if a.shipperCount--; a.shipperCount == 0 && a.isClosing {
				a.signal.Notify()
			}
		})
	})
	return s
}

// Stop makes the Shipper upload the remaining commits once, in the background.
func (s *Shipper) Stop() {
	s.endRunning()
	s.archiver.options.Scheduler.AfterFunc(flushTimeout, s.endLifetime)
}

// GetStats does not wait for the store.
func (s *Shipper) GetStats() (stats base.ArchiveStats) {
	var archivedIndex uint64
	var oldestTime time.Duration
	s.archiver.update(func() {
		archivedIndex, oldestTime = s.archivedIndex, base.PickEarliest(s.behindSince, s.baselessSince)
		stats = base.ArchiveStats{MaxLag: s.state.maxLag, HasBase: s.hasBase, Gaps: s.state.gapCount, LatestGapAt: s.state.latestGapAt.Time()}
		if problem := cmp.Or(cmp.Or(s.problems[:]...), cmp.Or(s.archiver.problems[:]...)); problem != nil {
			stats.Problem = problem.Error()
		}
	})
	if archivedIndex != 0 {
		committedAt, _ := s.source.Cursor.GetCommitTime(archivedIndex + 1)
		oldestTime = base.PickEarliest(oldestTime, committedAt.Monotonic)
	}
	if oldestTime != 0 {
		stats.Lag = s.archiver.getTime() - oldestTime
	}
	stats.IsBehind = stats.Lag > s.archiver.options.Limits.Interval+toleratedLag
	return stats
}

// waitUntilActive returns false if the instance stops first.
func (s *Shipper) waitUntilActive() bool {
	options := &s.archiver.options
	for delay := firstPollInterval; ; delay = min(2*delay, options.Limits.Interval) {
		var err error
		if s.source.IsActive() {
			if s.generation, err = s.source.ReadGeneration(s.running); err == nil {
				return true
			}
		}
		if sleep(s.running, options.Scheduler, delay) != nil {
			return false
		}
	}
}

func (s *Shipper) shipUntilStopped() {
	a := s.archiver
	s.maintenanceAt = a.getTime() + s.getMaintenanceInterval()/10 // Frequent moves of the instance must not prevent it.
	a.update(func() { s.behindSince = a.getTime() })
	ticks := a.newTicks(a.options.Limits.Interval)
	for {
		startedAt, isLast := a.getTime(), s.running.Err() != nil
		err := s.runPass()
		if isLast || errors.Is(err, replication.ErrCursorEnded) {
			return
		}
		if !errors.Is(err, errAwaitingTimeout) {
			s.reportResult(writingLog, err)
		}
		s.superviseMaintenance()
		_ = base.WaitWithTimeout(s.running, a.options.Scheduler, s.signal, ticks.getNext(startedAt)-a.getTime()) // The loop checks it.
	}
}

// runPass archives every change that is committed when it begins.
func (s *Shipper) runPass() error {
	now := s.archiver.options.Scheduler.Now()
	committed, err := s.source.Cursor.GetRange()
	if err != nil {
		return err
	}
	if s.chain != nil {
		s.noteOldestCommit(s.chain.last)
	}
	for range maxChainsPerPass {
		switch err = s.extendChain(committed.ChangeIndex); {
		case errors.Is(err, errDiverged):
			s.logger.Warn("the archive begins another history, because the instance does not continue the stored one")
			s.minOrdinal, s.hasLostEntries = s.chain.history.ordinal+1, false
		case errors.Is(err, replication.ErrTrimmed) && s.chain != nil:
			s.hasLostEntries = true
		case err != nil:
			if s.chain == nil { // The predecessor has kept the entries that it had not archived.
				s.noteOldestCommit(committed.Base)
			}
			return err
		default:
			err = s.superviseBase()
			s.superviseMark(now, committed.IsCurrent)
			return err
		}
		s.dropChain()
	}
	return err
}

// noteOldestCommit records the first commit that follows archivedIndex, so that the lag keeps growing after the log has been trimmed.
func (s *Shipper) noteOldestCommit(archivedIndex uint64) {
	committedAt, _ := s.source.Cursor.GetCommitTime(archivedIndex + 1)
	s.archiver.update(func() { s.behindSince = base.PickEarliest(s.behindSince, committedAt.Monotonic) })
}

func (s *Shipper) dropChain() {
	s.chain.cancelBase()
	s.chain = nil
	s.publishChain()
}

func (c *chain) cancelBase() {
	if c.pending != nil {
		c.pending.cancel()
		c.pending = nil
	}
}

// publishChain follows each change of the chain's end or base.
func (s *Shipper) publishChain() {
	a, c := s.archiver, s.chain
	if c != nil {
		s.source.Cursor.ReleaseEntries(c.last)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if s.hasBase = c != nil && c.base != nil; s.hasBase {
		s.baselessSince = 0
	} else {
		s.baselessSince = cmp.Or(s.baselessSince, s.behindSince, a.getTime())
	}
	if c != nil && c.isStored {
		s.archivedIndex, s.behindSince = c.last, 0
	}
}

func (s *Shipper) extendChain(targetIndex uint64) (err error) {
	if s.chain == nil {
		if s.chain, err = s.findChain(s.lifetime); err != nil {
			return err
		}
		s.publishChain()
	}
	for err == nil && (s.chain.last < targetIndex || !s.chain.isStored) {
		err = s.archiver.segmentSlots.runWithSlot(s.lifetime, s.writeSegment)
		if err == nil && s.chain.last < targetIndex {
			s.noteOldestCommit(s.chain.last)
		}
	}
	return err
}

// writeSegment writes the next changes. The first segment of a chain may have none.
func (s *Shipper) writeSegment() error {
	a, c := s.archiver, s.chain
	changes, last, err := s.source.Cursor.ReadChanges(c.last, a.options.Limits.SegmentBytes)
	if err != nil {
		return err
	}
	name, content := segmentName{history: c.history, after: c.last, last: last, time: c.time}, segment{chainState: c.chainState}
	content.generation, content.replayBytes = s.generation, content.replayBytes+segmentOverheadBytes
	if keyID := s.client.getEncryptionKeyID(); keyID != c.keyID {
		if content.keyID = keyID; c.isStored {
			content.keyIndex = last
		}
		c.cancelBase() // Its parts can have the previous key.
	}
	detector := discontinuityDetector{state: &content.chainState, clock: c.clock}
	for _, change := range changes {
		if len(change.Changes) > 0 && change.Span.IsFirst() {
			detector.addCommit(change, name.time)
			name.time = change.Time.Wall
		}
		if err := content.addChange(change); err != nil {
			return err
		}
		name.changeBytes += uint64(len(change.Changes))
	}
	if err := s.client.putDiscontinuities(s.lifetime, c.history, detector.detected); err != nil {
		return err
	}
	if err := a.countWrite(s.client.putContent(s.lifetime, s.client.formatSegmentName(name), &content)); err != nil {
		return err
	}
	if !c.isStored && c.followsGap {
		s.reportGap()
	}
	// The first commits of a chain count as its gap or precede the archive, and a successor may have stored those of a deposed leader.
	if committed, _ := s.source.Cursor.GetRange(); c.isStored && len(changes) > 0 && committed.IsCurrent {
		a.update(func() { s.state.maxLag = max(s.state.maxLag, a.getTime()-changes[0].Time.Monotonic) })
	}
	c.segmentName, c.chainState, c.clock, c.isStored, s.hasLostEntries = name, content.chainState, detector.clock, true, false
	s.publishChain()
	return nil
}

func (s *segment) addChange(change replication.TimedChange) error {
	if change.Span.IsLast() {
		s.completeIndex = change.Index
	}
	if len(change.Changes) == 0 {
		return nil
	}
	if change.Span.IsFirst() {
		before, after, err := pagefile.ReadChecksums(change.Changes)
		if err != nil || before != s.checksum {
			return errDiverged
		}
		s.checksum = after
	}
	s.commits, s.replayBytes = append(s.commits, timedEntry{change.Change, change.Time.Wall}), s.replayBytes+int64(len(change.Changes))
	return nil
}

func (s *Shipper) reportGap() {
	a := s.archiver
	s.logger.Warn("the archive has a gap, because the log no longer has the commits that it lacks; a base copy follows")
	a.update(func() {
		s.state.gapCount, s.state.latestGapAt, a.totals.Gaps = s.state.gapCount+1, a.options.Scheduler.Now().Wall, a.totals.Gaps+1
	})
}

// reportResult logs when kind begins to fail, and when it works again. It is safe for concurrent use.
func (s *Shipper) reportResult(kind activity, err error) {
	if s.running.Err() != nil || errors.Is(err, replication.ErrNotCommitted) || errors.Is(err, replication.ErrCursorEnded) {
		return // The instance leaves this node.
	}
	var previous error
	s.archiver.update(func() {
		if previous, s.problems[kind] = s.problems[kind], err; err != nil {
			s.archiver.totals.Errors++
		}
	})
	if err != nil && previous == nil {
		s.logger.Warn("a request to the archive failed, and is repeated", "error", err)
	} else if err == nil && previous != nil {
		s.logger.Info("the archive works again")
	}
}
