package database

import (
	"slices"
	"strings"
)

// A column whose default is CURRENT_TIMESTAMP holds two texts of a whole second: that of an argument, and that of datetime(argument).
// No single text equals both, so comparisons with such a column are rewritten to use each (journal/bug-c19-timestamp-comparison.md).
// All other columns keep their operators, since a rewrite can cost a query its index.

const selectTimestampColumns = `
	SELECT coalesce(group_concat(DISTINCT lower(info.name)), '') FROM sqlite_schema AS entry, pragma_table_info(entry.name, 'main') AS info
	WHERE entry.type = 'table' AND entry.rootpage > 0
		AND (info.dflt_value LIKE 'CURRENT_TIMESTAMP' OR info.dflt_value LIKE 'datetime(%' AND info.dflt_value NOT LIKE '%subsec%')`

// timestampColumns caches the result of selectTimestampColumns for one connection.
type timestampColumns struct {
	conn          *connection
	schemaVersion int64
	names         string
}

// getNames returns the lower-case names of the columns that SQLite fills with a time, separated by commas.
func (c *timestampColumns) getNames() (string, error) {
	schemaVersion, err := queryValue[int64](c.conn, "PRAGMA schema_version")
	if err != nil || schemaVersion == c.schemaVersion {
		return c.names, err
	}
	names, err := queryValue[string](c.conn, selectTimestampColumns)
	if err == nil {
		c.schemaVersion, c.names = schemaVersion, names
	}
	return names, err
}

// mirroredOperators has, for each supported operator, the one that takes its operands in the other order.
var mirroredOperators = map[string]string{"<": ">", "<=": ">=", ">": "<", ">=": "<=", "=": "=", "==": "=", "<>": "<>", "!=": "<>", "IS": "IS"}

// timestampComparison compares a column of timestampColumns with an argument that is a whole second.
type timestampComparison struct {
	// span covers the comparison. For IN it covers only the parameter.
	span           tokenSpan
	parameterIndex int
	// operator has the column as its left operand.
	operator, columnText string
	column               columnName
	isRowValue           bool
}

func (c timestampComparison) isEquality() bool {
	return slices.Contains(equalityOperators, c.operator)
}

// rewriteTimestampComparisons returns query with comparisons that accept both texts for the columns with columnNames. restorer undoes
// that in the name of a result column.
func rewriteTimestampComparisons(query string, args []any, columnNames []string) (rewritten string, restorer *strings.Replacer) {
	tokens := newTokenList(query)
	var comparisons []timestampComparison
	var parameterTexts []string
	for _, parameter := range tokens.findParameters(args, isWholeSecond) {
		comparison, isFound := tokens.findTimestampComparison(parameter.tokenIndex)
		isNested := len(comparisons) > 0 && comparison.span.first <= comparisons[len(comparisons)-1].span.last
		if isFound && !isNested && slices.Contains(columnNames, comparison.column.name) {
			comparisons, parameterTexts = append(comparisons, comparison), append(parameterTexts, parameter.repeatableText)
		}
	}
	var text strings.Builder
	var replacements []string
	copiedBytes := 0
	for index, comparison := range comparisons {
		hasCounterpart := comparison.operator != "IN" && slices.ContainsFunc(comparisons, func(other timestampComparison) bool {
			return other.isEquality() != comparison.isEquality() && other.column.mayEqual(comparison.column)
		})
		last, parameter := tokens[comparison.span.last], tokens[comparison.parameterIndex]
		start, end := tokens[comparison.span.first].offset, last.offset+len(last.text)
		replacement := comparison.format(parameterTexts[index], hasCounterpart, func(operand string) string {
			return query[start:parameter.offset] + " " + operand + " " + query[parameter.offset+len(parameter.text):end]
		})
		if replacement != "" {
			text.WriteString(query[copiedBytes:start] + replacement)
			copiedBytes, replacements = end, append(replacements, replacement, query[start:end])
		}
	}
	return text.String() + query[copiedBytes:], strings.NewReplacer(replacements...)
}

