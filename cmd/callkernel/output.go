package main

import (
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"
)

// printResult prints value with --json, and otherwise calls printText.
func (c *cli) printResult(value any, printText func(*printer)) error {
	if c.isJSON {
		return writeJSON(c.stdout, value)
	}
	var text strings.Builder
	output := &printer{tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)}
	printText(output)
	if err := output.writer.Flush(); err != nil {
		return err
	}
	_, err := io.WriteString(c.stdout, text.String())
	return err
}

// printNotice prints one escaped line to stderr.
func (c *cli) printNotice(format string, args ...any) {
	fmt.Fprintln(c.stderr, escapeText(fmt.Sprintf(format, args...)))
}

// printer writes text for a terminal. It escapes every control character, so stored text cannot
// move the cursor or forge a row.
type printer struct{ writer *tabwriter.Writer }

// printRow prints cells, aligned with those of the adjacent rows. An empty cell prints as "-".
func (p *printer) printRow(cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = escapeText(fmt.Sprint(cell))
		if texts[index] == "" {
			texts[index] = "-"
		}
	}
	fmt.Fprintln(p.writer, strings.Join(texts, "\t"))
}

// printLine prints one line, which ends the current table.
func (p *printer) printLine(format string, args ...any) {
	fmt.Fprintln(p.writer, escapeText(fmt.Sprintf(format, args...)))
}

// escapeText replaces each non-printable character with its Go escape sequence, and each invalid
// byte with U+FFFD.
func escapeText(text string) string {
	var escaped strings.Builder
	for _, character := range text {
		if unicode.IsGraphic(character) {
			escaped.WriteRune(character)
		} else {
			escaped.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		}
	}
	return escaped.String()
}

// writeJSON also escapes DEL, C1 controls and bidirectional overrides, which encoding/json keeps.
func writeJSON(output io.Writer, value any) error {
	encoded, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	var escaped strings.Builder
	for _, character := range string(encoded) {
		if character == '\n' || unicode.IsGraphic(character) {
			escaped.WriteRune(character)
			continue
		}
		escaped.Write(appendJSONEscape(nil, character))
	}
	_, err = fmt.Fprintln(output, escaped.String())
	return err
}
