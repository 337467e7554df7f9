package jsoncodec

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/envelope"
)

type fuzzedTree struct {
	Children []*fuzzedTree `callkernel:"formerly=nodes"`
	Values   map[string]any
	_        struct{} `callkernel:"removed=old"`
}

// FuzzScanner checks that the scanner's boundaries are those of encoding/json, and that edits keep a document valid.
func FuzzScanner(f *testing.F) {
	f.Add([]byte(` {"old" : [1, "]\\"], "nodes":[null, {"old":{}}, {"Values": {"\"": [-1e3,true]}, "old": 1}] } `))
	f.Add([]byte(`17`))
	f.Fuzz(func(t *testing.T, document []byte) {
		goType := reflect.TypeFor[fuzzedTree]()
		footprint, edited := Measure(document, goType), ApplyDeclaredChanges(document, goType)
		require.Equal(t, json.Valid(document), json.Valid(edited))
		if !json.Valid(document) {
			return
		}
		require.GreaterOrEqual(t, footprint.MemoryBytes, int64(len(document)))
		for _, text := range []string{string(document), `{"a":[` + strings.Repeat(string(document)+",", maxShortValueBytes/len(document)) + `0],"b":1}`} {
			var expected any
			decoder := json.NewDecoder(strings.NewReader(text))
			if decoder.UseNumber(); utf8.ValidString(text) && decoder.Decode(&expected) == nil {
				require.Equal(t, expected, expandAllLevels(parseTree([]byte(text))))
			}
		}
		_ = Unmarshal(envelope.Envelope{Body: document}, new(fuzzedTree)) // It may refuse the document, but must not panic.
	})
}

func expandAllLevels(tree any) any {
	switch tree = expandTree(tree); tree := tree.(type) {
	case []any:
		for index := range tree {
			tree[index] = expandAllLevels(tree[index])
		}
	case map[string]any:
		for name := range tree {
			tree[name] = expandAllLevels(tree[name])
		}
	}
	return tree
}
