package store

import (
	"fmt"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/binenc"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// When the retention of a call with an idempotency key ends, the sweep replaces its row with a summary, which lasts as long as the
// key (journal/idempotency-keys.md). Only a lookup by id finds it. A sweep appends its summaries in order, so their pages are full.

// summariesSchema is an addition of format version 6. An external response stays in callkernel_payloads.
const summariesSchema = `CREATE TABLE IF NOT EXISTS callkernel_summaries (id INTEGER PRIMARY KEY, body BLOB NOT NULL);`

// selectSweptKeyedCalls takes the arguments of the sweep's statements.
var selectSweptKeyedCalls = fmt.Sprintf(`%[1]s %[2]s AND %[3]s UNION ALL
	%[1]s id IN (SELECT id FROM callkernel_expiry WHERE closed_at <= ?3) AND %[3]s`,
	selectRows, isInSegment, fmt.Sprintf(`closed_at >= %d AND closed_at < %d`, keyedOffset, failedOffset))

// canSummarize reports whether the closed call needs no more than a summary after its retention.
func canSummarize(call *record.CallRecord) bool {
	return call.GetOptions().Fingerprint != 0 && !call.IsNeededForRedrive() && call.GetClient() != record.AnyClient
}

// summarizeKeyedCalls is a step of the sweep, with its arguments. It hands a call that was closed later to the segment of that commit.
func (s *Store) summarizeKeyedCalls(args []any) {
	var rows []storedRecord
	s.query(selectSweptKeyedCalls, func(row database.Row) { rows = append(rows, convertRow(row)) }, args...)
	for _, stored := range rows {
		var call record.CallRecord
		switch closedAt := stored.closedAt - keyedOffset; {
		case !s.check(decodeBody(stored.body, &call, codeCall)) || !canSummarize(&call):
		case s.state.formatVersion < record.Format9 && (!call.Options.Submitter.IsZero() || !call.Options.Compensates.IsZero()):
			// A purge finds the call by that id, so it stays whole.
		case closedAt > s.state.horizon.lastCommit:
			s.exec(insertExpiry, int64(closedAt), int64(stored.id))
		default:
			if s.state.formatVersion >= record.Format8 {
				call.Options.ReplaceLabelsWithHashes()
			}
			s.saveSummary(&call)
			s.exec(`DELETE FROM callkernel_records WHERE id = ?`, int64(stored.id))
		}
	}
}

func (s *Store) saveSummary(call *record.CallRecord) {
	s.buffer = encodeBody(s.buffer, call, codeSummary)
	s.exec(`INSERT OR REPLACE INTO callkernel_summaries VALUES (?, ?)`, int64(call.ID.Counter), s.buffer)
}

func (r Reader) readSummary(id base.RecordID) (call record.CallRecord, found bool, err error) {
	if version, err := r.readInt(`SELECT version FROM callkernel_meta`); err != nil || version < record.SummaryFormat {
		return call, false, err
	}
	if call, found, err = readBody(r, codeSummary, `SELECT body FROM callkernel_summaries WHERE id = ?`, int64(id)); found {
		call.ID.Counter = id
	}
	return call, found, err
}

// codeSummary covers the status, the outcomes of cancels, the instance, what a recovery compares with a run, and the calls from which a
// purge leads to it. The counter of the id is the key of the row.
func codeSummary(c *binenc.Coder, call *record.CallRecord) {
	options, duration := call.GetOptions(), call.FinishedAt-call.CreatedAt
	client := options.Labels[record.ClientLabel]
	binenc.Fixed64(c, &call.ID.Epoch)
	binenc.Fixed64(c, &options.Fingerprint)
	binenc.Uint(c, &call.State)
	binenc.Uint(c, &call.Revision)
	c.MethodName(&call.Method)
	binenc.Int(c, &call.Shard)
	binenc.Fixed64(c, &call.CreatedAt)
	binenc.Int(c, &duration)
	binenc.Uint(c, &call.Channel)
	binenc.Uint(c, &call.Sequence)
	binenc.Uint(c, &call.RunID)
	binenc.Int(c, &call.Attempt)
	codePayload(c, &call.Response)
	hasClient := client != ""
	hasRareFields := call.Progress != "" || options.Instance != "" || call.Error != nil || call.CancelCount != 0 || call.IsCancelRequested()
	hasRecoveredBinding := call.RecoveredBinding != record.Binding{}
	hasFieldHashes, hasLabelHashes := len(options.FieldHashes) > 0, len(options.LabelHashes) > 0
	hasSubmitter, isCompensation := !options.Submitter.IsZero(), !options.Compensates.IsZero() // Both need record.Format9.
	c.Flags(&hasClient, &hasRareFields, &hasRecoveredBinding, &hasFieldHashes, &hasLabelHashes, &call.IsPurged, &hasSubmitter, &isCompensation)
	if hasClient {
		binenc.String(c, &client)
	}
	if hasSubmitter {
		c.CallID(&options.Submitter)
	}
	if isCompensation {
		c.CallID(&options.Compensates)
	}
	if hasLabelHashes {
		binenc.Slice(c, &options.LabelHashes, binenc.Fixed64)
	}
	if hasFieldHashes {
		c.Bytes(&options.FieldHashes)
	}
	if hasRecoveredBinding {
		binenc.Fixed64(c, &call.RecoveredBinding.ChannelTag)
		binenc.Uint(c, &call.RecoveredBinding.Sequence)
	}
	if hasRareFields {
		binenc.String(c, &call.Progress)
		binenc.String(c, &options.Instance)
		c.OptionalError(&call.Error)
		binenc.Uint(c, &call.CancelCount)
		binenc.String(c, &call.CancelCode)
		binenc.Uint(c, &call.StoppedBy)
		codeCancelRanges(c, &call.CancelRanges)
	}
	if c.IsDecoding() {
		call.IsSummary, call.Phase, call.FinishedAt = true, record.PhaseFinished, call.CreatedAt+duration
		call.Options = &record.CallOptions{
			HasIdempotencyKey: true, Fingerprint: options.Fingerprint, FieldHashes: options.FieldHashes, Instance: options.Instance,
			LabelHashes: options.LabelHashes, Submitter: options.Submitter, Compensates: options.Compensates,
		}
		if hasClient {
			call.Options.Labels = map[string]string{record.ClientLabel: client}
		}
	}
}
