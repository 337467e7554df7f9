// Package yamlfile decodes YAML and JSON configuration files strictly, with errors of the form
// "FILE:LINE: cause".
package yamlfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"regexp"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// maxMessageBytes bounds the cause in an error, which can quote the file.
const maxMessageBytes = 1 << 10

// The YAML library reports positions and causes only as text, and in terms of Go types.
var (
	linePrefixPattern = regexp.MustCompile(`^line (\d+): `)
	causeRewrites     = []struct {
		pattern     *regexp.Regexp
		replacement string
	}{
		{regexp.MustCompile(`field (.*) not found in type .*`), `unknown key "$1"`},
		{regexp.MustCompile(`cannot unmarshal !!(.*) into \[\].*`), `expected a list, found $1`},
		{regexp.MustCompile(`cannot unmarshal !!(.*) into time\.Duration`), `expected a duration such as 250ms or 10s, found $1`},
		{regexp.MustCompile(`cannot unmarshal !!(.*) into (\w+)$`), `expected $2, found $1`},
		{regexp.MustCompile(`cannot unmarshal !!(.*) into .*`), `expected a mapping ("key: value"), found $1`},
		{regexp.MustCompile(`found seq$`), `found a list`},
		{regexp.MustCompile(`found map$`), `found a mapping`},
		{regexp.MustCompile(`^(mapping values|found character)`), `line 1: $1`}, // It omits line 1 of a syntax error.
		{
			regexp.MustCompile(`found character that cannot start any token`),
			`a tab in the indentation, or unquoted text that starts with @, % or a backtick`,
		},
		{
			regexp.MustCompile(`mapping values are not allowed in this context`),
			`unexpected colon; check the indentation, and that a plain space follows each key here and on the previous line`,
		},
	}
)

// File is a decoded file. It locates the errors that validation finds after decoding.
type File struct {
	name string
	root *yaml.Node
}

// Load reads the file at path and decodes it like [Decode].
func Load(path string, target any) (*File, error) {
	source, err := os.Open(path)
	if err != nil {
		return nil, base.Errorf(base.CodeInvalidArgument, "%w", err)
	}
	defer source.Close()
	data, err := io.ReadAll(io.LimitReader(source, maxFileBytes+1))
	if err != nil {
		return nil, base.Errorf(base.CodeInvalidArgument, "%w", err)
	}
	return Decode(path, data, target)
}

// Decode decodes the single document in data into target, whose fields keep their values where
// the document has no key. Unknown keys, duplicate keys, an empty document, a key without its scalar
// value and an ambiguous number are errors. Errors start with name and have CodeInvalidArgument.
func Decode(name string, data []byte, target any) (*File, error) {
	data, err := decodeText(data)
	if err != nil {
		return nil, convertError(name, err)
	}
	decoder, content := yaml.NewDecoder(bytes.NewReader(data)), document{target: target}
	decoder.KnownFields(true)
	for content.root.node == nil {
		if err := decoder.Decode(&content); errors.Is(err, io.EOF) {
			return nil, convertError(name, errors.New("line 1: the file is empty"))
		} else if err != nil {
			return nil, convertError(name, err)
		}
	}
	if err := checkRestIsEmpty(decoder); err != nil {
		return nil, convertError(name, err)
	}
	return &File{name: name, root: content.root.node}, nil
}

// document yields both the value and the nodes from one parse. An empty document leaves it unchanged.
type document struct {
	target any
	root   nodeReference
}

// UnmarshalYAML has the library's older signature, because Node.Decode cannot reject unknown keys.
func (d *document) UnmarshalYAML(decode func(any) error) error {
	if err := decode(&d.root); err != nil {
		return err
	}
	if err := checkTree(d.root.node, 0, new(maxExpandedBytes)); err != nil {
		return err
	}
	if err := decode(d.target); err != nil {
		return err
	}
	return checkValues("", d.root.node, reflect.TypeOf(d.target))
}

type nodeReference struct{ node *yaml.Node }

func (r *nodeReference) UnmarshalYAML(node *yaml.Node) error {
	r.node = node
	return nil
}

func checkRestIsEmpty(decoder *yaml.Decoder) error {
	for {
		var next yaml.Node
		switch err := decoder.Decode(&next); {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case !isNull(next.Content[0]):
			return fmt.Errorf("line %d: a second document starts here; expected only one", next.Line)
		}
	}
}

func isNull(node *yaml.Node) bool { return node.ShortTag() == "!!null" }

func convertError(name string, err error) error {
	causes := []string{strings.TrimPrefix(err.Error(), "yaml: ")}
	if typeError, ok := errors.AsType[*yaml.TypeError](err); ok {
		causes = typeError.Errors
	}
	message := base.ShortenText(causes[0], maxMessageBytes)
	for _, rewrite := range causeRewrites {
		message = rewrite.pattern.ReplaceAllString(message, rewrite.replacement)
	}
	if len(causes) > 1 {
		message += fmt.Sprintf(" (the first of %d errors)", len(causes))
	}
	if match := linePrefixPattern.FindStringSubmatch(message); match != nil {
		name, message = name+":"+match[1], message[len(match[0]):]
	}
	return base.Errorf(base.CodeInvalidArgument, "%s: %s", name, message)
}

// WrapError returns cause with the file's name and the line of the element at path. Each step of
// path is a mapping key (string) or a list index (int). For an element that the file omits, the
// line is that of its closest ancestor.
func (f *File) WrapError(cause error, path ...any) error {
	node, line := f.root, f.root.Line
	for _, step := range path {
		child, childLine := findChild(node, step)
		if child == nil {
			break
		}
		node, line = child, childLine
	}
	message := strings.TrimPrefix(cause.Error(), string(base.CodeInvalidArgument)+": ")
	return base.Errorf(base.CodeInvalidArgument, "%s:%d: %s", f.name, line, base.ShortenText(message, maxMessageBytes))
}

func findChild(parent *yaml.Node, step any) (child *yaml.Node, line int) {
	// The decoder drops null elements from a list of structs, so they have no index.
	elementIndex := 0
	for index, node := range parent.Content {
		if parent.Kind == yaml.MappingNode && index%2 == 0 && step == node.Value {
			return parent.Content[index+1], node.Line
		}
		if parent.Kind == yaml.SequenceNode && !isNull(node) {
			if step == elementIndex {
				return node, node.Line
			}
			elementIndex++
		}
	}
	return nil, 0
}
