package jsoncodec

import (
	"cmp"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
)

// tagKey is the key of the struct tag that declares changes of a type.
const tagKey = "callkernel"

// supportsEmbedOption is true from Go 1.27 on, where the tag option embed promotes a field's members.
var supportsEmbedOption = func() bool {
	data, _ := json.Marshal(struct {
		Inner struct{} `json:",embed"` // Go 1.26 ignores the option.
	}{})
	return string(data) == "{}"
}()

// field is a member of the JSON object of a struct.
type field struct {
	name     string
	nameHash uint64
	// formerNames come from the tag option formerly.
	formerNames []string
	index       []int
	plan        *plan
	isTagged    bool
	// isQuoted comes from the tag option string.
	isQuoted bool
	// isOptional says that the member can be absent from a document of this very type.
	isOptional bool
	// isOmittedIfZero comes from the tag option omitzero, unless an IsZero method decides.
	isOmittedIfZero bool
}

// droppedField is a field that is meant to be encoded, but that encoding/json skips.
type droppedField struct {
	name   string
	index  []int
	reason string
}

// structFields is the part of a plan that describes a struct.
type structFields struct {
	fields  []field
	dropped []droppedField
	// removedNames come from the tag option removed.
	removedNames []string
	// isOpaque marks a struct that has only unexported fields and no json tag.
	isOpaque bool
	// embeddedCoders has the indexes of the embedded fields whose marshaler or unmarshaler the struct may inherit.
	embeddedCoders []int
	// embeddedPointers are the embedded pointers to structs that contribute a field.
	embeddedPointers []field
	// unexportedPointers are the embedded pointers that encoding/json encodes, but cannot allocate. isOptional says that a nil one writes no member.
	unexportedPointers []field
	// wrapped is the result of findWrappedField.
	wrapped *field
}

// resolveFields applies encoding/json's rules for names, embedding and conflicts to the struct of p.
func (b planBuilder) resolveFields(p *plan) {
	// A protocol buffer has internal state, and marks its content with tags.
	_, isMessage := reflect.PointerTo(p.goType).MethodByName("ProtoReflect")
	p.isOpaque = p.goType.NumField() > 0 && !isMessage
	var candidates []field
	b.collectFields(p, &candidates, []reflect.Type{p.goType}, field{})
	for _, candidate := range candidates {
		isDropped := slices.ContainsFunc(candidates, func(other field) bool {
			return other.name == candidate.name && !slices.Equal(other.index, candidate.index) && comparePrecedence(other, candidate) <= 0
		})
		if isDropped {
			p.dropped = append(p.dropped, droppedField{candidate.name, candidate.index, "two fields have this name"})
		} else {
			p.fields = append(p.fields, candidate)
		}
	}
	p.traits, p.wrapped = p.traits|canIgnoreMembers, b.findWrappedField(p)
	if p.isOpaque || p.dropped != nil || p.embeddedCoders != nil || p.unexportedPointers != nil ||
		slices.ContainsFunc(p.fields, func(f field) bool { return f.isOptional }) {
		p.traits |= canLoseOnEncode
	}
}

func comparePrecedence(a, b field) int {
	if order := cmp.Compare(len(a.index), len(b.index)); order != 0 || a.isTagged == b.isTagged {
		return order
	}
	if a.isTagged {
		return -1
	}
	return 1
}

