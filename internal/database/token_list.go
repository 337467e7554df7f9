package database

import (
	"slices"
	"strings"
)

// tokenList finds the operands of an SQL text, without a full parse.
type tokenList []sqlToken

type sqlToken struct {
	offset int
	text   string
	// opening is the index of the innermost "(" before the token that is still open, or -1. closing is set for a "(" that has a ")".
	opening, closing int
}

// tokenSpan holds inclusive indexes of a tokenList.
type tokenSpan struct{ first, last int }

// operatorKeywords continue an expression after an operand, at a higher precedence than AND.
var operatorKeywords = []string{"IS", "NOT", "IN", "BETWEEN", "LIKE", "GLOB", "MATCH", "REGEXP", "COLLATE", "ISNULL", "NOTNULL", "ESCAPE"}

// expressionPrefixes precede an expression without being part of it.
var expressionPrefixes = []string{
	"(", ",", "WHERE", "AND", "OR", "ON", "NOT", "CASE", "WHEN", "THEN", "ELSE", "HAVING", "SELECT", "DISTINCT", "ALL", "BY", "RETURNING",
}

func newTokenList(query string) (tokens tokenList) {
	opening := -1
	for offset, text := range scanTokens(query) {
		tokens = append(tokens, sqlToken{offset: offset, text: text, opening: opening})
		if index := len(tokens) - 1; text == "(" {
			opening = index
		} else if text == ")" && opening >= 0 {
			tokens[opening].closing, opening = index, tokens[opening].opening
		}
	}
	return tokens
}

// getToken returns a token without text for an index outside l.
func (l tokenList) getToken(index int) sqlToken {
	if index < 0 || index >= len(l) {
		return sqlToken{opening: -1}
	}
	return l[index]
}

func (l tokenList) isAnyOf(index int, texts ...string) bool {
	return slices.ContainsFunc(texts, func(text string) bool { return strings.EqualFold(l.getToken(index).text, text) })
}

func (l tokenList) isName(index int) bool {
	text := l.getToken(index).text
	return text != "" && (isIdentifierRune(rune(text[0])) || strings.IndexByte("\"`[", text[0]) >= 0)
}

// startsExpression reports whether no operator before s takes s as its operand. endsExpression is the same for one after s.
func (l tokenList) startsExpression(s tokenSpan) bool {
	return l.isAnyOf(s.first-1, expressionPrefixes...) && (!l.isAnyOf(s.first-2, "IS") || !l.isAnyOf(s.first-1, "NOT"))
}

func (l tokenList) endsExpression(s tokenSpan) bool {
	return l.isAnyOf(s.last+1, "", ")", ",", ";") || l.isName(s.last+1) && !l.isAnyOf(s.last+1, operatorKeywords...)
}

// findList returns the parentheses of which s is a whole element.
func (l tokenList) findList(s tokenSpan) (_ tokenSpan, isFound bool) {
	opening := l[s.first].opening
	list := tokenSpan{opening, l.getToken(opening).closing}
	return list, list.last != 0 && l.isAnyOf(s.first-1, "(", ",") && l.isAnyOf(s.last+1, ")", ",") && !l.isAnyOf(opening+1, "SELECT", "WITH", "VALUES")
}

// extendOperand adds to s the enclosing parentheses, a CASE of which it is a result, and the calls of functions that return one of their arguments.
func (l tokenList) extendOperand(s tokenSpan) tokenSpan {
	list, isFound := l.findList(s)
	switch previous := list.first - 1; {
	case l.isAnyOf(s.first-1, "THEN", "ELSE") && l.isAnyOf(s.last+1, "WHEN", "ELSE", "END"):
		if whole := (tokenSpan{l.findCaseLimit(s.first-1, -1), l.findCaseLimit(s.last+1, 1)}); whole.first >= 0 && whole.last < len(l) {
			return l.extendOperand(whole)
		}
	case !isFound:
	case l.isAnyOf(previous, "coalesce", "ifnull", "iif", "if", "min", "max"):
		return l.extendOperand(tokenSpan{previous, list.last})
	case list == tokenSpan{s.first - 1, s.last + 1} &&
		(!l.isName(previous) || l.isAnyOf(previous, expressionPrefixes...) || l.isAnyOf(previous, "BETWEEN", "IS")):
		return l.extendOperand(list)
	}
	return s
}

// findCaseLimit returns the enclosing CASE for step -1, and its END for step 1. If there is none, the result is outside l.
func (l tokenList) findCaseLimit(index, step int) int {
	for depth := 0; index >= 0 && index < len(l); index += step {
		if l.isAnyOf(index, "CASE") {
			depth += step
		} else if l.isAnyOf(index, "END") {
			depth -= step
		}
		if depth < 0 {
			break
		}
	}
	return index
}

// columnName is in lower case. Its table is empty if the name has no qualifier.
type columnName struct{ table, name string }

// mayEqual reports whether both names can denote one column.
func (c columnName) mayEqual(other columnName) bool {
	return c.name == other.name && (c.table == other.table || c.table == "" || other.table == "")
}

// getColumnName returns the qualified name that extends from index in the direction step, which is 1 or -1. It is zero for any other operand.
func (l tokenList) getColumnName(index, step int) (column columnName) {
	for step > 0 && l.isAnyOf(index+1, ".") {
		index += 2
	}
	if !l.isName(index) || l.isAnyOf(index+1, "(") {
		return column
	}
	getName := func(index int) string { return strings.ToLower(strings.Trim(l[index].text, "\"`[]")) }
	if column.name = getName(index); l.isAnyOf(index-1, ".") && l.isName(index-2) {
		column.table = getName(index - 2)
	}
	return column
}
