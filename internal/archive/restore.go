package archive

import (
	"context"
	"errors"
	"fmt"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/store"
)

// Consecutive segments are applied together as a window, which writes a page once however many of them change it. A window takes the memory
// of a part, and windowTaskCount of them are read at once.
const (
	maxWindowBytes    = 4 << 20
	maxWindowSegments = 256
	windowTaskCount   = 5
)

// maxFirstBytes bounds the first segments, which are applied to the parts before those are written. One restoration of a Reader holds such
// segments at a time, and each counts firstSegmentOverheadBytes more.
const maxFirstBytes, firstSegmentOverheadBytes = 8 << 20, 1 << 10

// restoration is one attempt of Reader.Restore.
type restoration struct {
	reader      *Reader
	plan        *Plan
	path        string
	addProgress func(byteCount int64)
	markFile    func(database.Querier) error
	// rebuilder is nil until the first part has been read.
	rebuilder *database.Rebuilder
	position  database.Position
}

// errDamagedBase is in the error of a restoration that another base can replace.
var errDamagedBase = errors.New("a base copy is unusable")

// Restore writes the state of plan to path, as a synced backup that replaces any file there. It returns the position of its last
// commit. After an error, no file is left. addProgress must be safe for concurrent use, and its arguments add up to about Plan.Bytes.
func (r *Reader) Restore(ctx context.Context, plan *Plan, path string, addProgress func(byteCount int64)) (database.Position, error) {
	return r.restoreAndMark(ctx, plan, path, addProgress, store.MarkAsEarlierState)
}

// restoreAndMark is Restore with the edit that makes the file a backup.
func (r *Reader) restoreAndMark(
	ctx context.Context, plan *Plan, path string, addProgress func(byteCount int64), markFile func(database.Querier) error,
) (database.Position, error) {
	attempt := &restoration{reader: r, plan: plan, path: path, addProgress: addProgress, markFile: markFile}
	err := attempt.writeDatabase(ctx)
	if err == nil {
		return attempt.position, nil
	}
	if attempt.rebuilder != nil {
		err = errors.Join(err, attempt.rebuilder.Abort())
	}
	if !errors.Is(err, errDamagedBase) {
		return database.Position{}, err
	}
	exact := plan.target
	exact.AllowsEarlier = false
	earlier, err := plan.client.planFromEarlierBase(ctx, exact, plan.selected, plan.base, err)
	if err != nil {
		return database.Position{}, err
	}
	return r.restoreAndMark(ctx, earlier, path, addProgress, markFile)
}

func (r *restoration) writeDatabase(ctx context.Context) error {
	r.position.Index = r.plan.base.start
	segmentCount, err := r.writeBase(ctx)
	if err == nil {
		err = r.applySegments(ctx, segmentCount)
	}
	if err != nil {
		return err
	}
	r.position.Checksum = r.rebuilder.GetChecksum()
	if err := r.rebuilder.Finish(r.markFile); err != nil {
		return fmt.Errorf("verify the restored database of instance %s: %w", r.plan.target.Instance, err)
	}
	return nil
}

// writeBase returns the number of segments that it has applied too.
func (r *restoration) writeBase(ctx context.Context) (segmentCount int, err error) {
	var firstEntries []database.Entry
	if slot := r.reader.firstSegmentsSlot; r.plan.manifest.countParts() > 1 && slot.TryLock() {
		defer slot.Unlock()
		segmentCount = countFirstSegments(r.plan.segments)
		if firstEntries, err = r.readWindow(ctx, 0, segmentCount, new([]byte)); err != nil {
			return 0, err
		}
	}
	if err := r.writeParts(ctx, firstEntries); err != nil || len(firstEntries) == 0 {
		return segmentCount, err
	}
	return segmentCount, r.noteEntries(firstEntries, r.rebuilder.ApplyFirstEntries())
}

func countFirstSegments(segments []listedSegment) int {
	var byteCount uint64
	for index, listed := range segments {
		if byteCount += listed.changeBytes + firstSegmentOverheadBytes; byteCount > maxFirstBytes {
			return index
		}
	}
	return len(segments)
}

// noteEntries takes the result of applying entries, which is not empty.
func (r *restoration) noteEntries(entries []database.Entry, err error) error {
	if r.position.Index = entries[len(entries)-1].Index; err != nil {
		return fmt.Errorf("apply the commits of instance %s up to index %d: %w", r.plan.target.Instance, r.position.Index, err)
	}
	return nil
}

