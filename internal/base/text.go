package base

import "strings"

// ShortenText returns at most maxBytes of text. It keeps the start and the end, where an error has its subject and its cause.
func ShortenText(text string, maxBytes int) string {
	const ellipsis = " ... "
	if len(text) <= maxBytes {
		return text
	}
	keptBytes := (maxBytes - len(ellipsis)) / 2
	return strings.ToValidUTF8(text[:keptBytes]+ellipsis+text[len(text)-keptBytes:], "")
}
