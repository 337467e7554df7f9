package jsoncodec

import (
	"cmp"
	"encoding/json"
	"reflect"
	"regexp"
	"slices"
	"strings"
)

// maxProbeCount bounds the probes of one value, since each decodes it again.
const maxProbeCount = 16

var zeroPattern = regexp.MustCompile(`^(null|false|""|0(\.0+)?|\[\s*\]|\{\s*\})$`)

var numberPattern = regexp.MustCompile(`-?\d[\d.eE+-]{6,}`) // A shorter one is never rounded.

// customInputChecker checks input for a type with its own UnmarshalJSON, whose fields need not describe its document. It compares the
// input with the encoding of the result. A member or element that this lacks is dropped if no other value of it changes the result.
type customInputChecker struct {
	scanner

	plan    *plan
	decoded any
	// probeCounts has separate counts for zero values, which omitempty drops from the encoding, and for others.
	probeCounts map[bool]int
	// numbers holds those of the encoded result, which can have them in another order. Each has its count there, less that in the input.
	numbers map[string]int
}

func checkCustomInput(document []byte, p *plan) *fieldError {
	c := customInputChecker{scanner: scanner{document: document}, plan: p, decoded: reflect.New(p.goType).Interface()}
	_ = json.Unmarshal(document, c.decoded) // The caller has decoded it.
	reencoded, _ := json.Marshal(c.decoded) // The codec reports an error.
	c.numbers, c.probeCounts = map[string]int{}, map[bool]int{}
	for _, number := range numberPattern.FindAll(reencoded, -1) {
		c.numbers[string(number)]++
	}
	for _, number := range numberPattern.FindAll(document, -1) {
		if _, isKept := c.numbers[string(number)]; isKept {
			c.numbers[string(number)]--
		}
	}
	return c.checkValue(parseTree(reencoded), false)
}

func (c *customInputChecker) checkValue(reencoded any, isElement bool) (err *fieldError) {
	reencoded = expandTree(reencoded)
	elements, _ := reencoded.([]any)
	members, _ := reencoded.(map[string]any)
	hasSameForm := c.peekValue() == '{' && members != nil || c.peekValue() == '[' && elements != nil || reencoded == nil
	start, index, ownNames, seenNames := c.offset, 0, map[string]string{}, map[string]bool{}
	for name := range members {
		ownNames[strings.ToLower(name)] = name
	}
	c.scanChildren(func(quotedName []byte) {
		var child any
		var isReproduced bool
		if quotedName != nil {
			name := unquoteName(quotedName)
			if _, isExact := members[name]; !isExact {
				name = cmp.Or(ownNames[strings.ToLower(name)], name)
			}
			if child, isReproduced = members[name]; seenNames[name] {
				err = newRepeatedMemberError()
			}
			seenNames[name] = true
		} else if isReproduced = index < len(elements); isReproduced {
			child, index = elements[index], index+1
		}
		c.peekValue()
		childStart := c.offset
		if err = cmp.Or(err, c.checkValue(child, quotedName == nil)); err == nil && hasSameForm && !isReproduced && c.isIgnored(childStart) {
			err = c.newDroppedError(quotedName)
		}
	})
	return cmp.Or(err, c.compareScalar(c.document[start:c.offset], reencoded, isElement))
}

func (c *customInputChecker) compareScalar(text []byte, reencoded any, isElement bool) *fieldError {
	if string(text) == "null" && len(text) < len(c.document) && isZeroScalar(reencoded) {
		return newNullError(c.plan)
	}
	isNumber := text[0] == '-' || '0' <= text[0] && text[0] <= '9'
	surplusCount, isKept := c.numbers[string(text)]
	isKept = isKept && (surplusCount >= 0 || isElement) // A set drops repeated elements.
	if number, ok := reencoded.(json.Number); ok && isNumber && !isKept && isRounded(json.Number(text), number) {
		return newRoundingError(c.plan)
	}
	return nil
}

// isIgnored replaces the value from start up to the scanner's offset by one that fits few types.
func (c *customInputChecker) isIgnored(start int) (isEqual bool) {
	isZero := zeroPattern.Match(c.document[start:c.offset])
	if c.probeCounts[isZero]++; c.probeCounts[isZero] > maxProbeCount {
		return false
	}
	defer func() { _ = recover() }() // An unmarshaler that panics has read the value.
	probed := reflect.New(c.plan.goType).Interface()
	err := json.Unmarshal(slices.Concat(c.document[:start], []byte(`[{"":[true]}]`), c.document[c.offset:]), probed)
	return err == nil && reflect.DeepEqual(probed, c.decoded)
}

func (c *customInputChecker) newDroppedError(quotedName []byte) *fieldError {
	if quotedName == nil {
		return newArrayLengthError(c.plan)
	}
	return newFieldError("type %v has no field %q", c.plan.goType, maskName(unquoteName(quotedName)))
}
