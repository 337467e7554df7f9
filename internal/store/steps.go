package store

import (
	"cmp"
	"slices"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/binenc"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// selectSteps selects the columns that convertStep expects.
const selectSteps = `SELECT name, typeof(name) = 'blob', value, details FROM callkernel_steps WHERE run = ?`

// codeStepDetails codes the column details, which is NULL in a row of format versions 1 to 3.
func codeStepDetails(c *binenc.Coder, step *record.Step) {
	binenc.Fixed64(c, &step.Epoch)
	binenc.Fixed64(c, &step.Build)
	binenc.Int(c, &step.Duration)
	c.Bool(&step.HasSkippedChild)
	hasSequence := step.Sequence != 0 || step.MustReplay
	if hasTrailingField(c, step.SavedAt != 0 || !step.FailedChild.IsZero() || hasSequence) {
		binenc.Int(c, &step.Attempt)
		binenc.Int(c, &step.StartedAt)
		binenc.Int(c, &step.SavedAt)
	}
	if hasTrailingField(c, !step.FailedChild.IsZero() || hasSequence) {
		c.CallID(&step.FailedChild)
	}
	if hasTrailingField(c, hasSequence) {
		binenc.Uint(c, &step.Sequence)
		binenc.Uint(c, &step.FirstSequence)
		c.Flags(&step.MustReplay, &step.IsDeferred, &step.IsOnErrorPath, &step.IsOnReplayedPath)
		if hasTrailingField(c, step.CommitOrder != 0) {
			binenc.Uint(c, &step.CommitOrder)
		}
	}
}

func (s *Store) convertStep(row database.Row) record.Step {
	step, err := decodeStep(row)
	s.check(err)
	return step
}

func decodeStep(row database.Row) (_ record.Step, err error) {
	var storedName string
	if isBlob := row.Int(1) != 0; isBlob { // See convertName.
		storedName = string(row.BorrowBytes(0))
	} else {
		storedName = row.Text(0)
	}
	kind, name, _ := strings.Cut(storedName, ":")
	step := record.Step{StepKey: record.StepKey{Kind: record.StepKind(kind), Name: name}, Value: row.Bytes(2)}
	if details := row.BorrowBytes(3); len(details) > 0 {
		err = decodeBody(details, &step, codeStepDetails)
	}
	return step, err
}

func (s *Store) convertStepKey(key record.StepKey) any {
	return s.convertName(string(key.Kind) + ":" + key.Name)
}

// ListSteps implements record.Storage.
func (s *Store) ListSteps(run base.RecordID) (steps []record.Step) {
	s.query(selectSteps+` ORDER BY name`, func(row database.Row) { steps = append(steps, s.convertStep(row)) }, int64(run))
	return steps
}

// HasSteps implements record.Storage.
func (s *Store) HasSteps(run base.RecordID) bool {
	return s.queryInt(`SELECT EXISTS (SELECT 1 FROM callkernel_steps WHERE run = ?)`, int64(run)) != 0
}

// ReadLatestSteps returns at most limit steps of a run, in no order. A Do step lacks its value, which can be large.
func (r Reader) ReadLatestSteps(run base.RecordID, limit int) (steps []record.Step, isTruncated bool, _ error) {
	if hasSchema, err := r.hasRunsSchema(); err != nil || !hasSchema { // Older formats have no column details.
		return nil, false, err
	}
	const query = `SELECT name, typeof(name) = 'blob', iif(CAST(name AS TEXT) LIKE 'do:%', NULL, value), details FROM callkernel_steps WHERE run = ?`
	keepLatest := func() {
		slices.SortStableFunc(steps, func(a, b record.Step) int { return cmp.Compare(b.SavedAt, a.SavedAt) })
		steps, isTruncated = steps[:min(limit, len(steps))], isTruncated || len(steps) > limit
	}
	err := r.querier.Query(query, func(row database.Row) error {
		step, err := decodeStep(row)
		if steps = append(steps, step); len(steps) > 2*limit {
			keepLatest()
		}
		return err
	}, int64(run))
	keepLatest()
	return steps, isTruncated, err
}

// ReadStepChildren returns the calls that the steps of run refer to, at most limit of them.
func (r Reader) ReadStepChildren(run base.RecordID, limit int) (children []base.CallID, _ error) {
	if hasSchema, err := r.hasRunsSchema(); err != nil || !hasSchema {
		return nil, err
	}
	const hasChild = ` AND (CAST(name AS TEXT) LIKE 'child:%' OR CAST(name AS TEXT) LIKE 'error:child:%') LIMIT ?`
	err := r.querier.Query(selectSteps+hasChild, func(row database.Row) error {
		step, err := decodeStep(row)
		if id := step.GetChild(); !id.IsZero() {
			children = append(children, id)
		}
		return err
	}, int64(run), int64(limit))
	return children, err
}

// LoadStep implements record.Storage.
func (s *Store) LoadStep(run base.RecordID, key record.StepKey) (step record.Step, found bool) {
	s.query(selectSteps+` AND name = ?`, func(row database.Row) { step, found = s.convertStep(row), true }, int64(run), s.convertStepKey(key))
	return step, found
}

// SaveStep implements record.Storage.
func (s *Store) SaveStep(run base.RecordID, step record.Step) {
	s.buffer = encodeBody(s.buffer, &step, codeStepDetails)
	s.exec(`INSERT OR REPLACE INTO callkernel_steps VALUES (?, ?, ?, ?)`, int64(run), s.convertStepKey(step.StepKey), step.Value, s.buffer)
}

// DeleteStep implements record.Storage.
func (s *Store) DeleteStep(run base.RecordID, key record.StepKey) {
	s.exec(`DELETE FROM callkernel_steps WHERE run = ? AND name = ?`, int64(run), s.convertStepKey(key))
}

// DeleteSteps implements record.Storage.
func (s *Store) DeleteSteps(run base.RecordID) {
	s.exec(`DELETE FROM callkernel_steps WHERE run = ?`, int64(run))
}
