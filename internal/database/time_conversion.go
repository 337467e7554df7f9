package database

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/base"
)

const (
	// maxSearchedBytes is the size of the largest database that AdoptPlainTimes reads, during which the writer does nothing else.
	maxSearchedBytes = 16 << 20

	dateTimeGlob = "[0-9][0-9][0-9][0-9]-[0-9][0-9]-[0-9][0-9] [0-9][0-9]:[0-9][0-9]:[0-9][0-9]"
	// containsSuffixedTime, isSuffixedTime and convertSuffixedTime take a quoted column name. The first is also true for a time in JSON or JSONB.
	containsSuffixedTime = `CASE typeof(%[1]s) WHEN 'text' THEN instr(%[1]s, '+00:00') AND %[1]s GLOB '*` + dateTimeGlob + `*+00:00*'
		WHEN 'blob' THEN instr(%[1]s, CAST('+00:00' AS BLOB)) AND json_valid(%[1]s, 8) END`
	isSuffixedTime = `typeof(%[1]s) = 'text' AND (%[1]s GLOB '` + dateTimeGlob + `+00:00' OR %[1]s GLOB '` + dateTimeGlob +
		`.*[1-9]+00:00' AND length(%[1]s) <= 35 AND substr(%[1]s, 21, length(%[1]s) - 26) NOT GLOB '*[^0-9]*')`
	// convertSuffixedTime pads a fraction to three digits, as formatPlainTime does.
	convertSuffixedTime = `iif(length(%[1]s) IN (27, 28), substr(replace(%[1]s, '+00:00', '00'), 1, 23), replace(%[1]s, '+00:00', ''))`

	// selectColumns omits generated columns, which follow the others. A shadow table holds the content of a virtual one.
	selectColumns = `SELECT tables.name, columns.name, upper(columns.type), tables.type = 'shadow'
		FROM pragma_table_list AS tables, pragma_table_info(tables.name, 'main') AS columns
		WHERE tables.schema = 'main' AND tables.type IN ('table', 'shadow') AND tables.name NOT GLOB 'sqlite_*' AND tables.name NOT GLOB '` +
		kernelPrefix + `*' ORDER BY tables.name, columns.cid`
	selectSuffixedDefinitions = `SELECT name FROM sqlite_schema WHERE instr(sql, '+00:00') ORDER BY name`
)

// TimeColumns is documented in the root package.
type TimeColumns struct {
	Convert, Keep []string
}

// tableColumn is a column of an application's table.
type tableColumn struct {
	table, name, declaredType string
	isShadow                  bool
}

func (c tableColumn) String() string { return c.table + "." + c.name }

func quoteName(name string) string { return `"` + strings.ReplaceAll(name, `"`, `""`) + `"` }

// AdoptPlainTimes ends the suffix of time arguments in the current transaction if the database is small and has no text with it. If
// the application's schema prevents the search, the suffix stays. Only a failure of the transaction is returned.
func (db *DB) AdoptPlainTimes() error {
	if err := db.beginWrite(); err != nil { // The function must not roll back what has preceded it.
		return err
	}
	_ = db.RunFunction(func(tx *Tx) error {
		tx.mutex.Lock()
		defer tx.mutex.Unlock()
		pageCount, err := queryValue[int64](tx.conn, "PRAGMA page_count")
		if err != nil || pageCount*db.pageBytes > maxSearchedBytes {
			return db.recordFailure(err)
		}
		return tx.convertTimesLocked(tx.ctx, TimeColumns{}, func(tableColumn) bool { return false })
	})
	return db.err
}

// ConvertTimes is documented in the root package. tx must belong to RunMigration, since a time can be a foreign key.
func (tx *Tx) ConvertTimes(ctx context.Context, listed TimeColumns) error {
	tx.mutex.Lock()
	defer tx.mutex.Unlock()
	return tx.convertTimesLocked(ctx, listed, func(column tableColumn) bool {
		return !column.isShadow && (isTimeType(column.declaredType) || containsName(listed.Convert, column.String()))
	})
}

func containsName(names []string, name string) bool {
	return slices.ContainsFunc(names, func(other string) bool { return strings.EqualFold(other, name) })
}

