package jsoncodec

import (
	"encoding/json"
	"maps"
	"math"
	"math/big"
	"reflect"
	"regexp"
	"slices"
	"strings"
)

// printableNamePattern matches the member names that an error may quote. The sender's type can be a map,
// whose keys are data.
var printableNamePattern = regexp.MustCompile(`^[A-Za-z_][A-Za-z_-]{0,63}[0-9]?$`)

// comparison compares the tree of a received document with the tree of what was decoded from it.
type comparison struct {
	// omitted holds the fields that the sender's type has and the document may lack.
	omitted omittedSet
	// unknownNames and absentNames hold, in lower case, the differences of the objects compared so far. An unknown name is
	// true if it has a value other than zero.
	unknownNames, absentNames map[string]bool
	// unreached holds the values that the document omits, or that are null or empty.
	unreached map[planPosition]bool
}

func compareDocuments(received, decoded []byte, p *plan, omitted omittedSet) error {
	c := comparison{omitted: omitted, unknownNames: map[string]bool{}, absentNames: map[string]bool{}, unreached: map[planPosition]bool{}}
	if err := c.compareValues(parseTree(received), parseTree(decoded), p, 0); err != nil {
		return err
	}
	return c.checkMoves()
}

func newRoundingError(p *plan) *fieldError {
	return newFieldError("type %v cannot hold the JSON number exactly", p.goType)
}

func newArrayLengthError(p *plan) *fieldError {
	return newFieldError("the JSON array has fewer or more elements than type %v", p.goType)
}

// compareValues takes a nil decoded for a value that the second document omits.
func (c *comparison) compareValues(received, decoded any, p *plan, path pathHash) *fieldError {
	if received, decoded = expandTree(received), expandTree(decoded); received == nil && isZeroScalar(decoded) && !p.acceptsNull() {
		return newNullError(p)
	}
	p = p.unwrapPlan()
	element := p.element
	if element == nil {
		element = getPlan(reflect.TypeFor[any]())
	}
	if received == nil || p.element != nil && isOmittable(reflect.ValueOf(received)) {
		c.unreached[planPosition{p, path}] = true
	}
	switch received := received.(type) {
	case json.Number:
		if isChangedNumber(received, decoded, p) {
			return newRoundingError(p)
		}
	case []any:
		return c.compareArrays(received, decoded, p, element, path)
	case map[string]any:
		members, isObject := decoded.(map[string]any)
		if !isObject && decoded != nil { // A custom unmarshaler accepts several forms.
			return nil
		}
		if p.key == nil || p.hasUnmarshaler {
			return c.compareObjects(received, members, p, path)
		}
		if err := checkDistinctKeys(received, p); err != nil {
			return err
		}
		for _, key := range slices.Sorted(maps.Keys(received)) {
			if err := c.compareValues(received[key], members[key], element, path); err != nil {
				return err.addParent(anyElement)
			}
		}
	}
	return nil
}

func (c *comparison) compareArrays(received []any, decoded any, p, element *plan, path pathHash) *fieldError {
	if p.goType.Kind() == reflect.Array && !p.hasUnmarshaler && len(received) != p.goType.Len() {
		return newArrayLengthError(p)
	}
	elements, _ := decoded.([]any)
	if decoded == nil {
		elements = make([]any, len(received))
	}
	for index := range min(len(received), len(elements)) {
		if err := c.compareValues(received[index], elements[index], element, path); err != nil {
			return err.addParent(anyElement)
		}
	}
	return nil
}

func (c *comparison) compareObjects(received, decoded map[string]any, p *plan, path pathHash) *fieldError {
	absent := map[string]bool{}
	for name := range decoded {
		absent[name] = true
	}
	for _, f := range p.fields {
		if f.isOptional || decoded == nil {
			absent[f.name] = true
		}
	}
	var unknown []string
	for _, name := range slices.Sorted(maps.Keys(received)) {
		f, label, memberPlan, ownName := p.findField(name), anyElement, getPlan(reflect.TypeFor[any]()), name
		if f != nil {
			label, memberPlan = f.name, f.plan
			if !absent[name] && (isZeroTree(received[name]) || !isZeroTree(decoded[f.name])) { // The decoder has ignored case.
				ownName = f.name
			}
		}
		if !absent[ownName] && (f == nil || f.name != ownName) {
			if !containsFold(p.removedNames, name) {
				unknown = append(unknown, name)
			}
			continue
		}
		delete(absent, ownName)
		if err := c.compareValues(received[name], decoded[ownName], memberPlan, path.extend(hashName(name))); err != nil {
			return err.addParent(label)
		}
	}
	for _, f := range p.fields {
		if absent[f.name] {
			c.unreached[planPosition{f.plan, path.extend(f.nameHash)}] = true
		}
	}
	maps.DeleteFunc(absent, func(name string, _ bool) bool { return c.isKnownToSender(name, p, path) })
	return c.checkDifferences(received, unknown, slices.Sorted(maps.Keys(absent)), p)
}