func (r *restoration) writeParts(ctx context.Context, firstEntries []database.Entry) error {
	plan := r.plan
	// The first part has the page size, which the others need.
	err := r.writePart(ctx, 0, firstEntries)
	if err == nil {
		err = RunForEach(ctx, plan.client.scheduler, plan.manifest.countParts()-1, partSlotCount, func(ctx context.Context, index int) error {
			if err := r.writePart(ctx, index+1, nil); err != nil {
				return err
			}
			return r.rebuilder.SyncIfDue()
		})
	}
	if base.GetCode(err) == base.CodeCorrupt {
		return fmt.Errorf("%w of instance %s: %w", errDamagedBase, plan.target.Instance, err)
	}
	return err
}

// writePart needs firstEntries only for part 0.
func (r *restoration) writePart(ctx context.Context, number int, firstEntries []database.Entry) error {
	plan := r.plan
	return r.reader.partSlots.runWithSlot(ctx, func() (err error) {
		name, buffer := plan.client.formatPartName(plan.base, number), buffers.Get()
		defer buffers.Put(buffer)
		if *buffer, err = plan.client.getObject(ctx, name, *buffer); err != nil {
			return err
		}
		if int64(len(*buffer)) != plan.manifest.getPartBytes(number) {
			return newDamageError(name, "its size differs from the manifest")
		}
		if number == 0 {
			if r.rebuilder, err = database.CreateRebuilder(r.path, r.reader.options.Environment, plan.manifest.checksum, *buffer); err != nil {
				return err
			}
			if err := r.rebuilder.SetFirstEntries(firstEntries, plan.manifest.size); err != nil {
				return err
			}
		}
		r.addProgress(int64(len(*buffer)))
		return r.rebuilder.WritePages(*buffer, int64(number)*plan.manifest.partBytes)
	})
}

// splitIntoWindows returns the bounds of the windows in segments, from start on.
func splitIntoWindows(segments []listedSegment, start int) []int {
	bounds, byteCount := []int{start}, uint64(0)
	for index := start; index < len(segments); index++ {
		changeBytes := segments[index].changeBytes
		if byteCount += changeBytes; index > start && (byteCount > maxWindowBytes || index-start == maxWindowSegments) {
			bounds, start, byteCount = append(bounds, index), index, changeBytes
		}
	}
	return append(bounds, len(segments))
}

// applySegments applies the segments from start on. It reads later windows while it applies one.
func (r *restoration) applySegments(ctx context.Context, start int) error {
	scheduler, slots := r.plan.client.scheduler, r.reader.partSlots
	bounds := splitIntoWindows(r.plan.segments, start)
	// A window that waits for an earlier one must not hold the slot which that needs.
	acquiring, applying := &sequencer{scheduler: scheduler}, &sequencer{scheduler: scheduler}
	return RunForEach(ctx, scheduler, len(bounds)-1, windowTaskCount, func(ctx context.Context, index int) error {
		if err := acquiring.runInTurn(ctx, index, func() error { return slots.acquireSlot(ctx) }); err != nil {
			return err
		}
		buffer := buffers.Get()
		entries, readErr := r.readWindow(ctx, bounds[index], bounds[index+1], buffer)
		err := applying.runInTurn(ctx, index, func() error {
			if readErr != nil || len(entries) == 0 {
				return readErr
			}
			return r.noteEntries(entries, r.rebuilder.ApplyEntries(entries))
		})
		buffers.Put(buffer)
		if slots.releaseSlot(); err != nil {
			return err
		}
		return r.rebuilder.SyncIfDue()
	})
}

// readWindow returns the entries of the plan in the segments from start up to end. Those of the first segment refer to buffer.
func (r *restoration) readWindow(ctx context.Context, start, end int, buffer *[]byte) (entries []database.Entry, _ error) {
	plan, c := r.plan, r.plan.client
	contents, errs := make([]segment, end-start), make([]error, end-start)
	if err := RunForEach(ctx, c.scheduler, end-start, requestCount, func(ctx context.Context, index int) error {
		name, data := c.formatSegmentName(plan.segments[start+index].segmentName), new([]byte)
		if index == 0 {
			data = buffer
		}
		if *data, errs[index] = c.getObject(ctx, name, *data); errs[index] == nil {
			errs[index] = decodeContent(name, *data, &contents[index])
		}
		if IsUnreadable(errs[index]) { // The error of the first such segment names the last intact state.
			return nil
		}
		return errs[index]
	}); err != nil {
		return nil, err
	}
	for index, content := range contents {
		if errs[index] != nil {
			return nil, c.explainSegmentError(plan.base, plan.segments[:start+index+1], errs[index])
		}
		for _, commit := range content.commits {
			if commit.Index > plan.base.start && commit.Index <= plan.lastIndex {
				entries = append(entries, commit.Entry)
			}
		}
		r.addProgress(int64(plan.segments[start+index].changeBytes))
	}
	return entries, nil
}
