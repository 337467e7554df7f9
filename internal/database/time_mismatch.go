package database

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database/sqlite"
)

// A suffixedTime differs from the text that SQLite has for the same time. A statement that compares the two is refused. To find that
// out for any SQL, at the cost of the statement's own query plan, it first runs as a trial with SQLite's text, and with that text and a
// space. Every value but SQLite's text compares alike with both (journal/sql-times.md).

// confirmationCount is how often a difference must recur. One that random() causes does so with a probability of at most 1/4 each time.
const confirmationCount = 12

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
		if instant, isSuffixed := value.(suffixedTime); isSuffixed && (parameter.timeText == storedText || parameter.timeText == matchingText) &&
			time.Time(instant).Nanosecond()%int(time.Millisecond) == 0 {
			candidates = append(candidates, timeParameter{index, time.Time(instant).UTC()})
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	// Each group has trials of its own, since the other parameters may have to match values with the suffix.
	for _, group := range s.groupTimeParameters(candidates) {
		switch isMismatch, err := s.hasTimeMismatch(ctx, arguments, group, formatPlainTime, formatSuffixedTime); {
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

// hasTimeMismatch reports whether the statement compares a parameter of group with its text of formatPlain, which that of formatActual misses.
func (s statement) hasTimeMismatch(
	ctx context.Context, arguments *argumentList, group []timeParameter, formatPlain, formatActual timeFormat,
) (bool, error) {
	var err error
	runTrial := func(format timeFormat) (figures []uint64) {
		if err == nil {
			figures, err = s.runTimeTrial(ctx, arguments, group, format)
		}
		return figures
	}
	formatUnequalTime := func(instant time.Time) string { return formatPlain(instant) + " " }
	unequal := runTrial(formatUnequalTime)
	plain := runTrial(formatPlain)
	if err != nil || slices.Equal(plain, unequal) {
		return false, err
	}
	// A figure can also differ because the statement returns its argument, or reads a clock. And its SQL may remove the suffix itself.
	control := runTrial(func(instant time.Time) string { return formatPlain(instant) + "  " })
	actual := runTrial(formatActual)
	recurs := func(index int) bool {
		hasFigure := func(figures []uint64, expected uint64) bool {
			return index < len(figures) && figures[index] == expected
		}
		for range confirmationCount {
			if !hasFigure(runTrial(formatUnequalTime), unequal[index]) || !hasFigure(runTrial(formatPlain), plain[index]) {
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
