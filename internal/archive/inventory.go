package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// Period is a time in which each state of an instance can be restored.
type Period struct {
	From  time.Time `json:"from"`
	Until time.Time `json:"until"`
	// History is the ordinal of the history. A restore of the service, a forced replica or a successor begins a new one.
	History uint64 `json:"history"`
	Bases   int    `json:"bases"`
}

// Inventory describes the archive of one instance.
type Inventory struct {
	Instance string `json:"instance"`
	// Periods is in order of the histories and their commits.
	Periods []Period `json:"periods"`
	// Objects and Bytes count the segments and the parts of the bases.
	Objects int64 `json:"objects"`
	Bytes   int64 `json:"bytes"`
	// Problems describes each object that is missing or damaged.
	Problems []string `json:"problems"`
	// UnencryptedBases counts those that precede the first key. Their periods are omitted, and can be restored only without a key file.
	UnencryptedBases int `json:"unencrypted_bases,omitzero"`
}

// inventoryBuilder makes one Inventory.
type inventoryBuilder struct {
	Inventory
	reader *Reader
	client instanceClient
	// verify is nil unless objects are read. It gets the size of each.
	verify func(byteCount int64)
	// unverified are listed objects that wait to be read together.
	unverified []Object
	problems   []problem
	// firstEncrypted is the base that follows the last one without encryption, or else the first base.
	firstEncrypted *baseName
	// spans are those of the history that is being added.
	spans []timeSpan
}

// problem concerns the data at an index of a history, as parseDataName returns them.
type problem struct {
	history     history
	index       uint64
	description string
	// isUnencrypted is no problem in the data that precedes inventoryBuilder.firstEncrypted.
	isUnencrypted bool
}

// BuildInventory lists the archive of instance. Unless noteVerified is nil, it also reads and verifies each object, and passes its size.
func (r *Reader) BuildInventory(ctx context.Context, instance string, noteVerified func(byteCount int64)) (Inventory, error) {
	s := &inventoryBuilder{reader: r, client: r.client.selectInstance(r.servicePrefix, instance), verify: noteVerified}
	s.Inventory = Inventory{Instance: instance, Periods: []Period{}, Problems: []string{}}
	bases, err := s.client.listRetainedBases(ctx)
	if err != nil {
		return s.Inventory, err
	}
	discontinuities, err := s.client.listDiscontinuities(ctx)
	if err != nil {
		return s.Inventory, err
	}
	for len(bases) > 0 {
		s.spans = splitIntoSpans(bases[0], discontinuities[bases[0].history])
		count := 1
		for count < len(bases) && bases[count].history == bases[0].history {
			count++
		}
		if err := s.addHistory(ctx, bases[:count]); err != nil {
			return s.Inventory, err
		}
		bases = bases[count:]
	}
	if err := s.verifyObjects(ctx); err != nil {
		return s.Inventory, err
	}
	if err := s.reportProblems(ctx); err != nil {
		return s.Inventory, err
	}
	if noteVerified != nil && base.GetCode(r.markErr) == base.CodeCorrupt {
		s.Problems = append(s.Problems, r.markErr.Error())
	}
	if _, err = r.PlanRestore(ctx, Target{Instance: instance}); base.GetCode(err) != base.CodeCorrupt {
		return s.Inventory, err
	}
	if len(s.Problems) == 0 {
		s.Problems = append(s.Problems, err.Error())
	}
	return s.Inventory, nil
}

// noteProblem records an error with CodeCorrupt or errNotEncrypted, and returns any other.
func (s *inventoryBuilder) noteProblem(h history, index uint64, err error) error {
	isUnencrypted := errors.Is(err, errNotEncrypted)
	if base.GetCode(err) != base.CodeCorrupt && !isUnencrypted {
		return err
	}
	s.problems = append(s.problems, problem{h, index, err.Error(), isUnencrypted})
	return nil
}

// reportProblems omits the data that precedes every remaining base, since the retention can have deleted it after the listing.
func (s *inventoryBuilder) reportProblems(ctx context.Context) error {
	if len(s.problems) == 0 {
		return nil
	}
	bases, err := s.client.listBases(ctx)
	for _, p := range s.problems {
		if first := s.firstEncrypted; p.isUnencrypted && (first == nil || cmp.Or(p.history.compare(first.history), cmp.Compare(p.index, first.end)) <= 0) {
			continue
		}
		if slices.ContainsFunc(bases, func(b baseName) bool { return cmp.Or(b.history.compare(p.history), cmp.Compare(b.start, p.index)) <= 0 }) {
			s.Problems = append(s.Problems, p.description)
		}
	}
	return err
}

