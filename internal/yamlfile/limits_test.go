package yamlfile

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLargeInputGetsShortError(t *testing.T) {
	var manyKeys strings.Builder
	for index := range 1001 {
		fmt.Fprintf(&manyKeys, "key%d: 1\n", index)
	}
	longText := strings.Repeat("a", 1<<20)
	for expected, text := range map[string]string{
		"separators of values; the limit is 500000": "items: [" + strings.Repeat("{},", 300_000) + "]",
		"the mapping has 1001 keys":                 manyKeys.String(),
		"with its aliases expanded":                 "items: [&a {name: " + longText + "}" + strings.Repeat(", *a", 100) + "]",
		"or 100 levels":                             "items: &a [*a]",
		"unknown key":                               "? " + longText + "\n: 1",
	} {
		_, err := Decode("a.yaml", []byte(text), new(settings))
		require.Error(t, err, expected)
		require.Less(t, len(err.Error()), 2<<10, expected)
		require.ErrorContains(t, err, expected)
	}
}
