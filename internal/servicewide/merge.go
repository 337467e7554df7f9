package servicewide

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"unicode"

	_ "modernc.org/sqlite" // The merged file is an ordinary database, without the kernel's file layer.

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
)

// InstanceColumn is the first column of each table of a merged file.
const InstanceColumn = "callkernel_instance"

// listColumnsQuery returns the visible and generated columns of the service's tables. Outside a STRICT table, the type ANY
// would convert text to numbers.
const listColumnsQuery = `
	SELECT t.name, c.name, iif(t.strict AND upper(c.type) = 'ANY', '', c.type)
	FROM pragma_table_list t, pragma_table_xinfo(t.name, 'main') c
	WHERE t.schema = 'main' AND t.type IN ('table', 'virtual') AND c.hidden != 1
		AND t.name NOT LIKE 'callkernel\_%' ESCAPE '\' AND t.name NOT LIKE 'sqlite\_%' ESCAPE '\'
	ORDER BY t.name, c.cid`

// WriteMergedFile writes the rows of all instances to the new file at path. Its tables have every column that an instance has, and no
// constraint, index or trigger, since keys need not be unique across instances. After an error, no file is left.
func (r *FileRestore) WriteMergedFile(ctx context.Context, path string) ([]RestoredFile, error) {
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
		return nil, base.Errorf(base.CodeInvalidArgument, "the merged file %q: %w", path, cmp.Or(err, fs.ErrExist))
	}
	if err := database.CheckHasNoJournal(path); err != nil {
		return nil, err
	}
	if _, err := os.Stat(filepath.Dir(path)); err != nil {
		return nil, base.Errorf(base.CodeInvalidArgument, "the directory of the merged file: %w", err)
	}
	directory := path + ".partial"
	marker, err := lockCopyDirectory(directory, func(markerPath string) error { return r.recordTarget(directory, markerPath) })
	if err != nil {
		return nil, err
	}
	partialPath := getPartialCopyPath(directory, "_merged") // No instance has that name.
	defer func() {
		_, _, _, _ = os.Remove(partialPath), os.Remove(marker.Path()), marker.Close(), os.Remove(directory) // The next command removes any leftover.
	}()
	if err := r.mergeInstances(ctx, directory, partialPath); err != nil {
		return nil, err
	}
	if err := errors.Join(os.Rename(partialPath, path), syncDirectory(filepath.Dir(path))); err != nil {
		return nil, err
	}
	return r.describeFiles(func(string) string { return path }), nil
}

func formatFileURI(path, parameters string) (string, error) {
	absolute, err := filepath.Abs(path)
	return (&url.URL{Scheme: "file", Path: filepath.ToSlash(absolute), RawQuery: parameters}).String(), err
}

func (r *FileRestore) mergeInstances(ctx context.Context, directory, path string) (err error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, base.FileMode)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Sync(), file.Close()) }()
	uri, err := formatFileURI(path, "_pragma=journal_mode(off)&_pragma=synchronous(off)")
	if err != nil {
		return err
	}
	db, err := sql.Open("sqlite", uri)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	conn, err := db.Conn(ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	var mutex sync.Mutex
	return r.restoreEach(ctx, directory, func(string) bool { return false }, func(instance, path string) error {
		mutex.Lock()
		defer mutex.Unlock()
		if err := mergeFile(ctx, conn, instance, path); err != nil {
			return fmt.Errorf("merge the rows of instance %s: %w", instance, err)
		}
		return nil
	})
}

type sourceTable struct {
	name           string
	columns, types []string
}

func mergeFile(ctx context.Context, conn *sql.Conn, instance, path string) error {
	uri, err := formatFileURI(path, "immutable=1")
	if err != nil {
		return err
	}
	tables, err := listSourceTables(ctx, uri)
	if err != nil {
		return err
	}
	if _, err := conn.ExecContext(ctx, `ATTACH ? AS source`, uri); err != nil {
		return err
	}
	for _, table := range tables {
		if err == nil {
			err = mergeTable(ctx, conn, instance, table)
		}
	}
	_, detachErr := conn.ExecContext(ctx, `DETACH source`)
	return cmp.Or(err, detachErr)
}

