package main

import (
	"bufio"
	"context"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/gulmarfreight/callkernel/internal/servicewide"
)

const (
	instanceColumn = "instance"
	// maxColumnWidth keeps one long value from padding every row. No value is shortened.
	maxColumnWidth = 60
)

// listColumnNames returns the instance column and those of rows. A repeated name gets a suffix such as ":2".
func listColumnNames(rows *servicewide.Rows) []string {
	names := []string{instanceColumn}
	for _, column := range rows.Columns {
		name := column
		for number := 2; slices.Contains(names, name); number++ {
			name = column + ":" + strconv.Itoa(number)
		}
		names = append(names, name)
	}
	return names
}

// scanCells is rows.Scan with the instance as the first value. With hasHeader, the first row has the names of the columns.
func scanCells(ctx context.Context, rows *servicewide.Rows, hasHeader bool, visit func(cells []any) error) error {
	var cells []any
	for _, name := range listColumnNames(rows) {
		cells = append(cells, name)
	}
	if hasHeader {
		if err := visit(cells); err != nil {
			return err
		}
	}
	return rows.Scan(ctx, func(instance string, values []any) error {
		cells[0] = instance
		copy(cells[1:], values)
		return visit(cells)
	})
}

// appendNumber appends an int64, or the shortest text that reads back as the same float64 and not as an integer.
func appendNumber(line []byte, value any) []byte {
	number, isReal := value.(float64)
	magnitude := math.Abs(number)
	switch {
	case !isReal:
		return strconv.AppendInt(line, value.(int64), 10)
	case math.IsInf(number, 1): // SQLite writes it so, and JSON has no literal for it.
		return append(line, "9e999"...)
	case math.IsInf(number, -1):
		return append(line, "-9e999"...)
	case magnitude != 0 && (magnitude < 1e-6 || magnitude >= 1e15):
		return strconv.AppendFloat(line, number, 'e', -1, 64)
	case number == math.Trunc(number):
		return strconv.AppendFloat(line, number, 'f', 1, 64)
	}
	return strconv.AppendFloat(line, number, 'f', -1, 64)
}

func writeTable(ctx context.Context, output *bufio.Writer, rows *servicewide.Rows) error {
	widths := make([]int, 1+len(rows.Columns))
	var line []byte
	if err := scanCells(ctx, rows, true, func(cells []any) error {
		for index, cell := range cells {
			line = appendTableCell(line[:0], cell)
			widths[index] = max(widths[index], min(utf8.RuneCount(line), maxColumnWidth))
		}
		return nil
	}); err != nil {
		return err
	}
	spaces := strings.Repeat(" ", maxColumnWidth+2)
	return scanCells(ctx, rows, true, func(cells []any) error {
		line = line[:0]
		for index, cell := range cells {
			start := len(line)
			if line = appendTableCell(line, cell); index < len(cells)-1 {
				line = append(line, spaces[:2+max(0, widths[index]-utf8.RuneCount(line[start:]))]...)
			}
		}
		_, err := output.Write(append(line, '\n'))
		return err
	})
}

func appendTableCell(line []byte, cell any) []byte {
	switch value := cell.(type) {
	case nil:
		return append(line, "NULL"...)
	case []byte:
		return append(hex.AppendEncode(append(line, "x'"...), value), '\'')
	case string:
		if needsQuotes(value) {
			return strconv.AppendQuoteToGraphic(line, value)
		}
		return append(line, value...)
	}
	return appendNumber(line, cell)
}

// needsQuotes reports whether text would look like another value in a table, or could control the terminal.
func needsQuotes(text string) bool {
	return text == "" || text == "NULL" || text[0] == '"' || strings.HasPrefix(text, "x'") || strings.TrimSpace(text) != text ||
		strings.ContainsFunc(text[countPlainBytes(text):], func(character rune) bool {
			return character == utf8.RuneError || !unicode.IsGraphic(character)
		})
}

// countPlainBytes returns the length of the prefix of text that no format escapes. Most text is only that, and needs no table lookups.
func countPlainBytes(text string) int {
	for index := range len(text) {
		if character := text[index]; character < ' ' || character > '~' || character == '"' || character == '\\' {
			return index
		}
	}
	return len(text)
}

// csvFormat has the settings of --csv.
type csvFormat struct {
	// escapesText keeps a text from controlling the terminal.
	escapesText bool
}

// writeCSV quotes text and nothing else, so that it differs from NULL, which is empty, from numbers and from blobs. encoding/csv cannot do that.
func (f csvFormat) writeCSV(ctx context.Context, output *bufio.Writer, rows *servicewide.Rows) error {
	var line []byte
	return scanCells(ctx, rows, true, func(cells []any) error {
		line = line[:0]
		for _, cell := range cells {
			switch value := cell.(type) {
			case nil:
			case []byte:
				line = hex.AppendEncode(append(line, `\x`...), value)
			case string:
				if f.escapesText {
					value = escapeText(value)
				}
				line = append(append(append(line, '"'), strings.ReplaceAll(value, `"`, `""`)...), '"')
			default:
				line = appendNumber(line, cell)
			}
			line = append(line, ',')
		}
		line[len(line)-1] = '\n'
		_, err := output.Write(line)
		return err
	})
}

// writeJSONRows writes an array with one object in each line.
func writeJSONRows(ctx context.Context, output *bufio.Writer, rows *servicewide.Rows) error {
	var keys [][]byte
	for _, name := range listColumnNames(rows) {
		keys = append(keys, append(appendJSONString(nil, name), ':'))
	}
	var line []byte
	separator := "[\n{"
	err := scanCells(ctx, rows, false, func(cells []any) error {
		line, separator = append(line[:0], separator...), ",\n{"
		for index, cell := range cells {
			line = append(appendJSONValue(append(line, keys[index]...), cell), ',')
		}
		line[len(line)-1] = '}'
		_, err := output.Write(line)
		return err
	})
	if err == nil && line == nil {
		_, err = output.WriteString("[]\n")
	} else if err == nil {
		_, err = output.WriteString("\n]\n")
	}
	return err
}

func appendJSONValue(line []byte, cell any) []byte {
	switch value := cell.(type) {
	case nil:
		return append(line, "null"...)
	case []byte:
		return append(base64.StdEncoding.AppendEncode(append(line, `{"blob_base64":"`...), value), `"}`...)
	case string:
		if !utf8.ValidString(value) {
			return append(base64.StdEncoding.AppendEncode(append(line, `{"text_base64":"`...), []byte(value)), `"}`...)
		}
		return appendJSONString(line, value)
	}
	return appendNumber(line, cell)
}

// appendJSONString escapes the same characters as writeJSON.
func appendJSONString(line []byte, text string) []byte {
	plainBytes := countPlainBytes(text)
	line = append(append(line, '"'), text[:plainBytes]...)
	for _, character := range text[plainBytes:] {
		switch {
		case character == '"' || character == '\\':
			line = append(line, '\\', byte(character))
		case unicode.IsGraphic(character):
			line = utf8.AppendRune(line, character)
		default:
			line = appendJSONEscape(line, character)
		}
	}
	return append(line, '"')
}

func appendJSONEscape(line []byte, character rune) []byte {
	for _, unit := range utf16.AppendRune(nil, character) {
		line = fmt.Appendf(line, `\u%04x`, unit)
	}
	return line
}
