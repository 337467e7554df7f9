package archive

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

const (
	// These bound a node's concurrent uploads, and with that their memory.
	segmentSlotCount = 16
	baseSlotCount    = 2
	// markIntervalCount is the number of Limits.Interval between two writes of a node's marks.
	markIntervalCount = 2
	// flushTimeout bounds the last upload of an instance that has stopped, and the wait of Close.
	flushTimeout = 3 * time.Second
	// maxPollInterval bounds Limits.Interval for the checks of the node's configuration.
	maxPollInterval = 5 * time.Second
)

// Options configures an Archiver.
type Options struct {
	Store Store
	// KeyFile is nil without encryption.
	KeyFile *KeyFile
	// Node and Service name the writer.
	Node, Service string
	ProcessID     uint64
	// GetServiceID returns the id in the service's lock, or "" without one.
	GetServiceID func() string
	// ListOtherProcesses returns the responding ones of the service that have reported Archiver.HasStoredRecord. Notify follows a change of that.
	ListOtherProcesses func() []Process
	Notify             func()
	// RecordFile is on the node's own disk.
	RecordFile RecordFile
	// ListInstances returns the sorted names of the service's instances.
	ListInstances func() []string
	Scheduler     base.Scheduler
	Random        rand.Source
	Logger        *slog.Logger
	Limits        base.ArchiveLimits
}

// Archiver writes the archive of the instances that run on one node. Its methods are safe for concurrent use, and only Close waits.
type Archiver struct {
	options                 Options
	client                  *client
	segmentSlots, baseSlots semaphore
	// fileSlot is held for each use of Options.RecordFile.
	fileSlot    semaphore
	lifetime    context.Context
	endLifetime context.CancelFunc
	// signal wakes the task that writes the marks, which notifies ended after its last write.
	signal, ended   base.Signal
	hasStoredRecord atomic.Bool

	// mutex guards the remaining fields, and those that Shipper names. It is never held during I/O.
	mutex  sync.Mutex
	random *rand.Rand
	// servicePrefix is that of the latest Shipper.
	servicePrefix string
	instances     map[string]*instanceState
	shipperCount  int
	// earlierMarks are those of the chains that have ended, and those that earlier processes of the node stored below loadedPrefix.
	earlierMarks []mark
	loadedPrefix string
	// hasNewMarks says that the stored marks are outdated.
	hasNewMarks, isClosing bool
	// nextPartAt is the monotonic time from which Limits.BaseBytesPerSecond allows another read.
	nextPartAt time.Duration
	totals     base.NodeArchiveStats
	// problems concern each instance of the node.
	problems [nodeActivityCount]error
}

// nodeActivity is a kind of an Archiver's own work, whose failures are reported separately.
type nodeActivity int

const (
	sharingStore nodeActivity = iota
	reloadingKeys
	writingMarks
	checkingProcesses
	nodeActivityCount
)

// instanceState outlasts the Shippers of an instance.
type instanceState struct {
	// mark is zero until the instance has been restorable.
	mark mark
	// origin is that of the chain of mark.
	origin      uint64
	maxLag      time.Duration
	gapCount    uint64
	latestGapAt base.WallTime
}

// NewArchiver sends no request before the service has a lock. Close must follow.
func NewArchiver(options Options) *Archiver {
	scheduler := options.Scheduler
	a := &Archiver{
		options: options, client: &client{store: options.Store, keyFile: options.KeyFile, scheduler: scheduler},
		segmentSlots: semaphore{scheduler: scheduler, freeCount: segmentSlotCount}, baseSlots: semaphore{scheduler: scheduler, freeCount: baseSlotCount},
		fileSlot: semaphore{scheduler: scheduler, freeCount: 1},
		signal:   scheduler.NewSignal(), ended: scheduler.NewSignal(), random: rand.New(options.Random), instances: map[string]*instanceState{},
	}
	a.lifetime, a.endLifetime = context.WithCancel(context.Background())
	scheduler.Go(a.runMarkWriter)
	scheduler.Go(a.runProcessMonitor)
	if options.KeyFile != nil {
		scheduler.Go(a.runKeyReloader)
	}
	return a
}

// Close waits up to flushTimeout for the last uploads of the Shippers, which must have been stopped.
func (a *Archiver) Close() {
	a.update(func() { a.isClosing = true })
	a.signal.Notify()
	_ = base.WaitWithTimeout(context.Background(), a.options.Scheduler, a.ended, flushTimeout) // The context cannot end.
	a.endLifetime()
	_ = a.fileSlot.runWithSlot(context.Background(), func() error { return nil }) // The context cannot end.
}

// GetStats returns the totals of all instances.
func (a *Archiver) GetStats() base.NodeArchiveStats {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.totals
}

// reportResult logs when kind begins to fail.
func (a *Archiver) reportResult(kind nodeActivity, err error) {
	if a.lifetime.Err() != nil {
		return
	}
	var previous error
	a.update(func() {
		if previous, a.problems[kind] = a.problems[kind], err; err != nil && (kind == writingMarks || kind == checkingProcesses) {
			a.totals.Errors++
		}
	})
	if err != nil && previous == nil {
		a.options.Logger.Warn("the archive has a problem", "error", err)
	}
}

func (a *Archiver) update(change func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	change()
}

func (a *Archiver) getTime() time.Duration { return a.options.Scheduler.Now().Monotonic }

// ticks are the monotonic times that differ from phase by a multiple of period.
type ticks struct{ period, phase time.Duration }

// newTicks draws the phase. Instances start together, and their simultaneous uploads would delay calls once in each period.
func (a *Archiver) newTicks(period time.Duration) ticks {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return ticks{period: period, phase: time.Duration(a.random.Int64N(int64(period)))}
}

// getNext returns the first tick that follows the monotonic time after.
func (t ticks) getNext(after time.Duration) time.Duration {
	return after + t.period - (after+t.period-t.phase)%t.period
}

// countWrite takes the results of putObject, and returns its error.
func (a *Archiver) countWrite(byteCount int, err error) error {
	if err == nil {
		a.update(func() { a.totals.BytesWritten += uint64(byteCount) })
	}
	return err
}

// waitForPart returns once Limits.BaseBytesPerSecond allows a further read, and charges byteCount for that.
func (a *Archiver) waitForPart(ctx context.Context, byteCount int64) error {
	var delay time.Duration
	a.update(func() {
		now := a.getTime()
		delay = max(0, a.nextPartAt-now)
		a.nextPartAt = now + delay + time.Duration(byteCount)*time.Second/time.Duration(a.options.Limits.BaseBytesPerSecond)
	})
	return sleep(ctx, a.options.Scheduler, delay)
}