func (s *inventoryBuilder) addHistory(ctx context.Context, bases []baseName) error {
	var complete []baseName
	for _, b := range bases {
		err := s.client.checkParts(ctx, b, func(part Object) error { return s.addObject(ctx, part) })
		if errors.Is(err, errNotEncrypted) {
			s.UnencryptedBases, s.firstEncrypted = s.UnencryptedBases+1, nil
			continue
		}
		if s.firstEncrypted = cmp.Or(s.firstEncrypted, &b); err == nil {
			complete = append(complete, b)
		} else if err := s.noteProblem(b.history, b.start, err); err != nil {
			return err
		}
	}
	// run joins the segments since the latest break, and runs has the earlier ones.
	var run *segmentName
	var runs []segmentName
	for listed, err := range s.client.listSegments(ctx, bases[0].history, 0) {
		if err == nil {
			err = s.addObject(ctx, Object{Name: s.client.formatSegmentName(listed.segmentName), Size: listed.size})
		}
		if err == nil && run != nil && listed.after > run.last {
			runs = append(runs, *run)
			err, run = s.checkBreak(ctx, run.last, listed.segmentName), nil
		}
		if err != nil {
			return err
		}
		if run != nil {
			listed.after = min(listed.after, run.after)
		}
		run = &listed.segmentName
	}
	if run != nil {
		runs = append(runs, *run)
	}
	for _, run := range runs {
		s.addPeriod(run, complete)
	}
	s.checkEnds(bases[0], complete, runs)
	return nil
}

// checkEnds records a problem for each of bases, and for each mark from first on, whose commits none of runs has. No break shows
// that the first or the last segments of a chain are missing.
func (s *inventoryBuilder) checkEnds(first baseName, bases []baseName, runs []segmentName) {
	checkRange := func(start, end uint64, description string) {
		if !slices.ContainsFunc(runs, func(run segmentName) bool { return run.after <= start && end <= run.last }) {
			s.problems = append(s.problems, problem{history: first.history, index: start, description: description})
		}
	}
	for _, b := range bases {
		checkRange(b.start, b.end,
			fmt.Sprintf("the base copy of history %d from %s lacks the commits of its period", b.history.ordinal, formatWallTime(b.time)))
	}
	var indexes []uint64
	for _, node := range s.reader.marks {
		for _, m := range node.marks {
			if m.instance == s.Instance && m.history == first.history && m.index >= first.end && !slices.Contains(indexes, m.index) {
				indexes = append(indexes, m.index)
				checkRange(m.index, m.index, fmt.Sprintf("the commit of history %d at index %d is missing", m.history.ordinal, m.index))
			}
		}
	}
}

// checkBreak records a problem if next belongs to the chain that has the index last, as opposed to one after a gap.
func (s *inventoryBuilder) checkBreak(ctx context.Context, last uint64, next segmentName) error {
	content, err := s.client.getSegment(ctx, next)
	if err == nil && content.origin < next.after {
		description := fmt.Sprintf("the commits of history %d from index %d to %d are missing", next.history.ordinal, last+1, next.after)
		s.problems = append(s.problems, problem{history: next.history, index: next.after, description: description})
	}
	return s.noteProblem(next.history, next.last, err)
}

func (s *inventoryBuilder) addPeriod(run segmentName, bases []baseName) {
	bases = slices.DeleteFunc(slices.Clone(bases), func(b baseName) bool { return b.start < run.after || b.end > run.last })
	if len(bases) == 0 {
		return
	}
	for index, span := range s.spans {
		if span.end < bases[0].end || span.start >= run.last {
			continue
		}
		if span.start < bases[0].end {
			span.from = max(span.from, bases[0].time)
		}
		if span.end > run.last {
			span.until = min(span.until, s.reader.findEndTime(s.Instance, run, bases[len(bases)-1]))
		}
		baseCount := len(slices.DeleteFunc(slices.Clone(bases), func(b baseName) bool { return b.end <= span.start || b.end > span.end }))
		for _, part := range subtractSpans(span, slices.Delete(slices.Clone(s.spans), index, index+1)) {
			s.Periods = append(s.Periods, Period{From: part.from.Time(), Until: part.until.Time(), History: run.history.ordinal, Bases: baseCount})
		}
	}
}

func (s *inventoryBuilder) addObject(ctx context.Context, object Object) error {
	if s.Objects, s.Bytes = s.Objects+1, s.Bytes+object.Size; s.verify == nil {
		return nil
	}
	if s.unverified = append(s.unverified, object); len(s.unverified) < listPageSize {
		return nil
	}
	return s.verifyObjects(ctx)
}

func (s *inventoryBuilder) verifyObjects(ctx context.Context) error {
	objects := s.unverified
	s.unverified = nil
	var mutex sync.Mutex
	return RunForEach(ctx, s.client.scheduler, len(objects), partSlotCount, func(ctx context.Context, index int) error {
		return s.reader.partSlots.runWithSlot(ctx, func() (err error) {
			buffer := buffers.Get()
			defer buffers.Put(buffer)
			*buffer, err = s.client.getObject(ctx, objects[index].Name, *buffer)
			s.verify(objects[index].Size)
			h, dataIndex, _ := s.client.parseDataName(objects[index].Name) // addObject gets only segments and parts.
			mutex.Lock()
			defer mutex.Unlock()
			return s.noteProblem(h, dataIndex, err)
		})
	})
}
