package textfile

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDecodeReturnsPlainUTF8(t *testing.T) {
	for input, expected := range map[string]string{
		"":                            "",
		"é\r\nb":                      "é\r\nb",
		"\ufeffa\n\ufeffb":            "a\nb",
		"a\ufeffb":                    "a\ufeffb",
		"\xff\xfe\xe9\x00\n\x00b\x00": "é\nb",
		"\xfe\xff\x00\xe9\x00\n\x00b": "é\nb",
		"\xff\xfe\x3d\xd8\x9a\xde":    "\U0001f69a",
		"\xff\xfe\n\x00\xff\xfeb\x00": "\nb",
	} {
		text, err := Decode([]byte(input))
		require.NoError(t, err, "%q", input)
		require.Equal(t, expected, string(text), "%q", input)
	}
}

func TestDecodeRefusesOtherEncodings(t *testing.T) {
	for _, input := range []string{"a\x00b\x00", "\xff\xfea\x00b", "\xff\xfe\x00\x00a\x00\x00\x00", "\x00\x00\xfe\xff\x00\x00\x00a"} {
		_, err := Decode([]byte(input))
		require.ErrorContains(t, err, "save it as UTF-8", "%q", input)
	}
}
