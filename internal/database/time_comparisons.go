package database

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/database/sqlite"
)

// One time has several stored texts: that of an argument, and those of CURRENT_TIMESTAMP, CURRENT_DATE and the date functions. No text
// of an argument equals them all, so each comparison with a time argument is rewritten (journal/bug-c19-timestamp-comparison.md).
// sqlite.TimeCollation gives the right result, but no index has it. So a range gets the least or the greatest text instead, an equality
// gets all texts, and a collated comparison gets a weaker one beside it for the index.

// These formats take a parameter whose value has timeLayouts[0]. Where a layout cannot hold the time exactly, they yield that value.
const (
	millisecondTextFormat = `iif(length(%[1]s) > 29, %[1]s, datetime(%[1]s, 'subsec'))`
	leastTextFormat       = `replace(replace(replace(%s, ' 00:00:00+00:00', ''), ':00+00:00', ''), '+00:00', '')`
	greatestTextFormat    = `max(%[1]s, ` + millisecondTextFormat + `)`
	collatedFormat        = `%s COLLATE ` + sqlite.TimeCollation
)

var (
	textFormats = []string{
		`%[1]s`, `replace(%[1]s, '+00:00', '')`, `replace(%[1]s, ':00+00:00', '')`, `replace(%[1]s, ' 00:00:00+00:00', '')`, millisecondTextFormat,
	}
	allTextsFormat = strings.Join(textFormats, ", ")

	equalityOperators   = []string{"=", "==", "IS"}
	comparisonOperators = append([]string{"<", "<=", ">", ">=", "<>", "!=", "NOT", "BETWEEN", "IN"}, equalityOperators...)
)

type timeRewriter struct {
	tokenList

	// output has the new text of each token.
	output []string
	// indexedRows holds the row values that have their condition for an index.
	indexedRows map[tokenSpan]bool
}

// rewriteTimeComparisons takes a query of extractPlaceholders, and for each placeholder whether its argument is a time.
func rewriteTimeComparisons(query string, isTime []bool) string {
	r := timeRewriter{tokenList: newTokenList(query), indexedRows: map[tokenSpan]bool{}}
	timeIndexes := r.numberParameters(isTime)
	for _, token := range r.tokenList {
		r.output = append(r.output, token.text)
	}
	for _, index := range timeIndexes {
		if format := r.rewriteOperand(tokenSpan{index, index}); format != "" {
			replacement := " " + fmt.Sprintf(format, r.formatSpan(tokenSpan{index, index})) + " "
			r.output[index] = strings.Replace(r.output[index], r.tokenList[index].text, replacement, 1)
		}
	}
	var text strings.Builder
	copiedBytes := 0
	for index, token := range r.tokenList {
		text.WriteString(query[copiedBytes:token.offset])
		text.WriteString(r.output[index])
		copiedBytes = token.offset + len(token.text)
	}
	return text.String() + query[copiedBytes:]
}

// numberParameters returns the indexes of the tokens whose argument is a time.
func (r *timeRewriter) numberParameters(isTime []bool) (timeIndexes []int) {
	statementStart, parameterCount := 0, 0
	for index, token := range r.tokenList {
		if token.text == ";" {
			statementStart, parameterCount = statementStart+parameterCount, 0
		} else if token.text[0] == '?' {
			number := parameterCount + 1
			if token.text != "?" {
				number, _ = strconv.Atoi(token.text[1:]) // extractPlaceholders has written it.
			}
			r.tokenList[index].parameterNumber, parameterCount = number, max(parameterCount, number)
			if isTime[statementStart+number-1] {
				timeIndexes = append(timeIndexes, index)
			}
		}
	}
	return timeIndexes
}

// formatSpan returns a column or a parameter as a text that can be repeated in its statement.
func (r *timeRewriter) formatSpan(s tokenSpan) string {
	if number := r.tokenList[s.first].parameterNumber; number != 0 {
		return "?" + strconv.Itoa(number)
	}
	var text strings.Builder
	for _, token := range r.tokenList[s.first : s.last+1] {
		text.WriteString(token.text)
	}
	return text.String()
}

