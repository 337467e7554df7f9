package jsoncodec

import (
	"bytes"
	"encoding/json"
	"math/big"
	"reflect"
	"strconv"
)

// CheckInput refuses a document from outside the kernel that goType does not hold exactly. encoding/json must have decoded it, with
// DisallowUnknownFields and UseNumber.
func CheckInput(document []byte, goType reflect.Type) error {
	if err := (&inputChecker{scanner{document: document}}).checkValue(getPlan(goType)); err != nil {
		return err
	}
	return nil
}

// DecodePlainInput reports whether it has decoded document into the zero value that target points to, in one pass, and CheckInput
// would accept it. Otherwise target is unchanged, and encoding/json has to decide.
func DecodePlainInput(document []byte, target any) bool {
	value := reflect.ValueOf(target).Elem()
	p := getPlan(value.Type())
	if p.err != nil {
		return false
	}
	isDecoded, hasOwnKinds := decodeCanonical(document, nil, value, p)
	// Of a plain type's documents, CheckInput refuses only those with a null in a wrong place.
	if isDecoded && !hasOwnKinds && CheckInput(document, value.Type()) != nil {
		value.SetZero()
		return false
	}
	return isDecoded
}

type inputChecker struct{ scanner }

func (c *inputChecker) checkValue(p *plan) *fieldError {
	// With the tag option string, encoding/json takes a quoted null for null.
	isNull := c.peekValue() == 'n' ||
		p.goType.Kind() != reflect.String && !p.hasUnmarshaler && bytes.HasPrefix(c.document[c.offset:], []byte(`"null"`))
	if isNull && !p.acceptsNull() {
		return newNullError(p)
	}
	if p = p.dereference(); p.hasCustomDocument() && c.peekValue() != 'n' {
		return checkCustomInput(c.readValue(), p)
	}
	isObject, start, childCount := c.peekValue() == '{', c.offset, 0
	seenNames := map[string]bool{}
	err := c.checkChildren(p, func(name string, f *field, child *plan) *fieldError {
		if child == nil {
			return nil
		}
		if childCount++; isObject {
			if name = normalizeName(name, f, p); seenNames[name] {
				return newRepeatedMemberError()
			}
			seenNames[name] = true
		}
		return c.checkValue(child)
	})
	switch kind, text := p.goType.Kind(), c.document[start:c.offset]; {
	case err != nil:
		return err
	case p.hasUnmarshaler:
	case kind == reflect.Array && !isNull && childCount != p.goType.Len():
		return newArrayLengthError(p)
	case (kind == reflect.Float32 || kind == reflect.Float64) && !fitsFloat(text, p.goType.Bits()):
		return newRoundingError(p)
	}
	return nil
}

// normalizeName returns one name for all members that encoding/json stores in the same field or under the same integer key.
func normalizeName(name string, f *field, p *plan) string {
	if f != nil {
		return f.name
	}
	if p.key != nil && p.key.goType.Kind() != reflect.String && !p.key.hasUnmarshaler {
		if integer, ok := new(big.Int).SetString(name, 10); ok {
			return integer.String()
		}
	}
	return name
}

// fitsFloat takes a number, which the tag option string can have quoted.
func fitsFloat(text []byte, bitCount int) bool {
	number := json.Number(bytes.Trim(text, `"`))
	exact, err := number.Float64()
	if err != nil { // It is null, or an enclosing unmarshaler gives it another meaning.
		return true
	}
	if float64(float32(exact)) == exact { // The shortest text of that float32 can be another number.
		bitCount = 64
	}
	stored := json.Number(strconv.FormatFloat(exact, 'g', -1, bitCount))
	storedFloat, _ := stored.Float64()
	return storedFloat == exact && !isRounded(number, stored)
}

func newRepeatedMemberError() *fieldError { return newFieldError("the object has a member twice") }
