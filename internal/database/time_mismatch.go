package database

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database/sqlite"
)

// A suffixedTime differs from the text that SQLite has for the same time. A statement that compares the two is refused. To find that
// out for any SQL, at the cost of the statement's own query plan, it first runs as a trial with SQLite's text, and with that text and a
// space. Every value but SQLite's text compares alike with both (journal/sql-times.md).

const (
	// A statement with more than maxSingleTrials time arguments tries those of one list together, which bounds the cost of a bulk insert.
	maxSingleTrials = 16
	// confirmationCount is how often a difference must recur. One that random() causes does so with a probability of at most 1/4 each time.
	confirmationCount = 12
)

type timeFormat func(time.Time) string

// timeParameter is a parameter whose suffixedTime can equal a value that SQLite has formatted.
type timeParameter struct {
	index   int
	instant time.Time
}

// checkSuffixedTimes fails if the statement compares a suffixedTime with SQLite's text of that time. It leaves the parameters unbound.
func (s statement) checkSuffixedTimes(ctx context.Context, arguments *argumentList) error {
	var candidates []timeParameter
	for index, parameter := range s.parameters {
		value, _ := arguments.findValue(parameter)
		if instant, isSuffixed := value.(suffixedTime); isSuffixed && parameter.timeText == storedText &&
			time.Time(instant).Nanosecond()%int(time.Millisecond) == 0 {
			candidates = append(candidates, timeParameter{index, time.Time(instant).UTC()})
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	// Each group has trials of its own, since the other parameters may have to match values with the suffix.
	for _, group := range s.groupTimeParameters(candidates) {
		switch isMismatch, err := s.hasTimeMismatch(ctx, arguments, group); {
		case errors.Is(err, sqlite.ErrOpenWrite):
			return base.Errorf(base.CodeStatementDenied, "a write with a time argument cannot be checked in a database that has the times of an "+
				"earlier release, because %w: close those rows first, or call Kernel.ConvertTimes", err)
		case err != nil:
			return err
		case isMismatch:
			return base.Errorf(base.CodeStatementDenied, "the statement compares a time argument, which this database of an earlier release binds as %q, "+
				"with the same time without that suffix, as CURRENT_TIMESTAMP writes it: call Kernel.ConvertTimes, or write datetime(?)",
				formatSuffixedTime(group[0].instant))
		}
	}
	return nil
}

// groupTimeParameters partitions candidates. Those of a group are alternatives, so none has to match for another to be compared.
func (s statement) groupTimeParameters(candidates []timeParameter) (groups [][]timeParameter) {
	if len(candidates) <= maxSingleTrials {
		return slices.Collect(slices.Chunk(candidates, 1))
	}
	columns, groupIndexes := newTokenList(s.text).findListColumns(), map[listColumn]int{}
	for _, candidate := range candidates {
		column, isListed := columns[candidate.index]
		groupIndex, hasGroup := groupIndexes[column]
		if !isListed || !hasGroup {
			groupIndex, groups = len(groups), append(groups, nil)
		}
		if groups[groupIndex] = append(groups[groupIndex], candidate); isListed {
			groupIndexes[column] = groupIndex
		}
	}
	return groups
}

// listColumn identifies the elements of one IN list, or those at one index in the rows of such a list or of VALUES.
type listColumn struct{ keywordIndex, elementIndex int }

// findListColumns returns the column of each parameter that occurs once, in a list, by its index. l results from extractPlaceholders.
func (l tokenList) findListColumns() map[int]listColumn {
	columns, parameterCount := map[int]listColumn{}, 0
	// keywordIndexes and commaCounts describe each "(" by its index. That of a row has the keyword of its list.
	keywordIndexes, commaCounts := map[int]int{}, map[int]int{}
	for index, token := range l {
		keywordIndex, isInList := keywordIndexes[token.opening]
		isFlatList := isInList && l.isAnyOf(token.opening-1, "IN")
		switch {
		case token.text == "," && !isFlatList:
			commaCounts[token.opening]++
		case token.text == "(" && l.isAnyOf(index-1, "IN", "VALUES") && !l.isAnyOf(index+1, "SELECT", "WITH", "VALUES"):
			keywordIndexes[index] = index - 1
		case token.text == "(" && isFlatList && l.isAnyOf(index-1, "(", ","):
			keywordIndexes[index] = keywordIndex
		case token.text == "(" && l.isAnyOf(index-1, ",") && l.isAnyOf(index-2, ")"):
			if previousKeyword, followsRow := keywordIndexes[l[index-2].opening]; followsRow && l.isAnyOf(previousKeyword, "VALUES") {
				keywordIndexes[index] = previousKeyword
			}
		case token.text[0] == '?':
			if number, _ := strconv.Atoi(token.text[1:]); number > 0 && number <= parameterCount {
				delete(columns, number-1)
				continue
			}
			if isInList && l.isAnyOf(index-1, "(", ",") && l.isAnyOf(index+1, ")", ",") {
				columns[parameterCount] = listColumn{keywordIndex, commaCounts[token.opening]}
			}
			parameterCount++
		}
	}
	return columns
}

func (s statement) hasTimeMismatch(ctx context.Context, arguments *argumentList, group []timeParameter) (bool, error) {
	var err error
	runTrial := func(format timeFormat) (figures []uint64) {
		if err == nil {
			figures, err = s.runTimeTrial(ctx, arguments, group, format)
		}
		return figures
	}
	formatUnequalTime := func(instant time.Time) string { return formatPlainTime(instant) + " " }
	unequal := runTrial(formatUnequalTime)
	plain := runTrial(formatPlainTime)
	if err != nil || slices.Equal(plain, unequal) {
		return false, err
	}
	// A figure can also differ because the statement returns its argument, or reads a clock. And its SQL may remove the suffix itself.
	control := runTrial(func(instant time.Time) string { return formatPlainTime(instant) + "  " })
	actual := runTrial(formatSuffixedTime)
	recurs := func(index int) bool {
		hasFigure := func(figures []uint64, expected uint64) bool {
			return index < len(figures) && figures[index] == expected
		}
		for range confirmationCount {
			if !hasFigure(runTrial(formatUnequalTime), unequal[index]) || !hasFigure(runTrial(formatPlainTime), plain[index]) {
				return false
			}
		}
		return true
	}
	for index := range min(len(plain), len(unequal), len(control), len(actual)) {
		if plain[index] != unequal[index] && unequal[index] == control[index] && plain[index] != actual[index] && recurs(index) {
			return true, nil
		}
	}
	return false, err
}

// runTimeTrial returns the figures of a trial in which the parameters of group have the text of format.
func (s statement) runTimeTrial(ctx context.Context, arguments *argumentList, group []timeParameter, format timeFormat) ([]uint64, error) {
	if err := s.bindArguments(arguments); err != nil {
		return nil, err
	}
	for _, parameter := range group {
		if err := s.Bind(parameter.index, format(parameter.instant)); err != nil {
			return nil, err
		}
	}
	trial, err := s.RunTrial(ctx)
	return append([]uint64{trial.ErrorCode, trial.RowCount, trial.ChangeCount, trial.StepCount, trial.NullCount}, trial.ColumnHashes...), err
}
