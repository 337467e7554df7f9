package database

import (
	"database/sql"
	"database/sql/driver"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// timeLayouts are the formats that SQLite's date functions accept, and that of time.Time.String,
// which modernc.org/sqlite writes. Arguments use the first, in UTC, so that text order is time order.
var timeLayouts = []string{
	"2006-01-02 15:04:05.999999999-07:00",
	"2006-01-02 15:04:05.999999999",
	"2006-01-02 15:04:05.999999999Z07:00",
	time.RFC3339Nano,
	"2006-01-02T15:04:05.999999999",
	"2006-01-02 15:04",
	"2006-01-02T15:04",
	time.DateOnly,
	"2006-01-02 15:04:05.999999999 -0700 MST",
}

// parameter says which argument a statement's parameter takes: the sql.NamedArg called name if there
// is one, and otherwise the one at argumentIndex.
type parameter struct {
	name          string
	argumentIndex int
}

// assignArguments numbers the parameters of a script's next statement, as SQLite does within one
// statement: "?N" and "$N" take argument N, a repeated name takes the same argument again, and any
// other parameter takes the argument after the highest so far.
func (s *script) assignArguments(names []string) []parameter {
	// SQLite reports the unused numbers below a "?N" as unnamed parameters.
	hasNumbers := slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "?") })
	parameters := make([]parameter, len(names))
	for index, name := range names {
		assigned := parameter{name: name[min(1, len(name)):], argumentIndex: s.argumentCount}
		earlierIndex := slices.IndexFunc(s.namedParameters, func(earlier parameter) bool { return earlier.name == assigned.name })
		switch number, _ := strconv.Atoi(assigned.name); {
		case number > 0:
			assigned = parameter{argumentIndex: number - 1}
		case earlierIndex >= 0:
			assigned = s.namedParameters[earlierIndex]
		case name != "":
			s.namedParameters = append(s.namedParameters, assigned)
		case hasNumbers:
			assigned.argumentIndex = index
		}
		parameters[index] = assigned
		s.argumentCount = max(s.argumentCount, assigned.argumentIndex+1)
	}
	return parameters
}

func (s statement) bindArguments(args []any) error {
	for index, parameter := range s.parameters {
		value, isFound := parameter.findArgument(args)
		if !isFound {
			return base.Errorf(base.CodeInvalidArgument, "no argument is named %q", parameter.name)
		}
		if err := s.Bind(index, value); err != nil {
			return err
		}
	}
	return nil
}

func (p parameter) findArgument(args []any) (value any, isFound bool) {
	if p.name != "" {
		for _, argument := range args {
			if named, ok := argument.(sql.NamedArg); ok && named.Name == p.name {
				return named.Value, true
			}
		}
	}
	if named, ok := args[p.argumentIndex].(sql.NamedArg); ok {
		return named.Value, p.name == ""
	}
	return args[p.argumentIndex], true
}

// convertArguments appends an application's arguments to converted, as types that SQLite stores.
func convertArguments(converted, args []any) ([]any, error) {
	for index, argument := range args {
		value, err := convertArgument(argument)
		if err != nil {
			return nil, base.Errorf(base.CodeInvalidArgument, "argument %d: %w", index+1, err)
		}
		converted = append(converted, value)
	}
	return converted, nil
}

func convertArgument(argument any) (value any, err error) {
	if named, ok := argument.(sql.NamedArg); ok {
		named.Value, err = convertArgument(named.Value)
		return named, err
	}
	value, err = driver.DefaultParameterConverter.ConvertValue(argument)
	switch typed := value.(type) {
	case bool:
		value = int64(0)
		if typed {
			value = int64(1)
		}
	case time.Time:
		value = typed.UTC().Format(timeLayouts[0])
	}
	return value, err
}

// isTimeType reports whether text in a column of the upper-case declaredType scans as a time.Time.
func isTimeType(declaredType string) bool {
	return declaredType == "DATE" || declaredType == "DATETIME" || declaredType == "TIMESTAMP"
}

// parseTime returns text as a time.Time, or unchanged if it has none of timeLayouts.
func parseTime(text string) driver.Value {
	withoutMonotonic, _, _ := strings.Cut(text, " m=")
	for _, layout := range timeLayouts {
		if parsed, err := time.ParseInLocation(layout, withoutMonotonic, time.UTC); err == nil {
			return parsed
		}
	}
	return text
}
