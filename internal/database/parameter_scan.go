package database

import (
	"iter"
	"strings"
)

// placeholder is one occurrence of a parameter in SQL text.
type placeholder struct {
	// name lacks its prefix, and is empty for a plain "?".
	name string
	// isLowerBound says that a comparison treats an equal value like a greater one, as in "x >= ?" and "x < ?".
	isLowerBound bool
}

// extractPlaceholders replaces each parameter of query with "?". SQLite numbers parameters within one statement, and
// merges those whose numbers coincide there, so its own description of them does not suffice for a script.
func extractPlaceholders(query string) (string, []placeholder) {
	var text strings.Builder
	var placeholders []placeholder
	var previous string
	copiedBytes := 0
	for start, token := range scanTokens(query) {
		switch {
		case token[0] == '?' || len(token) > 1 && strings.IndexByte(":@$#", token[0]) >= 0:
			isLowerBound := previous == ">=" || previous == "<" || strings.EqualFold(previous, "BETWEEN")
			placeholders = append(placeholders, placeholder{name: token[1:], isLowerBound: isLowerBound})
			text.WriteString(query[copiedBytes:start])
			text.WriteByte('?')
			copiedBytes, token = start+len(token), "?"
		case previous == "?" && (token == "<=" || token == ">"):
			placeholders[len(placeholders)-1].isLowerBound = true
		}
		previous = token
	}
	return text.String() + query[copiedBytes:], placeholders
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