// format returns the new text of c, or "" to keep it. substitute returns its present text with another operand for the parameter.
// hasCounterpart says that the query has both an equality and a range on the column, as "x > ?1 OR x = ?1 AND id > ?2" does.
// chooseTimeTexts then leaves the range's text alone, and SQLite uses an index only if both terms share an inclusive bound.
func (c timestampComparison) format(parameter string, hasCounterpart bool, substitute func(operand string) string) string {
	short := "datetime(" + parameter + ")"
	lowerBound, upperBound := " AND "+c.columnText+" >= "+short, " AND "+c.columnText+" <= "+parameter
	bound := upperBound
	if c.operator[0] == '>' {
		bound = lowerBound
	}
	switch {
	case c.isRowValue:
		return "(" + substitute("iif("+c.columnText+" = "+short+", "+short+", "+parameter+")") + bound + ")"
	case c.operator == "IN":
		return parameter + ", " + short
	case c.operator == "<>":
		return "(" + substitute(parameter) + " AND " + substitute(short) + ")"
	case c.isEquality() && hasCounterpart:
		return "((" + substitute(parameter) + " OR " + substitute(short) + ")" + lowerBound + upperBound + ")"
	case c.isEquality():
		return "(" + substitute(parameter) + " OR " + substitute(short) + ")"
	case !hasCounterpart:
		return ""
	case c.operator == "<", c.operator == ">=":
		return "(" + substitute(short) + bound + ")"
	default:
		return "(" + substitute(parameter) + bound + ")"
	}
}

// findTimestampComparison recognizes, for the parameter at index, "x < ?", "? < x", "(x, ...) < (?, ...)" and "x IN (..., ?, ...)".
func (l tokenList) findTimestampComparison(index int) (timestampComparison, bool) {
	c := timestampComparison{parameterIndex: index}
	var column tokenSpan
	list, isElement := l.findList(tokenSpan{index, index})
	switch operator := list.first - 1; {
	case isElement && l.isAnyOf(operator, "IN"):
		if l.isAnyOf(operator-1, "NOT") {
			operator--
		}
		column = l.findColumnSpan(operator-1, -1)
		c.operator, c.span = "IN", tokenSpan{index, index}
		if !l.startsExpression(column) {
			return c, false
		}
	case isElement && index == list.first+1 && l.isAnyOf(index+1, ",") && l.isAnyOf(operator, "<", "<=", ">", ">=") && l.isAnyOf(operator-1, ")"):
		opening := l[operator-1].opening
		column = l.findColumnSpan(opening+1, 1)
		c.operator, c.span, c.isRowValue = l[operator].text, tokenSpan{opening, list.last}, true
		if opening < 0 || !l.isAnyOf(column.last+1, ",") {
			return c, false
		}
	case l.getMirroredOperator(index-1) != "":
		column = l.findColumnSpan(index-2, -1)
		c.operator, c.span = mirroredOperators[l.getMirroredOperator(index-1)], tokenSpan{column.first, index}
	default:
		column = l.findColumnSpan(index+2, 1)
		c.operator, c.span = l.getMirroredOperator(index+1), tokenSpan{index, column.last}
	}
	for _, token := range l[min(max(column.first, 0), len(l)):min(max(column.last+1, 0), len(l))] {
		c.columnText += token.text
	}
	c.column = l.getColumnName(column.last, -1)
	mayBeAssignment := c.operator == "=" && l.isAnyOf(c.span.first-1, ",")
	return c, c.operator != "" && c.column.name != "" && !mayBeAssignment && l.startsExpression(c.span) && l.endsExpression(c.span)
}

// getMirroredOperator returns "" unless the token at index is one of mirroredOperators.
func (l tokenList) getMirroredOperator(index int) string {
	return mirroredOperators[strings.ToUpper(l.getToken(index).text)]
}

// findColumnSpan returns the qualified name that extends from index in the direction step, which is 1 or -1.
func (l tokenList) findColumnSpan(index, step int) tokenSpan {
	end := index
	for l.isAnyOf(end+step, ".") && l.isName(end+2*step) {
		end += 2 * step
	}
	return tokenSpan{min(index, end), max(index, end)}
}