func (tx *Tx) convertTimesLocked(ctx context.Context, listed TimeColumns, isConverted func(tableColumn) bool) error {
	if err := tx.beginStatementLocked(ctx); err != nil {
		return err
	}
	if hasPlainTimes, err := tx.hasPlainTimesLocked(); hasPlainTimes || err != nil {
		return err
	}
	var columns []tableColumn
	var undecided []string
	if err := tx.queryLocked(ctx, selectColumns, func(row Row) {
		columns = append(columns, tableColumn{row.Text(0), row.Text(1), row.Text(2), row.Int(3) != 0})
	}); err != nil {
		return err
	}
	if err := tx.queryLocked(ctx, selectSuffixedDefinitions, func(row Row) { undecided = append(undecided, row.Text(0)) }); err != nil {
		return err
	}
	if err := checkListedNames(listed, columns, undecided); err != nil {
		return err
	}
	undecided = slices.DeleteFunc(undecided, func(name string) bool { return containsName(listed.Keep, name) })
	var converted []tableColumn
	for _, column := range columns {
		switch {
		case containsName(listed.Keep, column.String()):
		case isConverted(column):
			converted = append(converted, column)
		default:
			query := fmt.Sprintf("SELECT 1 FROM main.%[2]s WHERE "+containsSuffixedTime+" LIMIT 1", quoteName(column.name), quoteName(column.table))
			if err := tx.queryLocked(ctx, query, func(Row) { undecided = append(undecided, column.String()) }); err != nil {
				return err
			}
		}
	}
	if len(undecided) > 0 {
		return base.Errorf(base.CodeInvalidArgument, `nothing was converted, because the text "+00:00" in %q may or may not be that of time arguments; `+
			"list each column of such times in TimeColumns.Convert, and any other column or definition in TimeColumns.Keep", undecided)
	}
	if err := tx.rewriteColumnsLocked(ctx, converted); err != nil {
		return err
	}
	return tx.enablePlainTimesLocked()
}

// checkListedNames refuses a misspelled name, which could let a column be converted that was to be kept.
func checkListedNames(listed TimeColumns, columns []tableColumn, definitions []string) error {
	var convertible []string
	keepable := slices.Clone(definitions)
	for _, column := range columns {
		if keepable = append(keepable, column.String()); !column.isShadow && !containsName(listed.Keep, column.String()) {
			convertible = append(convertible, column.String())
		}
	}
	for _, name := range listed.Keep {
		if !containsName(keepable, name) {
			return base.Errorf(base.CodeInvalidArgument, `TimeColumns.Keep has %q, which is neither a TABLE.COLUMN nor a definition with "+00:00"`, name)
		}
	}
	for _, name := range listed.Convert {
		if !containsName(convertible, name) {
			return base.Errorf(base.CodeInvalidArgument, "TimeColumns.Convert has %q, which is no TABLE.COLUMN of an ordinary table, or is also in Keep", name)
		}
	}
	return nil
}

// rewriteColumnsLocked changes all columns of a row at once, since a CHECK can compare them. It fires no trigger, since no value changes
// its meaning. columns is sorted by table.
func (tx *Tx) rewriteColumnsLocked(ctx context.Context, columns []tableColumn) error {
	if len(columns) == 0 {
		return nil
	}
	if err := tx.db.recordFailure(tx.conn.EnableTriggers(false)); err != nil {
		return err
	}
	defer func() { _ = tx.db.recordFailure(tx.conn.EnableTriggers(true)) }() // RunFunction returns the failure.
	var assignments, conditions []string
	for index, column := range columns {
		assignments = append(assignments, fmt.Sprintf("%[1]s = iif("+isSuffixedTime+", "+convertSuffixedTime+", %[1]s)", quoteName(column.name)))
		conditions = append(conditions, fmt.Sprintf(isSuffixedTime, quoteName(column.name)))
		if index+1 < len(columns) && columns[index+1].table == column.table {
			continue
		}
		// OR ABORT overrides a constraint's ON CONFLICT REPLACE, which would delete a row that has the other text of the same time.
		query := fmt.Sprintf("UPDATE OR ABORT main.%s SET %s WHERE %s", quoteName(column.table),
			strings.Join(assignments, ", "), strings.Join(conditions, " OR "))
		if err := tx.queryLocked(ctx, query, func(Row) {}); err != nil {
			return fmt.Errorf("nothing was converted, because of table %q: %w", column.table, err)
		}
		assignments, conditions = nil, nil
	}
	return nil
}

// queryLocked runs query as a statement of the application, so that its failure does not stop the kernel.
func (tx *Tx) queryLocked(ctx context.Context, query string, scan func(Row)) error {
	if err := tx.beginStatementLocked(ctx); err != nil {
		return err
	}
	return tx.checkErrorLocked(tx.scripts.query(ctx, query, func(row Row) error {
		scan(row)
		return nil
	}, nil))
}
