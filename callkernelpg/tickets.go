package callkernelpg

import (
	"context"
	"database/sql"
	"errors"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/engine"
)

// A ticket lets its holder commit at most one transaction in PostgreSQL, however often and however late that is attempted.
//
// The instance lends each of its slots to one holder at a time, with the slot's next sequence number. PostgreSQL has a row for each slot, and
// a transaction must raise its sequence number. The row's lock thus orders the attempts of a holder, and the row refuses a used ticket and
// all earlier ones. So nothing needs pruning, and the table has as many rows as there have been concurrent holders.
//
// Invariant: a slot is released only once its ticket is committed or voided in PostgreSQL. After a commit, the release is atomic with
// the end of the holder.
type ticket struct {
	// Incarnation separates the tickets of a recovered database from those of its lost commits.
	Incarnation, Slot, Sequence int64
	Holder                      string
}

// The outcomes of a ticket. That of a transaction which has begun is "open".
const (
	outcomeCommitted = "committed"
	outcomeVoided    = "voided"
)

var (
	errTicketIsUsed = errors.New("an earlier attempt has ended its transaction in PostgreSQL")
	errOutcomeLost  = errors.New("PostgreSQL cannot tell whether the transaction has committed, because the handler has called Commit itself, " +
		`or the instance has lost commits; check its effect, and then run "callkernel terminate"`)
)

// acquireTicket returns the ticket that holder has, or else a new one.
func acquireTicket(ctx context.Context, tx *callkernel.Tx, holder string) (ticket, error) {
	t := ticket{Holder: holder}
	err := tx.QueryRowContext(ctx, `SELECT incarnation, slot, sequence FROM callkernelpg_slots WHERE holder = ?`, holder).
		Scan(&t.Incarnation, &t.Slot, &t.Sequence)
	if !errors.Is(err, sql.ErrNoRows) {
		return t, err
	}
	t.Incarnation = int64((*engine.Tx)(tx).GetIncarnation())
	err = tx.QueryRowContext(ctx, `INSERT INTO callkernelpg_slots (slot, incarnation, sequence, holder)
		VALUES ((SELECT slot FROM callkernelpg_slots WHERE holder IS NULL LIMIT 1), ?1, 1, ?2)
		ON CONFLICT (slot) DO UPDATE SET incarnation = ?1, sequence = sequence + 1, holder = ?2, is_lost = 0
		RETURNING slot, sequence`, t.Incarnation, holder).Scan(&t.Slot, &t.Sequence)
	return t, err
}

// releaseSlot does nothing if the slot has a later ticket.
func (t ticket) releaseSlot(ctx context.Context, tx *callkernel.Tx) error {
	_, err := tx.ExecContext(ctx, `UPDATE callkernelpg_slots SET holder = NULL WHERE slot = ? AND sequence = ?`, t.Slot, t.Sequence)
	return err
}

// markAsLost allows the termination of the holder.
func (t ticket) markAsLost(ctx context.Context, tx *callkernel.Tx) error {
	_, err := tx.ExecContext(ctx, `UPDATE callkernelpg_slots SET is_lost = 1 WHERE slot = ? AND sequence = ?`, t.Slot, t.Sequence)
	return err
}

// refuseTermination implements node.TerminationGuard. A failed call must have no effect.
func refuseTermination(ctx context.Context, tx *engine.Tx, id base.CallID) error {
	var hasTicket bool
	err := (*callkernel.Tx)(tx).QueryRowContext(ctx, `SELECT EXISTS (SELECT 1 FROM callkernelpg_slots WHERE holder = ? AND NOT is_lost)`, id).
		Scan(&hasTicket)
	if err == nil && hasTicket {
		return base.Errorf(base.CodeNotReady, "the transaction of call %s may have committed in PostgreSQL; "+
			"repeat the request once PostgreSQL is reachable and the attempt has ended", id)
	}
	return err
}

// sessionSettings are those on which the package's statements depend, and which a handler may change for its own.
type sessionSettings struct{ role, searchPath string }

