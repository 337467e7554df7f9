package store

import (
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
}

func (s *Store) convertStep(row database.Row) record.Step {
	var storedName string
	if isBlob := row.Int(1) != 0; isBlob { // See convertName.
		storedName = string(row.BorrowBytes(0))
	} else {
		storedName = row.Text(0)
	}
	kind, name, _ := strings.Cut(storedName, ":")
	step := record.Step{StepKey: record.StepKey{Kind: record.StepKind(kind), Name: name}, Value: row.Bytes(2)}
	if details := row.BorrowBytes(3); len(details) > 0 {
		s.check(decodeBody(details, &step, codeStepDetails))
	}
	return step
}

func (s *Store) convertStepKey(key record.StepKey) any {
	return s.convertName(string(key.Kind) + ":" + key.Name)
}

// ListSteps implements record.Storage.
func (s *Store) ListSteps(run base.RecordID) (steps []record.Step) {
	s.query(selectSteps+` ORDER BY name`, func(row database.Row) { steps = append(steps, s.convertStep(row)) }, int64(run))
	return steps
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

// DeleteSteps implements record.Storage.
func (s *Store) DeleteSteps(run base.RecordID) {
	s.exec(`DELETE FROM callkernel_steps WHERE run = ?`, int64(run))
}
