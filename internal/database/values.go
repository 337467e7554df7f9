package database

import (
	"database/sql"
	"database/sql/driver"
	"slices"
	"strconv"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// parameter says which argument a statement's parameter takes: the sql.NamedArg called name if there
// is one, and otherwise the one at argumentIndex.
type parameter struct {
	placeholder
	argumentIndex int
}

// assignArguments numbers the parameters of a script's next statement, as SQLite does within one
// statement: "?N" and "$N" take argument N, a repeated name takes the same argument again, and any
// other parameter takes the argument after the highest so far.
func (s *script) assignArguments(placeholders []placeholder) []parameter {
	parameters := make([]parameter, len(placeholders))
	for index, current := range placeholders {
		assigned := parameter{placeholder: current, argumentIndex: s.argumentCount}
		earlierIndex, isRepeated := s.argumentIndexes[current.name]
		switch number, _ := strconv.Atoi(current.name); {
		case number > 0:
			assigned.name, assigned.argumentIndex = "", number-1
		case isRepeated:
			assigned.argumentIndex = earlierIndex
		case current.name != "" && s.argumentIndexes == nil:
			s.argumentIndexes = map[string]int{current.name: assigned.argumentIndex}
		case current.name != "":
			s.argumentIndexes[current.name] = assigned.argumentIndex
		}
		parameters[index] = assigned
		s.argumentCount = max(s.argumentCount, assigned.argumentIndex+1)
	}
	return parameters
}

func (s statement) bindArguments(arguments *argumentList) error {
	for index, parameter := range s.parameters {
		value, isFound := arguments.findValue(parameter)
		if !isFound {
			return base.Errorf(base.CodeInvalidArgument, "no argument is named %q", parameter.name)
		}
		var err error
		switch instant := value.(type) {
		case time.Time:
			value, err = formatTime(instant.UTC(), parameter.timeText, formatPlainTime)
		case suffixedTime:
			value, err = formatTime(time.Time(instant).UTC(), parameter.timeText, formatSuffixedTime)
		}
		if err != nil {
			return err
		}
		if err := s.Bind(index, value); err != nil {
			return err
		}
	}
	return nil
}

func isTimeArgument(argument any) bool {
	if named, ok := argument.(sql.NamedArg); ok {
		argument = named.Value
	}
	switch argument.(type) {
	case time.Time, suffixedTime:
		return true
	}
	return false
}

// describeTimeArguments returns a text that determines the result of findTimePlaceholders. It is empty if args has no time.
func describeTimeArguments(args []any) string {
	if !slices.ContainsFunc(args, isTimeArgument) {
		return ""
	}
	var description []byte
	for _, argument := range args {
		if named, ok := argument.(sql.NamedArg); ok {
			description = strconv.AppendQuote(description, named.Name)
		}
		description = strconv.AppendBool(description, isTimeArgument(argument))
	}
	return string(description)
}

func findTimePlaceholders(placeholders []placeholder, args []any) (isTime []bool) {
	isTime = make([]bool, len(placeholders))
	arguments := argumentList{values: args}
	for index, parameter := range new(script).assignArguments(placeholders) {
		if parameter.argumentIndex < len(args) { // script.start reports a missing argument.
			value, _ := arguments.findValue(parameter)
			isTime[index] = isTimeArgument(value)
		}
	}
	return isTime
}

// argumentList holds the arguments of one execution of a script.
type argumentList struct {
	values []any
	// indexesByName has the first sql.NamedArg of each name. It is nil until a named parameter needs it.
	indexesByName map[string]int
}

func (l *argumentList) findValue(p parameter) (value any, isFound bool) {
	index, hasName := p.argumentIndex, false
	if p.name != "" {
		if namedIndex, isNamed := l.findIndex(p.name); isNamed {
			index, hasName = namedIndex, true
		}
	}
	if named, ok := l.values[index].(sql.NamedArg); ok {
		return named.Value, hasName || p.name == ""
	}
	return l.values[index], true
}

func (l *argumentList) findIndex(name string) (index int, isFound bool) {
	if l.indexesByName == nil {
		l.indexesByName = make(map[string]int, len(l.values))
		for index, value := range slices.Backward(l.values) {
			if named, ok := value.(sql.NamedArg); ok {
				l.indexesByName[named.Name] = index
			}
		}
	}
	index, isFound = l.indexesByName[name]
	return index, isFound
}

// convertArguments appends an application's arguments to converted, as time.Time or types that SQLite stores.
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
	if typed, ok := value.(bool); ok {
		value = int64(0)
		if typed {
			value = int64(1)
		}
	}
	return value, err
}
