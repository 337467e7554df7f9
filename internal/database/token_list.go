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
	// opening is the index of the innermost "(" before the token that is still open, or -1. closing is set for a "(" that has a ")",
	// and for a CASE that has an END.
	opening, closing int
	// enclosingCase is the index of the innermost CASE before the token that is still open, or -1.
	enclosingCase int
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
	opening, enclosingCase := -1, -1
	for offset, text := range scanTokens(query) {
		tokens = append(tokens, sqlToken{offset: offset, text: text, opening: opening, enclosingCase: enclosingCase})
		switch index := len(tokens) - 1; {
		case text == "(":
			opening = index
		case text == ")" && opening >= 0:
			tokens[opening].closing, opening = index, tokens[opening].opening
		case strings.EqualFold(text, "CASE"):
			enclosingCase = index
		case strings.EqualFold(text, "END") && enclosingCase >= 0:
			tokens[enclosingCase].closing, enclosingCase = index, tokens[enclosingCase].enclosingCase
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
		if first := l[s.first].enclosingCase; l.getToken(first).closing != 0 {
			return l.extendOperand(tokenSpan{first, l[first].closing})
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

// columnName is in lower case. Its table is empty if the name has no qualifier.
type columnName struct{ table, name string }

// columnSet has the qualifiers of each column name.
type columnSet map[string]map[string]bool

func (s columnSet) add(column columnName) {
	if s[column.name] == nil {
		s[column.name] = map[string]bool{}
	}
	s[column.name][column.table] = true
}

// mayContain reports whether column and a name of s can denote one column.
func (s columnSet) mayContain(column columnName) bool {
	tables := s[column.name]
	return tables[column.table] || tables[""] || column.table == "" && len(tables) > 0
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
