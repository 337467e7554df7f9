package database

import (
	"context"
	"errors"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database/sqlite"
)

// An element of a row value, and the left operand of BETWEEN, must be neither less nor greater than the stored text of their time. A midnight
// can be stored as a date, so trials as in time_mismatch.go find out whether the statement meets that date (journal/sql-times.md).

// isComparedInBothDirections reports whether operand precedes BETWEEN, or is an element of a row value that bounds a range.
func (l tokenList) isComparedInBothDirections(operand tokenSpan) bool {
	precedesBetween := func(s tokenSpan) bool {
		return l.startsExpression(s) && (l.isAnyOf(s.last+1, "BETWEEN") || l.isAnyOf(s.last+1, "NOT") && l.isAnyOf(s.last+2, "BETWEEN"))
	}
	row, isElement := l.findList(operand)
	if !isElement || l.isName(row.first-1) && !l.isAnyOf(row.first-1, "BETWEEN") && !l.startsExpression(row) {
		return precedesBetween(operand)
	}
	comparison, isFound := l.findTimeComparison(row)
	return isFound && comparison.text != storedText || precedesBetween(row)
}

// bindMatchingTexts is bindArguments, with dates for the midnights of matchingText if the statement compares one with its date.
func (s statement) bindMatchingTexts(ctx context.Context, arguments *argumentList, hasTimeArguments bool) error {
	if !hasTimeArguments {
		return s.bindArguments(arguments)
	}
	midnights := s.listMatchingMidnights(arguments)
	switch meetsDate, err := s.meetsDate(ctx, arguments, midnights); {
	case errors.Is(err, sqlite.ErrOpenWrite):
		return base.Errorf(base.CodeStatementDenied, "a write cannot compare a midnight in a row value or before BETWEEN, because %w: "+
			"close those rows first, or write date(?) or datetime(?)", err)
	case err != nil:
		return err
	case !meetsDate:
		midnights = nil
	}
	err := s.bindArguments(arguments)
	for _, midnight := range midnights {
		err = errors.Join(err, s.Bind(midnight.index, formatDate(midnight.instant)))
	}
	return err
}

func (s statement) listMatchingMidnights(arguments *argumentList) (midnights []timeParameter) {
	for index, parameter := range s.parameters {
		value, _ := arguments.findValue(parameter)
		if suffixed, isSuffixed := value.(suffixedTime); isSuffixed {
			value = time.Time(suffixed)
		}
		if instant, isTime := value.(time.Time); isTime && parameter.timeText == matchingText && instant.Truncate(24*time.Hour).Equal(instant) {
			midnights = append(midnights, timeParameter{index, instant.UTC()})
		}
	}
	return midnights
}

// meetsDate reports whether the statement compares one of midnights with its date.
func (s statement) meetsDate(ctx context.Context, arguments *argumentList, midnights []timeParameter) (bool, error) {
	if len(midnights) == 0 {
		return false, nil
	}
	return s.hasTimeMismatch(ctx, arguments, midnights, formatDate, formatPlainTime)
}

func formatDate(value time.Time) string { return value.Format(time.DateOnly) }
