package archive

import (
	"context"
	"errors"
	"fmt"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/store"
)

// prefetchBytes bounds the stored size of the segments that a restore requests at once.
const prefetchBytes = 8 << 20

// restoration is one attempt of Reader.Restore.
type restoration struct {
	reader      *Reader
	plan        *Plan
	path        string
	addProgress func(byteCount int64)
	// rebuilder is nil until the first part has been read.
	rebuilder *database.Rebuilder
	position  database.Position
}

// errDamagedBase is in the error of a restoration that another base can replace.
var errDamagedBase = errors.New("a base copy is unusable")

// Restore writes the state of plan to path, as a synced backup that replaces any file there. It returns the position of its last
// commit. After an error, no file is left. addProgress must be safe for concurrent use, and its arguments add up to about Plan.Bytes.
func (r *Reader) Restore(ctx context.Context, plan *Plan, path string, addProgress func(byteCount int64)) (database.Position, error) {
	attempt := &restoration{reader: r, plan: plan, path: path, addProgress: addProgress}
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
	earlier, err := plan.client.planFromEarlierBase(ctx, exact, plan.base, err)
	if err != nil {
		return database.Position{}, err
	}
	return r.Restore(ctx, earlier, path, addProgress)
}

func (r *restoration) writeDatabase(ctx context.Context) error {
	plan := r.plan
	// The first part has the page size, which the others need.
	err := r.writePart(ctx, 0)
	if err == nil {
		err = RunForEach(ctx, plan.client.scheduler, plan.manifest.countParts()-1, partSlotCount, func(ctx context.Context, index int) error {
			return r.writePart(ctx, index+1)
		})
	}
	if base.GetCode(err) == base.CodeCorrupt {
		return fmt.Errorf("%w of instance %s: %w", errDamagedBase, plan.target.Instance, err)
	}
	if err == nil {
		err = r.applySegments(ctx)
	}
	if err != nil {
		return err
	}
	r.position.Checksum = r.rebuilder.GetChecksum()
	if err := r.rebuilder.Finish(store.MarkAsEarlierState); err != nil {
		return fmt.Errorf("verify the restored database of instance %s: %w", plan.target.Instance, err)
	}
	return nil
}

func (r *restoration) writePart(ctx context.Context, number int) error {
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
		}
		r.addProgress(int64(len(*buffer)))
		return r.rebuilder.WritePages(*buffer, int64(number)*plan.manifest.partBytes)
	})
}

// applySegments requests several segments at once, since most are small, and applies them in order.
func (r *restoration) applySegments(ctx context.Context) error {
	plan, c := r.plan, r.plan.client
	r.position.Index = plan.base.start
	var buffer []byte
	for first := 0; first < len(plan.segments); {
		window := selectWindow(plan.segments[first:])
		objects, errs := make([][]byte, len(window)), make([]error, len(window))
		if err := RunForEach(ctx, c.scheduler, len(window), requestCount, func(ctx context.Context, index int) error {
			objects[index], errs[index] = c.fetchObject(ctx, c.formatSegmentName(window[index].segmentName))
			return nil
		}); err != nil {
			return err
		}
		for index, listed := range window {
			name, err := c.formatSegmentName(listed.segmentName), errs[index]
			if err == nil {
				buffer, err = openObject(buffer, name, objects[index], c.keys)
			}
			if err == nil {
				err = r.applySegment(name, buffer)
			}
			if err != nil {
				return c.explainSegmentError(plan.base, plan.segments[:first+index+1], err)
			}
			r.addProgress(listed.size)
		}
		first += len(window)
	}
	return nil
}

// selectWindow returns the first of segments that fit prefetchBytes, and at least one.
func selectWindow(segments []listedSegment) []listedSegment {
	count, byteCount := 1, segments[0].size
	for ; count < min(len(segments), 16*requestCount) && byteCount+segments[count].size <= prefetchBytes; count++ {
		byteCount += segments[count].size
	}
	return segments[:count]
}

func (r *restoration) applySegment(name string, data []byte) error {
	var content segment
	if err := decodeContent(name, data, &content); err != nil {
		return err
	}
	var entries []database.Entry
	for _, commit := range content.commits {
		if commit.Index > r.plan.base.start && commit.Index <= r.plan.lastIndex {
			entries, r.position.Index = append(entries, commit.Entry), commit.Index
		}
	}
	if err := r.rebuilder.ApplyEntries(entries); err != nil {
		return fmt.Errorf("apply object %s: %w", name, err)
	}
	return nil
}