// collectFields appends the fields of the last type in embeddings, which parent embeds in the struct of p.
func (b planBuilder) collectFields(p *plan, candidates *[]field, embeddings []reflect.Type, parent field) {
	for declared := range embeddings[len(embeddings)-1].Fields() {
		tag, hasTag := declared.Tag.Lookup("json")
		name, optionList, _ := strings.Cut(tag, ",")
		options := strings.Split(optionList, ",")
		f := field{name: cmp.Or(name, declared.Name), index: slices.Concat(parent.index, declared.Index), isTagged: name != ""}
		p.parseChanges(&f, declared)
		inner := declared.Type
		if inner.Kind() == reflect.Pointer {
			inner = inner.Elem()
		}
		isEmbedded := inner.Kind() == reflect.Struct && name == "" && (declared.Anonymous || supportsEmbedOption && slices.Contains(options, "embed"))
		isVisible := declared.IsExported() || declared.Anonymous && inner.Kind() == reflect.Struct
		p.isOpaque = p.isOpaque && !hasTag && !isVisible
		if declared.Anonymous && parent.index == nil && (isMarshaler(reflect.PointerTo(inner)) || isUnmarshaler(reflect.PointerTo(inner))) {
			p.embeddedCoders = append(p.embeddedCoders, f.index[0])
		}
		switch {
		case !isVisible && declared.Tag.Get("protobuf")+declared.Tag.Get("protobuf_oneof") != "":
			p.dropped = append(p.dropped, droppedField{declared.Name, f.index, "it is not exported"})
		case tag == "-", !isVisible && !hasTag: // The type excludes the field.
		case !isVisible:
			p.dropped = append(p.dropped, droppedField{declared.Name, f.index, "it has a json tag, but is not exported"})
		case isEmbedded && !slices.Contains(embeddings, inner):
			f.isOptional = parent.isOptional || declared.Type.Kind() == reflect.Pointer
			if b.collectEmbeddedFields(p, candidates, append(slices.Clip(embeddings), inner), f) && declared.Type.Kind() == reflect.Pointer {
				p.embeddedPointers = append(p.embeddedPointers, f)
				p.addUnexportedPointer(declared, f, true)
			}
		case !isEmbedded:
			isOmittedIfNil := slices.Contains(options, "omitempty") || slices.Contains(options, "omitzero")
			p.addUnexportedPointer(declared, f, isOmittedIfNil)
			f.isOptional = parent.isOptional || isOmittedIfNil
			f.isOmittedIfZero = slices.Contains(options, "omitzero") && !hasIsZeroMethod(declared.Type)
			f.nameHash, f.plan, f.isQuoted = hashName(f.name), b.buildPlan(declared.Type), slices.Contains(options, "string")
			*candidates = append(*candidates, f)
		}
	}
}

func (p *plan) addUnexportedPointer(declared reflect.StructField, f field, isOmittedIfNil bool) {
	if !declared.IsExported() && declared.Type.Kind() == reflect.Pointer {
		p.unexportedPointers = append(p.unexportedPointers, field{name: f.name, index: f.index, isOptional: isOmittedIfNil})
	}
}

func (b planBuilder) collectEmbeddedFields(p *plan, candidates *[]field, embeddings []reflect.Type, embedded field) (hasFields bool) {
	earlierCount := len(*candidates)
	b.collectFields(p, candidates, embeddings, embedded)
	if len(*candidates) == earlierCount && isMarshaler(reflect.PointerTo(embeddings[len(embeddings)-1])) {
		p.dropped = append(p.dropped, droppedField{embedded.name, embedded.index, "it is embedded, and its marshaler is not called; give it a name"})
	}
	return len(*candidates) > earlierCount
}

// parseChanges reads the options formerly=NAME and removed=NAME.
func (p *plan) parseChanges(f *field, declared reflect.StructField) {
	tag, hasTag := declared.Tag.Lookup(tagKey)
	if !hasTag {
		return
	}
	for option := range strings.SplitSeq(tag, ",") {
		switch key, name, _ := strings.Cut(strings.TrimSpace(option), "="); {
		case key == "formerly" && name != "":
			f.formerNames, p.traits = append(f.formerNames, name), p.traits|hasFormerNames
		case key == "removed" && name != "":
			p.removedNames, p.traits = append(p.removedNames, name), p.traits|hasRemovedNames
		default:
			p.err = fmt.Errorf("the %s tag of field %s of %v has the option %q; expected formerly=NAME or removed=NAME",
				tagKey, declared.Name, p.goType, option)
		}
	}
}

// findField returns the field into which encoding/json decodes the member name, or nil.
func (p *plan) findField(name string) *field {
	index := slices.IndexFunc(p.fields, func(f field) bool { return f.name == name })
	if index < 0 {
		index = slices.IndexFunc(p.fields, func(f field) bool { return strings.EqualFold(f.name, name) })
	}
	if index < 0 {
		return nil
	}
	return &p.fields[index]
}

// findRenamedField returns the field that has name among its former names, or nil.
func (p *plan) findRenamedField(name string) *field {
	if index := slices.IndexFunc(p.fields, func(f field) bool { return containsFold(f.formerNames, name) }); index >= 0 {
		return &p.fields[index]
	}
	return nil
}

func containsFold(names []string, name string) bool {
	return slices.ContainsFunc(names, func(other string) bool { return strings.EqualFold(other, name) })
}