// rewriteOperand adds the index conditions for parameter. It returns the format that replaces it, or "" for none.
func (r *timeRewriter) rewriteOperand(parameter tokenSpan) (format string) {
	operand := r.extendOperand(parameter)
	previous, next := operand.first-1, operand.last+1
	isLeft, isRight := r.startsExpression(operand), r.endsExpression(operand)
	if operand == parameter && r.rewriteColumnComparison(parameter) {
		return ""
	}
	switch list, isElement := r.findList(operand); {
	case isElement && r.isAnyOf(list.first-1, "IN") && operand == parameter:
		return allTextsFormat
	case isElement && r.isAnyOf(list.first-1, "IN"):
		r.repeatRow(operand, parameter)
		return ""
	case isElement:
		return r.rewriteElement(list, parameter)
	case isRight && r.isAnyOf(previous, ">=", "<", "BETWEEN"), isLeft && r.isAnyOf(next, "<=", ">"):
		return leastTextFormat
	case isRight && r.isAnyOf(previous, "<=", ">", "AND"), isLeft && r.isAnyOf(next, ">=", "<"): // The AND is that of BETWEEN.
		return greatestTextFormat
	case r.isAnyOf(next, "IS", "NOT") && (r.isAnyOf(next+1, "NULL") || r.isAnyOf(next+2, "NULL")):
		return "" // A collation would spread to the enclosing expression.
	}
	if r.isCompared(operand) {
		return collatedFormat
	}
	return ""
}

// isCompared is also true for the value of an assignment, where a collation has no effect. FROM is that of IS DISTINCT FROM.
func (r *timeRewriter) isCompared(s tokenSpan) bool {
	return r.isAnyOf(s.first-1, comparisonOperators...) || r.isAnyOf(s.first-1, "AND", "FROM", "CASE", "WHEN") ||
		r.startsExpression(s) && r.isAnyOf(s.last+1, comparisonOperators...)
}

// rewriteColumnComparison makes a comparison of parameter with a column indexable, and reports whether that has replaced parameter.
func (r *timeRewriter) rewriteColumnComparison(parameter tokenSpan) (isReplaced bool) {
	step := -1
	if r.startsExpression(parameter) {
		step = 1
	}
	operator := parameter.first + step
	column, isColumn := r.findColumn(operator+step, step)
	comparison := tokenSpan{min(column.first, parameter.first), max(column.last, parameter.last)}
	switch {
	case !isColumn || !r.isIndexable(comparison):
		return false
	case step > 0 && r.isAnyOf(operator, "BETWEEN") && r.isAnyOf(column.last+1, "AND"):
		r.addIntervalCondition(parameter, column)
	case r.isAnyOf(operator, equalityOperators...):
		clear(r.output[comparison.first:comparison.last])
		r.output[comparison.last], isReplaced = " "+r.formatMembership(column, parameter), true
		if r.isAnyOf(operator, "IS") {
			r.addIndexCondition(comparison, r.formatSpan(column)+" NOTNULL")
		}
	}
	// With the same inclusive bound in both terms, SQLite derives one range from "x > ?1 OR x = ?1".
	canRecur, isGreater := !r.isAnyOf(parameter.first, "?"), r.isAnyOf(operator, ">") == (step < 0)
	for _, isLowerBound := range []bool{true, false} {
		if canRecur && (isReplaced || r.isAnyOf(operator, "<", ">") && isLowerBound == isGreater) {
			r.addIndexCondition(comparison, r.formatBound([]tokenSpan{column}, []tokenSpan{parameter}, isLowerBound))
		}
	}
	return isReplaced
}

// addIntervalCondition takes the operands of "parameter BETWEEN lower AND".
func (r *timeRewriter) addIntervalCondition(parameter, lower tokenSpan) {
	condition := r.formatBound([]tokenSpan{lower}, []tokenSpan{parameter}, false)
	upper, isColumn := r.findColumn(lower.last+2, 1)
	switch closing := r.getToken(upper.last + 1).closing; {
	case !isColumn:
		return
	case closing != 0: // It is the name of a function.
		upper.last = closing
	default:
		condition += " AND " + r.formatBound([]tokenSpan{upper}, []tokenSpan{parameter}, true)
	}
	r.addIndexCondition(tokenSpan{parameter.first, upper.last}, condition)
}

