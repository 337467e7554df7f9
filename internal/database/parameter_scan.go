package database

import (
	"iter"
	"slices"
	"strconv"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// placeholder is a parameter of one statement, as SQLite sees it.
type placeholder struct {
	// name lacks its prefix, and is empty for a plain "?".
	name string
	// token is the parameter as the query spells it.
	token    string
	timeText timeText
}

func isParameterToken(token string) bool {
	return token[0] == '?' || len(token) > 1 && strings.IndexByte(":@$#", token[0]) >= 0
}

// extractPlaceholders numbers the parameters of each statement of query consecutively. SQLite
// merges those whose original numbers coincide in a statement, so its own description of them does not suffice for a script.
// A parameter gets one number for each of its timeTexts, which is the result of chooseTimeTexts.
func extractPlaceholders(query string, timeTexts map[int]timeText) (string, []placeholder) {
	var text strings.Builder
	var placeholders []placeholder
	copiedBytes, statementStart, numbers := 0, 0, map[placeholder]int{}
	for start, token := range scanTokens(query) {
		switch {
		case isParameterToken(token):
			text.WriteString(query[copiedBytes:start])
			text.WriteByte('?')
			copiedBytes = start + len(token)
			current := placeholder{name: token[1:], timeText: timeTexts[start]}
			if current.name == "" || numbers[current] == 0 {
				placeholders = append(placeholders, placeholder{current.name, token, current.timeText})
				numbers[current] = len(placeholders) - statementStart
			}
			if current.name != "" { // SQLite compares expressions by their text, and limits the number of distinct parameters.
				text.WriteString(strconv.Itoa(numbers[current]))
			}
		case token == ";" && len(numbers) > 0: // A trigger's body has no parameters.
			statementStart, numbers = len(placeholders), map[placeholder]int{}
		}
	}
	return text.String() + query[copiedBytes:], placeholders
}

// checkColumnReferences fails if query refers to a column of a subquery by an expression that differs in renumbered, which is the
// result of extractPlaceholders. SQLite names a column without an alias by its text, so it would select another one.
func checkColumnReferences(query, renumbered string) error {
	if query == renumbered || !strings.ContainsAny(query, "\"`[") {
		return nil
	}
	tokens, isAlias := newTokenList(query), map[string]bool{}
	var names []string
	for index, token := range tokens {
		if strings.IndexByte("\"`[", token.text[0]) >= 0 && len(token.text) > 2 && strings.ContainsAny(token.text, "?:@$#") {
			name := token.text[1 : len(token.text)-1]
			names, isAlias[name] = append(names, name), isAlias[name] || tokens.isAnyOf(index-1, "AS")
		}
	}
	slices.Sort(names)
	if names = slices.DeleteFunc(slices.Compact(names), func(name string) bool { return isAlias[name] }); len(names) == 0 {
		return nil
	}
	renumberedTokens := newTokenList(renumbered)
	for index, token := range tokens {
		if !tokens.isAnyOf(index-1, "SELECT", "DISTINCT", "ALL", ",") || token.opening < 0 || !tokens.isAnyOf(token.opening+1, "SELECT", "WITH") {
			continue
		}
		for _, name := range names {
			rest, isPrefix := strings.CutPrefix(query[token.offset:], name)
			isWhole := isPrefix && strings.IndexFunc(rest, isIdentifierRune) != 0
			if isWhole && !strings.HasPrefix(renumbered[renumberedTokens.getToken(index).offset:], name) {
				return base.Errorf(base.CodeInvalidArgument, "the query refers to the column %q by the text of a parameter; name that column with AS", name)
			}
		}
	}
	return nil
}

// getColumnNames returns the names of the result columns. SQLite names one without an alias by its text, so this undoes extractPlaceholders there.
func (s statement) getColumnNames() []string {
	names := s.GetColumnNames()
	for index, name := range names {
		if !strings.Contains(name, "?") || !s.isExpressionText(name) {
			continue
		}
		var text strings.Builder
		copiedBytes := 0
		for start, token := range scanTokens(name) {
			if number, _ := strconv.Atoi(token[1:]); token[0] == '?' && number > 0 && number <= len(s.parameters) {
				text.WriteString(name[copiedBytes:start] + s.parameters[number-1].token)
				copiedBytes = start + len(token)
			}
		}
		names[index] = text.String() + name[copiedBytes:]
	}
	return names
}

// isExpressionText reports whether the statement contains name as an expression, and not as a quoted identifier.
func (s statement) isExpressionText(name string) (isFound bool) {
	for start, token := range scanTokens(s.text) {
		if strings.IndexByte("\"'`[", token[0]) >= 0 && len(token) == len(name)+2 && strings.HasPrefix(token[1:], name) {
			return false
		}
		isFound = isFound || strings.HasPrefix(s.text[start:], name)
	}
	return isFound
}

// scanTokens yields the offset and the text of each token of query that is neither white space nor a comment.
func scanTokens(query string) iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		for start := 0; start < len(query); {
			length, isBlank := measureToken(query[start:])
			if !isBlank && !yield(start, query[start:start+length]) {
				return
			}
			start += length
		}
	}
}

// measureToken returns the length of the token that text starts with. A doubled quote starts another token.
func measureToken(text string) (length int, isBlank bool) {
	measureUntil := func(prefixBytes int, terminator string) int {
		_, rest, _ := strings.Cut(text[prefixBytes:], terminator)
		return len(text) - len(rest)
	}
	switch first := text[0]; {
	case strings.HasPrefix(text, "\ufeff"):
		return len("\ufeff"), true
	case strings.HasPrefix(text, "--"):
		return measureUntil(2, "\n"), true
	case strings.HasPrefix(text, "/*"):
		return measureUntil(2, "*/"), true
	case first == '\'' || first == '"' || first == '`':
		return measureUntil(1, text[:1]), false
	case first == '[':
		return measureUntil(1, "]"), false
	case first == '?':
		return len(text) - len(strings.TrimLeft(text[1:], "0123456789")), false
	case strings.IndexByte("<>=!-", first) >= 0:
		return len(text) - len(strings.TrimLeft(text[1:], "<>=")), false
	case isIdentifierRune(rune(first)) || strings.IndexByte(":@#", first) >= 0:
		rest := strings.TrimLeftFunc(text[1:], isIdentifierRune)
		for strings.HasPrefix(rest, "::") { // SQLite takes that for a part of a parameter's name.
			rest = strings.TrimLeftFunc(rest[2:], isIdentifierRune)
		}
		return len(text) - len(rest), false
	}
	return 1, text[0] <= ' '
}

func isIdentifierRune(r rune) bool {
	return r >= 0x80 || r == '_' || r == '$' || '0' <= r && r <= '9' || 'a' <= r && r <= 'z' || 'A' <= r && r <= 'Z'
}
