package database

import (
	"iter"
	"strings"
)

// placeholder is one occurrence of a parameter in SQL text.
type placeholder struct {
	// name lacks its prefix, and is empty for a plain "?".
	name  string
	bound rangeBound
}

// rangeBound says how a comparison treats a stored text that is equal to its parameter.
type rangeBound uint8

const (
	noBound rangeBound = iota
	// lowerBound, as in "x >= ?" and "x < ?", treats it like a greater one.
	lowerBound
	// upperBound, as in "x <= ?" and "x > ?", treats it like a lesser one.
	upperBound
)

// extractPlaceholders replaces each parameter of query with "?". SQLite numbers parameters within one statement, and
// merges those whose numbers coincide there, so its own description of them does not suffice for a script.
func extractPlaceholders(query string) (string, []placeholder) {
	var text strings.Builder
	var placeholders []placeholder
	var previous [3]string // The latest token is first.
	copiedBytes := 0
	for start, token := range scanTokens(query) {
		switch {
		case token[0] == '?' || len(token) > 1 && strings.IndexByte(":@$#", token[0]) >= 0:
			placeholders = append(placeholders, placeholder{name: token[1:], bound: getBoundAfter(previous)})
			text.WriteString(query[copiedBytes:start])
			text.WriteByte('?')
			copiedBytes, token = start+len(token), "?"
		case previous[0] != "?":
		case token == "<=" || token == ">":
			placeholders[len(placeholders)-1].bound = lowerBound
		case token == ">=" || token == "<":
			placeholders[len(placeholders)-1].bound = upperBound
		}
		previous = [3]string{token, previous[0], previous[1]}
	}
	return text.String() + query[copiedBytes:], placeholders
}

func getBoundAfter(previous [3]string) rangeBound {
	switch {
	case previous[0] == ">=" || previous[0] == "<" || strings.EqualFold(previous[0], "BETWEEN"):
		return lowerBound
	case previous[0] == "<=" || previous[0] == ">" || strings.EqualFold(previous[0], "AND") && strings.EqualFold(previous[2], "BETWEEN"):
		return upperBound
	}
	return noBound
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
	case strings.IndexByte("<>=-", first) >= 0:
		return len(text) - len(strings.TrimLeft(text[1:], "<>=")), false
	case isIdentifierRune(rune(first)) || strings.IndexByte(":@#", first) >= 0:
		return len(text) - len(strings.TrimLeftFunc(text[1:], isIdentifierRune)), false
	}
	return 1, text[0] <= ' '
}

func isIdentifierRune(r rune) bool {
	return r >= 0x80 || r == '_' || r == '$' || '0' <= r && r <= '9' || 'a' <= r && r <= 'z' || 'A' <= r && r <= 'Z'
}
