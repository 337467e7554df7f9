package database

import (
	"fmt"
	"slices"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/base"
)

var errOpenTransaction = base.Errorf(base.CodeStatementDenied, "a transaction of Tx.DB was neither committed nor rolled back")

var errReadOnlyRollback = base.Errorf(base.CodeStatementDenied, "a read-only transaction of Tx.DB cannot be rolled back, because a call, cancel, "+
	"signal or timer was added while it was open; commit it, or add those after its end")

// MarkFunc captures what the function has done outside SQL, such as its calls. rollBack discards what it does afterwards,
// and hasChanges reports whether there is any.
type MarkFunc func() (rollBack func(), hasChanges func() bool)

// savepoint is a nested transaction of an application function. In SQLite its name is derived from its index in
// Tx.savepoints, so an application cannot name a savepoint of the kernel or of another function.
type savepoint struct {
	// name is the application's name, and empty for a transaction.
	name          string
	isTransaction bool
	rollBack      func()
	hasChanges    func() bool
	// isRollbackRefused says that the transaction has stayed open after errReadOnlyRollback.
	isRollbackRefused bool
}

// transactionControl is a statement as SQLite's authorizer describes it.
type transactionControl struct {
	// verb is BEGIN, COMMIT or ROLLBACK, and for a savepoint BEGIN, RELEASE or ROLLBACK.
	verb        string
	isSavepoint bool
	name        string
}

// controlFunc runs a transactionControl, with Tx.mutex held.
type controlFunc func(*transactionControl) error

func denyControl(control *transactionControl) error {
	if control.isSavepoint {
		return base.Errorf(base.CodeStatementDenied, "savepoint %q is not allowed here: run it on Tx.DB", control.name)
	}
	return base.Errorf(base.CodeStatementDenied,
		"%s is not allowed here: return nil from the function to commit, or an error to roll back; Tx.DB has nested transactions", control.verb)
}

func (tx *Tx) runSavepointStatementLocked(verb string, index int) error {
	return tx.checkErrorLocked(tx.conn.exec(fmt.Sprintf("%s application_%d", verb, index)))
}

// runControlLocked runs control on the savepoints of the function. It never crosses the innermost transaction.
func (tx *Tx) runControlLocked(control *transactionControl, mark MarkFunc) error {
	if control.verb == "BEGIN" {
		if err := tx.runSavepointStatementLocked("SAVEPOINT", len(tx.savepoints)); err != nil {
			return err
		}
		begun := &savepoint{name: control.name, isTransaction: !control.isSavepoint}
		begun.rollBack, begun.hasChanges = mark()
		tx.savepoints = append(tx.savepoints, begun)
		return nil
	}
	for index, target := range slices.Backward(tx.savepoints) {
		if target.isTransaction != control.isSavepoint && strings.EqualFold(target.name, control.name) {
			return tx.endSavepointLocked(index, control.verb == "ROLLBACK")
		}
		if target.isTransaction {
			break
		}
	}
	if control.isSavepoint {
		return base.Errorf(base.CodeStatementDenied, "savepoint %q does not exist in the innermost transaction", control.name)
	}
	return base.Errorf(base.CodeStatementDenied, "%s is not allowed, because no transaction of Tx.DB is open", control.verb)
}

// endSavepointLocked keeps a named savepoint after a rollback, as ROLLBACK TO does.
func (tx *Tx) endSavepointLocked(index int, isRollback bool) error {
	if target := tx.savepoints[index]; isRollback {
		if err := tx.runSavepointStatementLocked("ROLLBACK TO", index); err != nil {
			return err
		}
		target.rollBack()
		if tx.savepoints = tx.savepoints[:index+1]; !target.isTransaction {
			return nil
		}
	}
	return tx.releaseSavepointsLocked(index)
}

// checkReadOnlyRollbackLocked leaves the innermost transaction open if the function has made a call since it began. That call may
// belong to the transaction, or to writes outside it, which the rollback keeps.
func (tx *Tx) checkReadOnlyRollbackLocked() error {
	for _, open := range slices.Backward(tx.savepoints) {
		if !open.isTransaction {
			continue
		}
		if open.isRollbackRefused = open.hasChanges(); open.isRollbackRefused {
			return errReadOnlyRollback
		}
		break
	}
	return nil
}

func (tx *Tx) countTransactionsLocked() (count int) {
	for _, open := range tx.savepoints {
		if open.isTransaction {
			count++
		}
	}
	return count
}

func (tx *Tx) releaseSavepointsLocked(firstIndex int) error {
	err := tx.runSavepointStatementLocked("RELEASE", firstIndex)
	if err == nil {
		tx.savepoints = tx.savepoints[:firstIndex]
	}
	return err
}

// endSavepointsLocked runs when the function has returned. A transaction that is still open fails the function,
// because neither keeping nor discarding its changes is known to be right.
func (tx *Tx) endSavepointsLocked() error {
	switch {
	case len(tx.savepoints) == 0:
		return nil
	case slices.ContainsFunc(tx.savepoints, func(open *savepoint) bool { return open.isRollbackRefused }):
		return errReadOnlyRollback
	case tx.countTransactionsLocked() > 0:
		return errOpenTransaction
	case tx.db != nil && tx.db.err != nil:
		return tx.db.err
	default:
		return tx.releaseSavepointsLocked(0)
	}
}
