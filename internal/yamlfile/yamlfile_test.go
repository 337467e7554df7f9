package yamlfile

import (
	"errors"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type settings struct {
	Count   int           `yaml:"count"`
	Timeout time.Duration `yaml:"timeout"`
	Items   []struct {
		Name string `yaml:"name"`
		Size int    `yaml:"size"`
	} `yaml:"items"`
}

func TestEquivalentSpellings(t *testing.T) {
	for _, text := range []string{
		"count: 3", "\ufeffcount: 3\r\n", "---\ncount: 3\n---\n", "---\n# comment\n---\ncount: 3", "{\n\t\"count\": 3\n}",
		"\xff\xfec\x00o\x00u\x00n\x00t\x00:\x00 \x003\x00",
	} {
		decoded := settings{Timeout: time.Second}
		_, err := Decode("a.yaml", []byte(text), &decoded)
		require.NoError(t, err, "%q", text)
		require.Equal(t, settings{Count: 3, Timeout: time.Second}, decoded)
	}
}

func TestErrorsNameLineAndCause(t *testing.T) {
	for text, expected := range map[string]string{
		"":                        ":1: the file is empty",
		"# comment\n---\n":        ":1: the file is empty",
		"count: 1\n---\ncount: 2": ":2: a second document starts here; expected only one",
		"count: 1\ncuont: 2":      `:2: unknown key "cuont"`,
		"a: 1\nb: 2":              `:1: unknown key "a" (the first of 2 errors)`,
		"count: 1\ncount: 2":      `:2: mapping key "count" already defined at line 1`,
		"count: many":             ":1: expected int, found str `many`",
		"timeout: 5":              ":1: expected a duration such as 250ms or 10s, found int `5`",
		"items:\n  name: a":       ":2: expected a list, found a mapping",
		"- count: 1":              `:1: expected a mapping ("key: value"), found a list`,
		"items:\n\t- name: a":     ":2: a tab in the indentation, or unquoted text that starts with @, % or a backtick",
		"count: 1: 2":             ":1: unexpected colon; check the indentation, and that a plain space follows each key here and on the previous line",

		strings.Repeat("#", maxFileBytes+1): ": the file exceeds the limit of 16777216 bytes",
	} {
		_, err := Decode("a.yaml", []byte(text), new(settings))
		require.EqualError(t, err, "invalid_argument: a.yaml"+expected)
	}
}

func TestWrapErrorFindsLine(t *testing.T) {
	file, err := Decode("a.yaml", []byte("count: 1\nitems:\n- name: a\n-\n- name: b\n  size: 2"), new(settings))
	require.NoError(t, err)
	cause := errors.New("too small")
	require.EqualError(t, file.WrapError(cause, "items", 1, "size"), "invalid_argument: a.yaml:6: too small")
	require.ErrorContains(t, file.WrapError(cause, "items", 0, "size"), "a.yaml:3:")
	require.ErrorContains(t, file.WrapError(cause, "timeout"), "a.yaml:1:")
}

func TestMissingFile(t *testing.T) {
	_, err := Load(filepath.Join(t.TempDir(), "missing.yaml"), new(settings))
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestValueIsNotMisread(t *testing.T) {
	for text, expected := range map[string]string{
		"count: 016":                         ":1: key \"count\" has `016`, which YAML reads as an octal number",
		"count: +0_16":                       ":1: key \"count\" has `+0_16`, which YAML reads as an octal number",
		"count: 1.024":                       ":1: key \"count\" needs an integer in plain digits, found `1.024`",
		`{"count": 1.000}`:                   ":1: key \"count\" needs an integer in plain digits, found `1.000`",
		"count:\ntimeout: 1s":                `:1: key "count" has no value`,
		"timeout: null":                      `:1: key "timeout" has no value`,
		"items:\n- size: 1\n  name: ~":       `:3: key "name" has no value`,
		"items:\n- {name: &a 010, size: *a}": ":2: key \"size\" has `010`",
		"items:\n- <<: [{size: 2.5}]":        ":2: key \"size\" needs an integer",
		"c\x00o\x00":                         ": the text has NUL characters",
	} {
		_, err := Decode("a.yaml", []byte(text), new(settings))
		require.ErrorContains(t, err, "a.yaml"+expected, "%q", text)
	}
	for _, text := range []string{
		"count: 0", "count: -10", "count: 1_024", "items:\n# none", "items:\n- name: 016", `items: [{name: ""}]`, "timeout: 05s",
	} {
		_, err := Decode("a.yaml", []byte(text), new(settings))
		require.NoError(t, err, "%q", text)
	}
}

// textLength is a number that parses its own text.
type textLength int

func (l *textLength) UnmarshalText(text []byte) error {
	*l = textLength(len(text))
	return nil
}

func TestTextUnmarshalerGetsDigitsAsWritten(t *testing.T) {
	var lengths []textLength
	_, err := Decode("a.yaml", []byte("[0016, 1e10]"), &lengths)
	require.NoError(t, err)
	require.Equal(t, []textLength{4, 4}, lengths)
}
