package database

import (
	"database/sql"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// joinNumbered joins count results of format, which takes the index.
func joinNumbered(format, separator string, count int) string {
	parts := make([]string, count)
	for index := range parts {
		parts[index] = fmt.Sprintf(format, index)
	}
	return strings.Join(parts, separator)
}

func buildNamedArguments(value any, count int) (args []any) {
	for index := range count {
		args = append(args, sql.Named(fmt.Sprint("name", index), value))
	}
	return args
}

// A quadratic cost makes one text partCount times as expensive as its parts. The CPU time of a thread does not depend on other load.
func TestCostOfTextIsLinear(t *testing.T) {
	const elementCount, partCount, maxRatio = 16_000, 32, 5
	for name, build := range map[string]func(count int) (query string, args []any){
		"statements": func(count int) (string, []any) {
			return joinNumbered("INSERT INTO towns VALUES (%d, '"+strings.Repeat("x", 500)+"')", ";\n", count), nil
		},
		"schema_changes": func(count int) (string, []any) {
			return joinNumbered("DROP VIEW IF EXISTS latest; CREATE VIEW latest AS SELECT %d; ANALYZE sqlite_schema", ";", count/2), nil
		},
		"names": func(count int) (string, []any) {
			return "INSERT INTO towns VALUES " + joinNumbered("(1, :name%d)", ",", count), buildNamedArguments("town", count)
		},
		"names_in_statements": func(count int) (string, []any) {
			return joinNumbered("INSERT INTO towns VALUES (1, :name%d)", ";", count), buildNamedArguments("town", count)
		},
		"time_comparisons": func(count int) (string, []any) {
			const format = "SELECT 1 FROM towns WHERE false AND (code = :name%[1]d OR name > :name%[1]d)"
			return joinNumbered(format, ";", count), buildNamedArguments(testMidnight, count)
		},
		"times_in_case": func(count int) (string, []any) {
			return "SELECT CASE 0 " + joinNumbered("WHEN 1 THEN :name%d", " ", count/2) + " END", buildNamedArguments(testMidnight, count/2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			measureCPUTime := func(textCount int) time.Duration {
				db := openTestDB(t, Options{})
				commitStatement(t, db, "CREATE TABLE towns (code, name)")
				query, args := build(elementCount / textCount)
				var start, end unix.Timespec
				require.NoError(t, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &start))
				for index := range textCount { // The comment prevents a reuse of the compiled text.
					require.NoError(t, runStatement(db, fmt.Sprint(query, " -- ", index), args...))
				}
				require.NoError(t, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &end))
				return time.Duration(end.Nano() - start.Nano())
			}
			partsTime, wholeTime := measureCPUTime(partCount), measureCPUTime(1)
			t.Logf("CPU time: %v in parts, %v as one text", partsTime, wholeTime)
			require.Less(t, wholeTime, maxRatio*partsTime)
		})
	}
}
