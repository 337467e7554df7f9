package jsoncodec

import (
	"bytes"
	"encoding/json"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type (
	namedText     string
	upperCaseText string
	omittedText   string
	textHolder    struct {
		At    time.Time
		Other string
		Text  namedText `json:"text,omitempty"`
		Data  []byte
		Next  *textHolder
	}
)

func (text *upperCaseText) MarshalText() ([]byte, error) { return bytes.ToUpper([]byte(*text)), nil }

func (text omittedText) IsZero() bool { return len(text) >= minLargeTextBytes }

func TestLargeTextIsEncodedAsByStandardLibrary(t *testing.T) {
	text := strings.Repeat("Zürich <1> \"a\"\n", minLargeTextBytes/16)
	for name, tested := range map[string]struct {
		value      any
		isReplaced bool
	}{
		"string":                 {text, true},
		"bytes":                  {[]byte(text), true},
		"first of two fields":    {textHolder{Text: namedText(text), Data: []byte(text)}, true},
		"behind pointers":        {&textHolder{Other: "a", Next: &textHolder{Data: []byte(text + "a")}}, true},
		"placeholder in a field": {textHolder{Other: textPlaceholder, Text: namedText(text)}, true},
		"invalid sibling":        {textHolder{At: time.Date(-1, 1, 1, 0, 0, 0, 0, time.UTC), Text: namedText(text)}, true},
		"short":                  {text[:minLargeTextBytes-1], false},
		"invalid UTF-8":          {text + "\xff", false},
		"line separator":         {text + "\u2028", false},
		"paragraph separator":    {text + "\u2029", false},
		"number":                 {json.Number(strings.Repeat("1", minLargeTextBytes)), false},
		"raw message":            {json.RawMessage("[" + strings.Repeat(" ", minLargeTextBytes) + "]"), false},
		"marshaler":              {&struct{ Text upperCaseText }{upperCaseText(text)}, false},
		"embedded":               {struct{ *textHolder }{&textHolder{Other: text}}, false},
		"quoted": {struct {
			Text string `json:",string"`
		}{text}, false},
		"omitted by its method": {struct {
			Text omittedText `json:",omitzero"`
		}{omittedText(text)}, false},
	} {
		p := getPlan(reflect.TypeOf(tested.value))
		_, found := replaceLargeText(reflect.ValueOf(tested.value), p, 0)
		require.Equal(t, tested.isReplaced, found.IsValid(), name)
		actual, actualErr := marshalDocument(tested.value, p)
		expected, expectedErr := json.Marshal(tested.value)
		require.Equal(t, expectedErr, actualErr, name)
		require.True(t, bytes.Equal(expected, actual), name)
	}
}

func TestEveryCharacterIsEscapedAtEveryOffset(t *testing.T) {
	for _, filler := range []string{"a", "ü", " "} {
		for character := range rune(0x200) {
			for offset := range 18 {
				text := strings.Repeat(filler, offset) + string(character) + strings.Repeat(filler, 17-offset)
				expected, err := json.Marshal(text)
				require.NoError(t, err)
				require.Equal(t, string(expected), string(appendEscaped([]byte(`"`), text))+`"`)
			}
		}
	}
}

func BenchmarkMarshalLargeText(b *testing.B) {
	const size = 3 << 20
	for name, value := range map[string]any{
		"small":   textHolder{Other: "a", Data: make([]byte, 256)},
		"letters": textHolder{Other: strings.Repeat("a", size)},
		"lines":   textHolder{Other: strings.Repeat(strings.Repeat("Zürich ", 8)+"\n", size/64)},
		"markup":  textHolder{Other: strings.Repeat(`<a b="c">text</a>`, size/16)},
		"bytes":   textHolder{Data: make([]byte, size)},
	} {
		p := getPlan(reflect.TypeOf(value))
		for encoder, marshal := range map[string]func(any) ([]byte, error){
			"standard": json.Marshal, "own": func(value any) ([]byte, error) { return marshalDocument(value, p) },
		} {
			b.Run(name+"/"+encoder, func(b *testing.B) {
				for b.Loop() {
					_, err := marshal(value)
					require.NoError(b, err)
				}
			})
		}
	}
}