// useTicket must be the first statement of tx. It waits for any other transaction with t, and then fails if that has committed.
func (s *Store) useTicket(ctx context.Context, tx *sql.Tx, t ticket) (initial sessionSettings, _ error) {
	isChanged, err := s.queryInTransaction(ctx, tx, []any{&initial.role, &initial.searchPath},
		`INSERT INTO callkernel_slots AS stored (incarnation, slot, sequence, holder, outcome)
		SELECT $1::bigint, $2::bigint, $3::bigint, $4::text, 'open' FROM `+formatSettings("$5")+` AS idle_timeout
		ON CONFLICT (incarnation, slot) DO UPDATE SET sequence = excluded.sequence, holder = excluded.holder, outcome = 'open', response = NULL
		WHERE stored.sequence < excluded.sequence RETURNING current_setting('role'), current_setting('search_path')`,
		t.Incarnation, t.Slot, t.Sequence, t.Holder, s.formatIdleTimeout())
	return initial, requireChangedRow(isChanged, err)
}

// replaceSettings applies settings to the rest of tx, and returns the previous ones.
func (s *Store) replaceSettings(ctx context.Context, tx *sql.Tx, settings sessionSettings) (previous sessionSettings, _ error) {
	_, err := s.queryInTransaction(ctx, tx, []any{&previous.role, &previous.searchPath, new(string), new(string)},
		`SELECT previous_role, previous_path, set_config('role', $1, true), set_config('search_path', $2, true)
		FROM current_setting('role') AS previous_role, current_setting('search_path') AS previous_path`, settings.role, settings.searchPath)
	return previous, err
}

// saveResponse must follow all other work of the transaction of useTicket, which has returned initial. Deferred triggers keep the
// settings of that work.
func (s *Store) saveResponse(ctx context.Context, tx *sql.Tx, t ticket, initial sessionSettings, response []byte) error {
	latest, err := s.replaceSettings(ctx, tx, initial)
	if err != nil {
		return err
	}
	err = requireChangedRow(s.queryInTransaction(ctx, tx, []any{new(string)}, `UPDATE callkernel_slots SET outcome = 'committed', response = $4
		WHERE incarnation = $1 AND slot = $2 AND sequence = $3 AND outcome = 'open' RETURNING `+requireSync, t.Incarnation, t.Slot, t.Sequence, response))
	if err == nil && latest != initial {
		_, err = s.replaceSettings(ctx, tx, latest)
	}
	return err
}

func requireChangedRow(isChanged bool, err error) error {
	if err == nil && !isChanged {
		return errTicketIsUsed
	}
	return err
}

// settleTicket waits for any transaction with t, and returns its response if it has committed. Otherwise it voids t, so that none ever
// does. It returns errOutcomeLost if the slot has a later ticket, which is expected only once the holder has ended.
func (s *Store) settleTicket(ctx context.Context, t ticket) (response []byte, isCommitted bool, _ error) {
	var sequence int64
	var holder, outcome string
	// The row is written in every case, so the statement returns only once an earlier commit is durable too.
	if _, err := s.runStatement(ctx, []any{&sequence, &holder, &outcome, &response},
		`INSERT INTO callkernel_slots AS stored (incarnation, slot, sequence, holder, outcome)
		SELECT $1::bigint, $2::bigint, $3::bigint, $4::text, 'voided' FROM `+requireSync+`
		ON CONFLICT (incarnation, slot) DO UPDATE SET
			sequence = greatest(stored.sequence, excluded.sequence),
			holder   = CASE WHEN stored.sequence < excluded.sequence THEN excluded.holder ELSE stored.holder END,
			outcome  = CASE WHEN stored.sequence < excluded.sequence THEN excluded.outcome ELSE stored.outcome END,
			response = CASE WHEN stored.sequence < excluded.sequence THEN NULL ELSE stored.response END
		RETURNING sequence, holder, outcome, response`, t.Incarnation, t.Slot, t.Sequence, t.Holder); err != nil {
		return nil, false, err
	}
	if sequence != t.Sequence || holder != t.Holder || outcome != outcomeCommitted && outcome != outcomeVoided {
		return nil, false, errOutcomeLost
	}
	return response, outcome == outcomeCommitted, nil
}
