package yamlfile

import (
	"bytes"
	"fmt"

	"go.yaml.in/yaml/v3"

	"github.com/gulmarfreight/callkernel/internal/textfile"
)

// The YAML library takes about 170 bytes for each value, compares each key of a mapping with every other, and repeats what an
// alias refers to. A directory of 6,000 instances takes under 1 MiB, and has about 120,000 separators.
const (
	maxFileBytes      = 16 << 20
	maxSeparatorCount = 500_000
	maxMappingKeys    = 1000
	maxDepth          = 100
	// maxExpandedBytes bounds the text of all values with their aliases expanded, and nodeBytes for each.
	maxExpandedBytes = 32 << 20
	nodeBytes        = 32
)

// decodeText returns data as UTF-8. It bounds the number of values before they are parsed: each but the first follows or precedes a separator.
func decodeText(data []byte) ([]byte, error) {
	if len(data) > maxFileBytes {
		return nil, fmt.Errorf("the file exceeds the limit of %d bytes", maxFileBytes)
	}
	data, err := textfile.Decode(data)
	if err != nil {
		return nil, err
	}
	separatorCount := 0
	for _, separator := range []string{",", ":", "?", "[", "{", "- ", "-\t", "\n", "\r", "\u0085", "\u2028", "\u2029"} {
		separatorCount += bytes.Count(data, []byte(separator))
	}
	if separatorCount > maxSeparatorCount {
		return nil, fmt.Errorf("the file has %d line breaks and separators of values; the limit is %d", separatorCount, maxSeparatorCount)
	}
	return data, nil
}

// checkTree subtracts the size of node from spareBytes.
func checkTree(node *yaml.Node, depth int, spareBytes *int) error {
	switch *spareBytes -= nodeBytes + len(node.Value); {
	case *spareBytes < 0 || depth > maxDepth:
		return fmt.Errorf("line %d: with its aliases expanded, the file exceeds %d bytes or %d levels", node.Line, maxExpandedBytes, maxDepth)
	case node.Alias != nil:
		return checkTree(node.Alias, depth+1, spareBytes)
	case node.Kind == yaml.MappingNode:
		if err := checkKeys(node); err != nil {
			return err
		}
	}
	for _, child := range node.Content {
		if err := checkTree(child, depth+1, spareBytes); err != nil {
			return err
		}
	}
	return nil
}

// checkKeys reports the first duplicate, whereas the library reports every pair.
func checkKeys(mapping *yaml.Node) error {
	if len(mapping.Content) > 2*maxMappingKeys {
		return fmt.Errorf("line %d: the mapping has %d keys; the limit is %d", mapping.Line, len(mapping.Content)/2, maxMappingKeys)
	}
	lines := map[string]int{}
	for index := 0; index < len(mapping.Content); index += 2 {
		key := mapping.Content[index]
		if line, isDefined := lines[key.Value]; isDefined {
			return fmt.Errorf("line %d: mapping key %q already defined at line %d", key.Line, key.Value, line)
		}
		lines[key.Value] = key.Line
	}
	return nil
}
