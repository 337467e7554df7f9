package database

// One time can have several stored texts: those of CURRENT_TIMESTAMP and CURRENT_DATE, a fraction of ".000", and a suffixedTime. A time
// argument that bounds a range is bound as the least or the greatest of them. The statement keeps its operators, and so its query plan
// (journal/bugs/c19-timestamp-comparison.md).

// timeText selects one of the texts of a time.
type timeText uint8

const (
	storedText timeText = iota
	leastText
	greatestText
	// matchingText is storedText, or the date of a midnight if the statement compares it with that date (time_dates.go).
	matchingText
)

var equalityOperators = []string{"=", "==", "IS", "<>", "!="}

// timeComparison has a time argument as one operand.
type timeComparison struct {
	// column is the other operand, or zero if that is no column.
	column columnName
	// text is storedText for an equality, since no text equals all others.
	text timeText
}

// chooseTimeTexts returns the text for each parameter of query that bounds a range with a time, by its offset.
func chooseTimeTexts(query string, args []any) map[int]timeText {
	tokens := newTokenList(query)
	comparisons, equalityColumns := map[int]timeComparison{}, columnSet{}
	texts := map[int]timeText{}
	for _, index := range tokens.findTimeParameters(args) {
		operand := tokens.extendOperand(tokenSpan{index, index})
		switch comparison, isFound := tokens.findTimeComparison(operand); {
		case !isFound && tokens.isComparedInBothDirections(operand):
			texts[tokens[index].offset] = matchingText
		case isFound && comparison.text == storedText:
			equalityColumns.add(comparison.column)
		case isFound:
			comparisons[tokens[index].offset] = comparison
		}
	}
	for offset, comparison := range comparisons {
		if !equalityColumns.mayContain(comparison.column) { // "x < ?1 OR x = ?1" would omit the rows that have a shorter text.
			texts[offset] = comparison.text
		}
	}
	return texts
}

// findTimeParameters returns the indexes of the tokens whose argument is a time.
func (l tokenList) findTimeParameters(args []any) (timeIndexes []int) {
	var indexes []int
	var placeholders []placeholder
	for index, token := range l {
		if isParameterToken(token.text) {
			indexes, placeholders = append(indexes, index), append(placeholders, placeholder{name: token.text[1:]})
		}
	}
	for index, isTime := range findTimePlaceholders(placeholders, args) {
		if isTime {
			timeIndexes = append(timeIndexes, indexes[index])
		}
	}
	return timeIndexes
}

func (l tokenList) findTimeComparison(operand tokenSpan) (_ timeComparison, isFound bool) {
	if operator := operand.first - 1; l.endsExpression(operand) {
		switch column := l.getColumnName(operator-1, -1); {
		case l.isAnyOf(operator, ">=", "<", "BETWEEN"):
			return timeComparison{column, leastText}, true
		case l.isAnyOf(operator, "<=", ">", "AND"): // The AND is that of BETWEEN.
			return timeComparison{column, greatestText}, true
		case l.isAnyOf(operator, equalityOperators...):
			return timeComparison{column, storedText}, !l.isAnyOf(operator-2, "SET", ",")
		}
	}
	if operator := operand.last + 1; l.startsExpression(operand) {
		switch column := l.getColumnName(operator+1, 1); {
		case l.isAnyOf(operator, "<=", ">"):
			return timeComparison{column, leastText}, true
		case l.isAnyOf(operator, ">=", "<"):
			return timeComparison{column, greatestText}, true
		case l.isAnyOf(operator, equalityOperators...):
			return timeComparison{column, storedText}, true
		}
	}
	return timeComparison{}, false
}
