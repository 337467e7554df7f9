package yamlfile

import (
	"cmp"
	"encoding"
	"fmt"
	"reflect"
	"regexp"
	"strings"

	"go.yaml.in/yaml/v3"
)

var leadingZeroPattern = regexp.MustCompile(`^[-+]?0[0-9_]`)

// checkValues refuses the values that the library decodes into target without an error, but not as they are written: it reads 016
// as octal, truncates 1.024 to an integer, and ignores a key without a value. An empty list or mapping is what it seems to be.
// key names node in errors.
func checkValues(key string, node *yaml.Node, target reflect.Type) error {
	for target.Kind() == reflect.Pointer {
		target = target.Elem()
	}
	switch {
	case node.Alias != nil:
		return checkValues(key, node.Alias, target)
	case node.Kind == yaml.ScalarNode:
		return checkScalar(key, node, target)
	}
	for index, child := range node.Content {
		childKey, childType := key, target // A merge key ("<<") has a mapping of type target, or a list of them.
		switch {
		case node.Kind == yaml.MappingNode && index%2 == 0:
			continue
		case node.Kind == yaml.MappingNode && node.Content[index-1].ShortTag() != "!!merge":
			childKey = node.Content[index-1].Value
			childType = findValueType(target, childKey)
		case target.Kind() == reflect.Slice || target.Kind() == reflect.Array:
			childType = target.Elem()
		}
		if childType == nil {
			continue
		}
		if err := checkValues(childKey, child, childType); err != nil {
			return err
		}
	}
	return nil
}

func checkScalar(key string, node *yaml.Node, target reflect.Type) error {
	zero := reflect.Zero(target)
	isInteger := zero.CanInt() || zero.CanUint()
	isNumber := isInteger || zero.CanFloat()
	switch {
	case isNull(node) && (isNumber || target.Kind() == reflect.Bool || target.Kind() == reflect.String):
		return fmt.Errorf("line %d: key %q has no value; give it one, or remove the key to get its default", node.Line, key)
	case reflect.PointerTo(target).Implements(reflect.TypeFor[encoding.TextUnmarshaler]()): // It gets the text as it is written.
	case isInteger && node.ShortTag() == "!!float":
		return fmt.Errorf("line %d: key %q needs an integer in plain digits, found `%s`", node.Line, key, node.Value)
	case isNumber && node.ShortTag() == "!!int" && leadingZeroPattern.MatchString(node.Value):
		return fmt.Errorf("line %d: key %q has `%s`, which YAML reads as an octal number; write it in decimal, without leading zeros",
			node.Line, key, node.Value)
	}
	return nil
}

// findValueType returns the type into which the library decodes the value of key in a mapping of type target, or nil if it is dynamic.
func findValueType(target reflect.Type, key string) reflect.Type {
	if target.Kind() == reflect.Map {
		return target.Elem()
	}
	if target.Kind() != reflect.Struct {
		return nil
	}
	for field := range target.Fields() {
		name, flags, _ := strings.Cut(field.Tag.Get("yaml"), ",")
		if strings.Contains(flags, "inline") {
			if valueType := findValueType(field.Type, key); valueType != nil {
				return valueType
			}
		} else if cmp.Or(name, strings.ToLower(field.Name)) == key {
			return field.Type
		}
	}
	return nil
}
