package database

import (
	"slices"
	"strings"
)

// schemaKeywords start the statements that define or describe the schema, or only enclose others.
var schemaKeywords = strings.Fields("CREATE ALTER DROP PRAGMA BEGIN COMMIT END")

// statementKinds says what a function has run since Tx.RecordStatementKinds.
type statementKinds struct {
	isRecorded, hasSchemaQuery, hasOtherQuery bool
}

// RecordStatementKinds enables HasOnlySchemaStatements. It precedes the function's first statement.
func (tx *Tx) RecordStatementKinds() { tx.kinds.isRecorded = true }

// HasOnlySchemaStatements reports whether the function has run statements, and all of them start with one of schemaKeywords.
func (tx *Tx) HasOnlySchemaStatements() bool {
	tx.mutex.Lock()
	defer tx.mutex.Unlock()
	return tx.kinds.hasSchemaQuery && !tx.kinds.hasOtherQuery
}

func (k *statementKinds) recordQuery(query string) {
	switch {
	case !k.isRecorded:
	case isSchemaQuery(query):
		k.hasSchemaQuery = true
	default:
		k.hasOtherQuery = true
	}
}

// isSchemaQuery splits query as sqlite3_complete does: a CREATE TRIGGER ends only after "; END".
func isSchemaQuery(query string) bool {
	previous, isInTrigger := ";", false
	for _, token := range scanTokens(query) {
		token = strings.ToUpper(token)
		switch {
		case isInTrigger:
			isInTrigger = previous != ";" || token != "END"
		case token == "TRIGGER":
			isInTrigger = previous == "CREATE" || previous == "TEMP" || previous == "TEMPORARY"
		case previous == ";" && token != ";" && !slices.Contains(schemaKeywords, token):
			return false
		}
		previous = token
	}
	return true
}
