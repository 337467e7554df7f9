package database

import (
	"regexp"
	"slices"
	"strings"

	sqlite3 "modernc.org/sqlite/lib"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database/sqlite"
)

// kernelPrefix starts the name of every schema object that only the kernel may change.
const kernelPrefix = "callkernel_"

var (
	// pragmasWithArgument may have an argument: it names what to inspect, or the change is part of
	// the transaction.
	pragmasWithArgument = strings.Fields(`foreign_key_check foreign_key_list index_info index_list index_xinfo
		integrity_check optimize quick_check table_info table_list table_xinfo user_version`)
	// pragmasWithoutArgument only report a value, as long as they have no argument.
	pragmasWithoutArgument = strings.Fields(`application_id auto_vacuum automatic_index busy_timeout cache_size
		cache_spill checkpoint_fullfsync collation_list compile_options data_version database_list defer_foreign_keys
		encoding foreign_keys freelist_count fullfsync function_list journal_mode journal_size_limit legacy_alter_table
		locking_mode max_page_count mmap_size module_list page_count page_size pragma_list query_only
		recursive_triggers schema_version secure_delete synchronous temp_store trusted_schema wal_autocheckpoint`)

	explainPattern = regexp.MustCompile(`(?i)^(?:[\s;\x{feff}]|--[^\n]*\n|/\*(?:[^*]|\*+[^*/])*\*+/)*explain\b`)

	// kernelTargetPattern finds the two uses of a name that SQLite does not show to an authorizer:
	// the new name of a table, and the parent of a foreign key, which could fail a kernel DELETE.
	kernelTargetPattern = regexp.MustCompile(strings.ReplaceAll(
		`(?i)\b(?:rename to|references) (`+kernelPrefix+`\w*)`, " ", `(?:\W|`+commentPattern+`)+`))
)

// guard compiles an application's statements, and denies those that could affect another function
// in the batch, the kernel's tables or durability.
type guard struct {
	conn        *connection
	isReadOnly  bool
	isMigration bool
	isRepair    bool
	// droppedTable is set while a DROP TABLE is compiled.
	droppedTable string
	// definesTable is set while a CREATE TABLE or ALTER TABLE is compiled.
	definesTable bool
	// control is set while a statement of transaction control is compiled.
	control *transactionControl
}

func (g *guard) prepare(source *sqlite.Source) (statement, error) {
	g.definesTable, g.droppedTable, g.control = false, "", nil
	prepared, text, err := g.conn.Prepare(source, g.authorize)
	if prepared == nil {
		return statement{}, err
	}
	compiled := statement{Statement: prepared, text: text, control: g.control}
	if g.control != nil && explainPattern.MatchString(text) {
		compiled.control = nil
	}
	if err := g.checkStatement(prepared, text); err != nil {
		prepared.Close()
		return statement{}, err
	}
	return compiled, nil
}

func (g *guard) checkStatement(prepared *sqlite.Statement, text string) error {
	if g.isReadOnly && !prepared.IsReadOnly() {
		return base.Errorf(base.CodeStatementDenied, "a write is not allowed in View or in a read-only transaction; use Update")
	}
	if g.droppedTable != "" && !g.isMigration {
		return g.conn.checkDropTable(g.droppedTable)
	}
	if g.definesTable {
		if match := kernelTargetPattern.FindStringSubmatch(text); match != nil {
			return checkNames("a rename or foreign key to", match[1])
		}
	}
	return nil
}

func (g *guard) authorize(action sqlite.Action) error {
	if !g.isRepair && g.conn.usesRestoredSchema(action) {
		return base.Errorf(base.CodeStatementDenied, "table %q does not exist, except in the copy that a repair has attached", action.First)
	}
	switch action.Code {
	case sqlite3.SQLITE_TRANSACTION, sqlite3.SQLITE_SAVEPOINT:
		// SQLite compiles a statement that does nothing, and its script runs the control on a savepoint or denies it.
		g.control = &transactionControl{verb: action.First, isSavepoint: action.Code == sqlite3.SQLITE_SAVEPOINT, name: action.Second}
		return sqlite.ErrSkipAction
	case sqlite3.SQLITE_ATTACH, sqlite3.SQLITE_DETACH:
		return base.Errorf(base.CodeStatementDenied, "ATTACH and DETACH are not allowed: a commit is atomic in one file only")
	case sqlite3.SQLITE_PRAGMA:
		return g.checkPragma(strings.ToLower(action.First), action.HasSecond)
	case sqlite3.SQLITE_INSERT, sqlite3.SQLITE_UPDATE, sqlite3.SQLITE_DELETE:
		return checkNames("a write to", action.First)
	case sqlite3.SQLITE_ALTER_TABLE:
		g.definesTable = true
		return checkNames("altering", action.Second)
	case sqlite3.SQLITE_CREATE_TABLE, sqlite3.SQLITE_CREATE_TEMP_TABLE:
		g.definesTable = true
		return checkNames("creating", action.First)
	case sqlite3.SQLITE_CREATE_VIEW, sqlite3.SQLITE_CREATE_TEMP_VIEW, sqlite3.SQLITE_CREATE_VTABLE:
		return checkNames("creating", action.First)
	case sqlite3.SQLITE_CREATE_INDEX, sqlite3.SQLITE_CREATE_TEMP_INDEX, sqlite3.SQLITE_CREATE_TRIGGER, sqlite3.SQLITE_CREATE_TEMP_TRIGGER:
		return checkNames("an index or trigger that uses the name", action.First, action.Second)
	case sqlite3.SQLITE_DROP_TABLE:
		g.droppedTable = action.First
		return checkNames("dropping", action.First)
	case sqlite3.SQLITE_DROP_VIEW, sqlite3.SQLITE_DROP_INDEX, sqlite3.SQLITE_DROP_TRIGGER:
		return checkNames("dropping", action.First, action.Second)
	case sqlite3.SQLITE_ANALYZE:
		// Statistics from a moment when a queue was empty would make the kernel's queries scan it.
		if isKernelName(action.First) {
			return sqlite.ErrSkipAction
		}
	}
	return nil
}

func (g *guard) checkPragma(name string, hasArgument bool) error {
	switch {
	case name == "optimize" && g.isReadOnly:
		return base.Errorf(base.CodeStatementDenied, "PRAGMA optimize can write, so it is not allowed in View or in a read-only transaction")
	case slices.Contains(pragmasWithArgument, name), !hasArgument && slices.Contains(pragmasWithoutArgument, name):
		return nil
	case name != "foreign_keys" && name != "defer_foreign_keys":
		return base.Errorf(base.CodeStatementDenied, "PRAGMA %s is not allowed: only read-only pragmas, optimize and user_version are", name)
	case g.isMigration: // A script that follows SQLite's manual asks for what RunMigration does anyway.
		return sqlite.ErrSkipAction
	default:
		return base.Errorf(base.CodeStatementDenied, "PRAGMA %s is not allowed here: use Kernel.Migrate, which suspends foreign keys", name)
	}
}

func checkNames(operation string, names ...string) error {
	if index := slices.IndexFunc(names, isKernelName); index >= 0 {
		return base.Errorf(base.CodeStatementDenied,
			"%s %q is not allowed: the prefix %s is reserved for the kernel", operation, names[index], kernelPrefix)
	}
	return nil
}

func isKernelName(name string) bool { return strings.HasPrefix(strings.ToLower(name), kernelPrefix) }
