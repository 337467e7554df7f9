package callkernelhttp

import (
	"cmp"
	"encoding"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"regexp"
	"strings"
	"time"

	"github.com/google/jsonschema-go/jsonschema"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/jsoncodec"
)

const componentPrefix = "#/components/schemas/"

type schema = jsonschema.Schema

var predefinedSchemas = map[reflect.Type]*schema{
	reflect.TypeFor[time.Time]():        {Type: "string", Format: "date-time"},
	reflect.TypeFor[time.Duration]():    {Type: "integer", Format: "int64", Description: "Nanoseconds."},
	reflect.TypeFor[json.Number]():      {Type: "number"},
	reflect.TypeFor[callkernel.State](): {Type: "string", Enum: []any{"pending", "running", "in_doubt", "done", "failed", "cancelled"}},
}

// schemaBuilder describes Go types as encoding/json writes them. jsonschema.ForType does that only for scalars, since it refuses recursive
// types, and differs from encoding/json for marshalers, bytes, embedded fields and the option string.
type schemaBuilder struct {
	overrides  map[reflect.Type]*schema
	components map[string]*schema
	// names has the component of each type that has one.
	names map[reflect.Type]string
}

func newSchemaBuilder(overrides map[reflect.Type]*schema) *schemaBuilder {
	b := &schemaBuilder{overrides: maps.Clone(predefinedSchemas), components: map[string]*schema{}, names: map[reflect.Type]string{}}
	maps.Copy(b.overrides, overrides)
	return b
}

var (
	importPathPattern = regexp.MustCompile(`[^\[\],*]*\.`)
	separatorPattern  = regexp.MustCompile(`[^A-Za-z0-9]+`)
)

// formatIdentifier joins the words of text, each with a capital letter.
func formatIdentifier(text string) string {
	var identifier strings.Builder
	for _, word := range separatorPattern.Split(text, -1) {
		if word != "" {
			identifier.WriteString(strings.ToUpper(word[:1]) + word[1:])
		}
	}
	return identifier.String()
}

// findUnusedName appends a number to name if used has that.
func findUnusedName[T any](used map[string]T, name string) string {
	for candidate, number := name, 2; ; candidate, number = fmt.Sprint(name, number), number+1 {
		if _, isUsed := used[candidate]; !isUsed {
			return candidate
		}
	}
}

// addComponent returns a reference to content.
func (b *schemaBuilder) addComponent(name string, content *schema) *schema {
	name = findUnusedName(b.components, name)
	b.components[name] = content
	return &schema{Ref: componentPrefix + name}
}

// describeRequest is describeType for a body, which cannot be null.
func (b *schemaBuilder) describeRequest(goType reflect.Type) *schema {
	if goType.Kind() == reflect.Pointer {
		goType = goType.Elem()
	}
	return b.describeType(goType)
}

// describeType returns a reference for a named type other than a scalar, so that it can be recursive.
func (b *schemaBuilder) describeType(goType reflect.Type) *schema {
	if override := b.overrides[goType]; override != nil {
		return override.CloneSchemas()
	}
	switch pointer := reflect.PointerTo(goType); {
	case pointer.Implements(reflect.TypeFor[json.Marshaler]()):
		return &schema{Description: fmt.Sprintf("The JSON of the Go type %v.", goType)}
	case pointer.Implements(reflect.TypeFor[encoding.TextMarshaler]()):
		return &schema{Type: "string"}
	case !isComposite(goType.Kind()):
		return describeScalar(goType)
	case goType.Name() == "":
		return b.describeComposite(goType)
	}
	if b.names[goType] == "" {
		content := new(schema)
		b.names[goType] = b.addComponent(cmp.Or(formatIdentifier(importPathPattern.ReplaceAllString(goType.Name(), "")), "Type"), content).Ref
		*content = *b.describeComposite(goType)
	}
	return &schema{Ref: b.names[goType]}
}

func isComposite(kind reflect.Kind) bool {
	return kind == reflect.Struct || kind == reflect.Pointer || kind == reflect.Slice || kind == reflect.Array || kind == reflect.Map
}

func describeScalar(goType reflect.Type) *schema {
	described, err := jsonschema.ForType(goType, nil)
	if err != nil || goType.Kind() == reflect.Interface { // The codec refuses the values of a channel or a function.
		return &schema{Description: "Any value."}
	}
	if described.Type == "integer" && goType.Size() == 8 {
		described.Format = "int64"
	}
	return described
}

func (b *schemaBuilder) describeComposite(goType reflect.Type) *schema {
	switch kind := goType.Kind(); {
	case kind == reflect.Struct:
		return b.describeStruct(goType)
	case kind == reflect.Pointer:
		return allowNull(b.describeType(goType.Elem()))
	case kind == reflect.Map:
		return allowNull(&schema{Type: "object", AdditionalProperties: b.describeType(goType.Elem())})
	case kind == reflect.Array:
		return &schema{Type: "array", Items: b.describeType(goType.Elem()), MinItems: new(goType.Len()), MaxItems: new(goType.Len())}
	case jsoncodec.IsByteSlice(goType):
		return allowNull(&schema{Type: "string", ContentEncoding: "base64"})
	}
	return allowNull(&schema{Type: "array", Items: b.describeType(goType.Elem())})
}

func allowNull(described *schema) *schema {
	if described.Type != "" && described.Enum == nil && described.Const == nil {
		described.Type, described.Types = "", []string{described.Type, "null"}
		return described
	}
	return &schema{AnyOf: []*schema{described, {Type: "null"}}}
}

// describeStruct requires the members that a response always has, except for pointers. The server also accepts a request without them.
func (b *schemaBuilder) describeStruct(goType reflect.Type) *schema {
	described := &schema{Type: "object", Properties: map[string]*schema{}}
	for _, member := range jsoncodec.ListMembers(goType) {
		property := b.describeMember(member)
		property.Description = cmp.Or(member.Field.Tag.Get("jsonschema"), property.Description)
		described.Properties[member.Name], described.PropertyOrder = property, append(described.PropertyOrder, member.Name)
		if !member.IsOptional && member.Field.Type.Kind() != reflect.Pointer {
			described.Required = append(described.Required, member.Name)
		}
	}
	return described
}

func (b *schemaBuilder) describeMember(member jsoncodec.Member) *schema {
	goType := member.Field.Type
	if override := b.overrides[goType]; override != nil && override != predefinedSchemas[goType] {
		return b.describeType(goType)
	}
	isPointer := goType.Kind() == reflect.Pointer && goType.Name() == ""
	if isPointer {
		goType = goType.Elem()
	}
	described := b.describeType(goType)
	if member.IsQuoted && (described.Type == "integer" || described.Type == "number" || described.Type == "boolean") {
		described = &schema{Type: "string", Description: "A quoted " + described.Type + "."}
	}
	if isPointer && !member.IsOmittedIfNil {
		return allowNull(described)
	}
	return described
}