func (c *comparison) isKnownToSender(name string, p *plan, path pathHash) bool {
	isOmitted := func(name string) bool { return c.omitted.contains(path.extend(hashName(name))) }
	f := p.findField(name)
	return isOmitted(name) || f != nil && slices.ContainsFunc(f.formerNames, isOmitted)
}

// checkDifferences takes the members that only the sender's type has, and those that only p has.
func (c *comparison) checkDifferences(received map[string]any, unknown, absent []string, p *plan) *fieldError {
	if !p.hasUnmarshaler {
		for _, name := range unknown {
			c.unknownNames[strings.ToLower(name)] = c.unknownNames[strings.ToLower(name)] || !isZeroTree(received[name])
		}
		for _, name := range absent {
			c.absentNames[strings.ToLower(name)] = true
		}
	}
	if len(absent) == 0 {
		return nil
	}
	for _, name := range unknown {
		if !p.hasUnmarshaler || isIgnoredByUnmarshaler(received, name, p) {
			name, absentName := maskName(name), absent[0]
			if p.findField(absentName) == nil {
				absentName = maskName(absentName)
			}
			return newFieldError("the payload has the field %q, which %v lacks, and lacks its field %q; "+
				`for a rename, tag the new field with %s:"formerly=%s", and otherwise any field with %[4]s:"removed=%[5]s"`,
				name, p.goType, absentName, tagKey, name)
		}
	}
	return nil
}

func maskName(name string) string {
	if printableNamePattern.MatchString(name) {
		return name
	}
	return anyElement
}

// isIgnoredByUnmarshaler reports whether the member name has content, and the custom unmarshaler of p returns
// the same result without it. One that accepts a former name by itself does not.
func isIgnoredByUnmarshaler(object map[string]any, name string, p *plan) bool {
	decode := func(object map[string]any) (any, error) {
		document, _ := json.Marshal(object) // The object was parsed from JSON.
		target := reflect.New(p.goType).Interface()
		return target, json.Unmarshal(document, target)
	}
	reduced := maps.Clone(object)
	delete(reduced, name)
	with, _ := decode(object)
	without, err := decode(reduced)
	return !isZeroTree(object[name]) && err == nil && reflect.DeepEqual(with, without)
}

func isZeroTree(tree any) bool {
	switch tree := expandTree(tree).(type) {
	case []any:
		return len(tree) == 0
	case map[string]any:
		return !slices.ContainsFunc(slices.Collect(maps.Values(tree)), func(member any) bool { return !isZeroTree(member) })
	default:
		return tree == nil || isZeroScalar(tree)
	}
}

func isZeroScalar(tree any) bool { return tree == "" || tree == false || tree == json.Number("0") }

// isChangedNumber also knows that a float32 can underflow, and that its shortest text can differ from its exact value.
func isChangedNumber(received json.Number, decoded any, p *plan) bool {
	const minNormalFloat32 = 0x1p-126
	if p.goType.Kind() == reflect.Float32 && !p.hasUnmarshaler {
		if fitsFloat([]byte(received), 32) {
			return false
		} else if exact, _ := received.Float64(); math.Abs(exact) < minNormalFloat32 {
			return true
		}
	}
	number, isNumber := decoded.(json.Number)
	return isNumber && isRounded(received, number)
}

// isRounded reports whether decoded is a floating-point approximation of received. A greater difference is the
// work of a custom unmarshaler, such as a conversion of units.
func isRounded(received, decoded json.Number) bool {
	const float32Epsilon = 1.0 / (1 << 23)
	receivedFloat, _ := received.Float64()
	decodedFloat, _ := decoded.Float64()
	switch {
	case received == decoded || math.IsInf(receivedFloat, 0) || math.IsInf(decodedFloat, 0):
		return false
	case receivedFloat != decodedFloat:
		return math.Abs(receivedFloat-decodedFloat) <= float32Epsilon*math.Abs(receivedFloat)
	}
	// Both are the same float64. That is exact enough for a fraction, but not for an integer.
	integer, isInteger := new(big.Int).SetString(received.String(), 10)
	return isInteger && new(big.Float).SetInt(integer).Cmp(big.NewFloat(decodedFloat)) != 0
}