// listSourceTables has a connection of its own, since SQLite does not reliably recognize the shadow tables of an attached file.
func listSourceTables(ctx context.Context, uri string) ([]sourceTable, error) {
	db, err := sql.Open("sqlite", uri)
	if err != nil {
		return nil, err
	}
	defer db.Close()
	return listTables(db.QueryContext(ctx, listColumnsQuery))
}

// listTables takes the result of a query whose rows have a table, a column and its type, sorted by table.
func listTables(rows *sql.Rows, err error) (tables []sourceTable, _ error) {
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	for rows.Next() {
		var name, column, declaredType string
		if err := rows.Scan(&name, &column, &declaredType); err != nil {
			return nil, err
		}
		if len(tables) == 0 || tables[len(tables)-1].name != name {
			tables = append(tables, sourceTable{name: name})
		}
		table := &tables[len(tables)-1]
		table.columns, table.types = append(table.columns, column), append(table.types, declaredType)
	}
	return tables, rows.Err()
}

func quoteName(name string) string { return `"` + strings.ReplaceAll(name, `"`, `""`) + `"` }

func quoteNames(names []string) string {
	quoted := make([]string, len(names))
	for index, name := range names {
		quoted[index] = quoteName(name)
	}
	return strings.Join(quoted, ", ")
}

func mergeTable(ctx context.Context, conn *sql.Conn, instance string, table sourceTable) error {
	statements, err := planColumns(ctx, conn, table)
	if err == nil {
		statements = append(statements, fmt.Sprintf(`INSERT INTO main.%s (%s, %s) SELECT ?, %[3]s FROM source.%[1]s`,
			quoteName(table.name), InstanceColumn, quoteNames(table.columns)))
		_, err = conn.ExecContext(ctx, strings.Join(statements, ";\n"), instance)
	}
	if err != nil {
		return fmt.Errorf("table %s: %w", quoteName(table.name), err)
	}
	return nil
}

// planColumns returns the statements that give the merged table each column of table. They copy an existing table, because ALTER TABLE
// cannot add a column with the name rowid, oid or _rowid_.
func planColumns(ctx context.Context, conn *sql.Conn, table sourceTable) (statements []string, _ error) {
	existing, err := listTables(conn.QueryContext(ctx, `SELECT '', name, type FROM pragma_table_info(?, 'main') ORDER BY cid`, table.name))
	if err != nil {
		return nil, err
	}
	merged := sourceTable{columns: []string{InstanceColumn}, types: []string{"TEXT"}}
	if len(existing) > 0 {
		merged = existing[0]
	}
	previousColumns := merged.columns
	for index, column := range table.columns {
		if !slices.ContainsFunc(previousColumns, func(previous string) bool { return foldName(previous) == foldName(column) }) {
			merged.columns, merged.types = append(merged.columns, column), append(merged.types, table.types[index])
		}
	}
	var declarations []string
	for index, column := range merged.columns {
		if declarations = append(declarations, quoteName(column)); merged.types[index] != "" {
			declarations[index] += " " + quoteName(merged.types[index])
		}
	}
	name := quoteName(table.name)
	creation := fmt.Sprintf(`CREATE TABLE main.%s (%s)`, name, strings.Join(declarations, ", "))
	switch {
	case len(existing) == 0:
		return []string{creation}, nil
	case len(merged.columns) == len(previousColumns):
		return nil, nil
	}
	return []string{
		fmt.Sprintf(`ALTER TABLE main.%s RENAME TO callkernel_previous`, name), creation,
		fmt.Sprintf(`INSERT INTO main.%s (%s) SELECT * FROM main.callkernel_previous`, name, quoteNames(previousColumns)),
		`DROP TABLE main.callkernel_previous`,
	}, nil
}

// foldName folds only ASCII letters, as SQLite does.
func foldName(name string) string {
	return strings.Map(func(character rune) rune {
		if character <= unicode.MaxASCII {
			return unicode.ToLower(character)
		}
		return character
	}, name)
}
