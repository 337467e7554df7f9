package database

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// savepointPattern matches a text that is exactly one savepoint statement, and captures its verb and its name.
var savepointPattern = regexp.MustCompile(
	`(?i)^\s*(savepoint|release|rollback)(?:(?:\s+transaction)?\s+to)?(?:\s+savepoint)?\s+["'` + "`" + `]?(\w+)["'` + "`" + `]?[\s;]*$`)

var errOpenTransaction = base.Errorf(base.CodeStatementDenied, "a transaction of Tx.DB was neither committed nor rolled back")

// MarkFunc captures what the function has done outside SQL, such as its calls. rollBack discards what it does afterwards.
type MarkFunc func() (rollBack func())

// savepoint is a nested transaction of an application function. In SQLite its name is derived from its index in
// Tx.savepoints, so an application cannot name a savepoint of the kernel or of another function.
type savepoint struct {
	// name is the application's name, or empty for a transaction that database/sql has begun.
	name     string
	rollBack func()
}

func (s *savepoint) isTransaction() bool { return s.name == "" }

func (tx *Tx) runSavepointStatementLocked(verb string, index int) error {
	return tx.checkErrorLocked(tx.conn.exec(fmt.Sprintf("%s application_%d", verb, index)))
}

func (tx *Tx) pushSavepoint(ctx context.Context, created *savepoint) error {
	tx.mutex.Lock()
	defer tx.mutex.Unlock()
	if err := tx.beginStatementLocked(ctx); err != nil {
		return err
	}
	if err := tx.runSavepointStatementLocked("SAVEPOINT", len(tx.savepoints)); err != nil {
		return err
	}
	tx.savepoints = append(tx.savepoints, created)
	return nil
}

// endSavepoint releases or rolls back to the innermost savepoint that isTarget selects. It does not cross a transaction.
func (tx *Tx) endSavepoint(isTarget func(*savepoint) bool, isRollback bool) error {
	tx.mutex.Lock()
	defer tx.mutex.Unlock()
	if err := tx.checkUsableLocked(context.Background()); err != nil {
		return err
	}
	for index, target := range slices.Backward(tx.savepoints) {
		switch {
		case isTarget(target) && isRollback:
			if err := tx.runSavepointStatementLocked("ROLLBACK TO", index); err != nil {
				return err
			}
			target.rollBack()
			tx.savepoints = tx.savepoints[:index+1]
			return nil
		case isTarget(target):
			return tx.releaseSavepointsLocked(index)
		case target.isTransaction():
			return base.Errorf(base.CodeStatementDenied, "the innermost transaction of Tx.DB has to end first")
		}
	}
	return base.Errorf(base.CodeStatementDenied, "the savepoint does not exist")
}

func (tx *Tx) releaseSavepointsLocked(firstIndex int) error {
	err := tx.runSavepointStatementLocked("RELEASE", firstIndex)
	if err == nil {
		tx.savepoints = tx.savepoints[:firstIndex]
	}
	return err
}

// runSavepointQuery runs query if it is a savepoint statement.
func (tx *Tx) runSavepointQuery(ctx context.Context, query string, mark MarkFunc) (isSavepointQuery bool, err error) {
	match := savepointPattern.FindStringSubmatch(query)
	if match == nil || strings.EqualFold(match[2], "transaction") {
		return false, nil
	}
	verb, name := strings.ToUpper(match[1]), match[2]
	if verb == "SAVEPOINT" {
		return true, tx.pushSavepoint(ctx, &savepoint{name: name, rollBack: mark()})
	}
	return true, tx.endSavepoint(func(candidate *savepoint) bool { return strings.EqualFold(candidate.name, name) }, verb == "ROLLBACK")
}

// endSavepointsLocked runs when the function has returned. A transaction that is still open fails the function,
// because neither keeping nor discarding its changes is known to be right.
func (tx *Tx) endSavepointsLocked() error {
	switch {
	case len(tx.savepoints) == 0:
		return nil
	case slices.ContainsFunc(tx.savepoints, (*savepoint).isTransaction):
		return errOpenTransaction
	case tx.db != nil && tx.db.err != nil:
		return tx.db.err
	default:
		return tx.releaseSavepointsLocked(0)
	}
}