// rewriteElement is rewriteOperand for a parameter in a row value, among a function's arguments or in VALUES.
func (r *timeRewriter) rewriteElement(list, parameter tokenSpan) (format string) {
	if opening := r.tokenList[list.first].opening; r.isAnyOf(opening-1, "IN") && r.isAnyOf(opening+1, "(", "VALUES") {
		r.repeatRow(list, parameter)
	}
	if !r.isCompared(list) {
		return ""
	}
	operator, other := list.last+1, tokenSpan{list.last + 2, r.getToken(list.last + 2).closing}
	if r.isAnyOf(list.first-2, ")") && !r.startsExpression(list) {
		operator, other = list.first-1, tokenSpan{r.tokenList[list.first-2].opening, list.first - 2}
	}
	columns, values := r.listSimpleElements(other.first), r.listSimpleElements(list.first)
	comparison := tokenSpan{min(list.first, other.first), max(list.last, other.last)}
	switch index := slices.Index(values, parameter); {
	case index < 0 || index >= len(columns) || !r.isAnyOf(other.first, "("):
	case r.isAnyOf(operator, equalityOperators...):
		r.addIndexCondition(comparison, r.formatMembership(columns[index], parameter))
	case r.isAnyOf(operator, "<", "<=", ">", ">=") && !r.indexedRows[list]: // The elements after a time are not in the index's order.
		r.indexedRows[list] = true
		isLowerBound := r.isAnyOf(operator, ">", ">=") == (operator < list.first)
		r.addIndexCondition(comparison, r.formatBound(columns[:index+1], values[:index+1], isLowerBound))
	}
	return collatedFormat
}

// repeatRow adds a copy of row, an element of an IN list, for each other text of parameter.
func (r *timeRewriter) repeatRow(row, parameter tokenSpan) {
	values := r.listSimpleElements(row.first)
	index, texts := slices.Index(values, parameter), r.formatSpans(values)
	if index < 0 || !r.isAnyOf(row.first, "(") ||
		values[len(values)-1].last+1 != row.last || !r.isAnyOf(row.first-1, "(", ",", "VALUES") || !r.isAnyOf(row.last+1, ",", ")") {
		return
	}
	for _, format := range textFormats[1:] {
		texts[index] = fmt.Sprintf(format, r.formatSpan(parameter))
		r.output[row.last] += ", (" + strings.Join(texts, ", ") + ")"
	}
}

func (r *timeRewriter) formatSpans(spans []tokenSpan) (texts []string) {
	for _, s := range spans {
		texts = append(texts, r.formatSpan(s))
	}
	return texts
}

func (r *timeRewriter) formatMembership(column, parameter tokenSpan) string {
	return r.formatSpan(column) + " IN (" + fmt.Sprintf(allTextsFormat, r.formatSpan(parameter)) + ")"
}

// formatBound returns an inclusive comparison of columns with values, of which the last is a time.
func (r *timeRewriter) formatBound(columns, values []tokenSpan, isLowerBound bool) string {
	operator, format := "<=", greatestTextFormat
	if isLowerBound {
		operator, format = ">=", leastTextFormat
	}
	left, right := r.formatSpans(columns), r.formatSpans(values)
	right[len(right)-1] = fmt.Sprintf(format, right[len(right)-1])
	return "(" + strings.Join(left, ", ") + ") " + operator + " (" + strings.Join(right, ", ") + ")"
}

// isIndexable reports whether comparison is a whole term of a condition, which an assignment never is.
func (r *timeRewriter) isIndexable(comparison tokenSpan) bool {
	return r.isAnyOf(comparison.first-1, "(", "WHERE", "AND", "OR", "ON", "HAVING") && r.endsExpression(comparison)
}

// addIndexCondition takes a condition that comparison implies.
func (r *timeRewriter) addIndexCondition(comparison tokenSpan, condition string) {
	if r.isIndexable(comparison) {
		r.output[comparison.first] = "(" + r.output[comparison.first]
		r.output[comparison.last] += " AND " + condition + ")"
	}
}
