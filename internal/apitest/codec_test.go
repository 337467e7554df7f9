package apitest_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/big"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

type (
	Embedded      struct{ A, B int }
	embeddingType struct {
		*Embedded

		B    string
		Next *embeddingType `json:"c"`
	}
)

var (
	leafValues = []any{
		false, int8(0), 0, int64(0), uint16(0), uint64(0), float32(0), 0.0, "", []byte(nil), [2]byte{}, new(any), json.Number(""),
		json.RawMessage(nil), time.Time{}, time.Duration(0), big.Int{}, netip.Addr{}, callkernel.CallID{}, embeddingType{},
	}
	keyValues  = []any{"", int8(0), uint64(0), netip.Addr{}}
	tagOptions = []string{"", "", ",omitempty", ",omitzero", ",string", ",inline", ",embed", ",case:strict", ",format:hex"}
	fieldNames = []string{"a", "A", "b", "B", "c", "a_b", "é", "É", "-", "1", "300", "10.0.0.1"}
	literals   = strings.Fields(`null true 0 -0 7 -129 65536 1.0 0.1 1e3 3.5e38 1e400 9007199254740993 9223372036854775808
		-9223372036854775808 -9223372036854775809 18446744073709551615 18446744073709551616 36893488147419103233
		"" "7" "true" "\"x\"" "YWI=" "YWI" "é\u00e9\ud83d\ude9a\ud83d\n\u0000" "2027-01-08T04:00:00.5+01:00" "10.0.0.1"
		"00000000000000ab-7" [] {} [1,2,3]`)
)

func pickRandom[T any](random *rand.Rand, items []T) T { return items[random.IntN(len(items))] }

func generateType(random *rand.Rand, depth int) reflect.Type {
	switch kind := random.IntN(7); {
	case depth == 0 || kind < 2:
		return reflect.TypeOf(pickRandom(random, leafValues))
	case kind == 2:
		return reflect.PointerTo(generateType(random, depth-1))
	case kind == 3:
		return reflect.SliceOf(generateType(random, depth-1))
	case kind == 4:
		return reflect.MapOf(reflect.TypeOf(pickRandom(random, keyValues)), generateType(random, depth-1))
	}
	fields := make([]reflect.StructField, 1+random.IntN(3))
	for index := range fields {
		fieldType, name := generateType(random, depth-1), pickRandom(random, []string{"", pickRandom(random, fieldNames)})
		if !strings.HasSuffix(fieldType.String(), "json.Number") { // With ",string", Go 1.26 accepts "10.0.0.1" as a number.
			name += pickRandom(random, tagOptions)
		}
		tag := fmt.Sprintf("json:%q", name)
		fields[index] = reflect.StructField{Name: string('A' + rune(index)), Type: fieldType, Tag: reflect.StructTag(tag)}
	}
	return reflect.StructOf(fields)
}

// generateJSON returns a document that mostly has the structure of target, as one from another release does.
func generateJSON(random *rand.Rand, target reflect.Type) string {
	var elements []string
	switch kind := target.Kind(); {
	case random.IntN(5) == 0:
	case kind == reflect.Pointer:
		return generateJSON(random, target.Elem())
	case kind == reflect.Slice:
		for range random.IntN(3) {
			elements = append(elements, generateJSON(random, target.Elem()))
		}
		return "[" + strings.Join(elements, ",") + "]"
	case kind == reflect.Map:
		return fmt.Sprintf("{%q:%s}", pickRandom(random, fieldNames), generateJSON(random, target.Elem()))
	case kind == reflect.Struct && reflect.PointerTo(target).NumMethod() == 0:
		for field := range target.Fields() {
			tagName, _, _ := strings.Cut(field.Tag.Get("json"), ",")
			name := pickRandom(random, []string{field.Name, tagName, pickRandom(random, fieldNames)})
			elements = append(elements, fmt.Sprintf("%q:%s", name, generateJSON(random, field.Type)))
		}
		return "{" + strings.Join(elements, ",") + "}"
	}
	return pickRandom(random, literals)
}

// FuzzJSONCodecAgreesWithStandardLibrary checks that the codec returns what encoding/json does or an error, and
// that it decodes each payload that it has encoded from the same type.
func FuzzJSONCodecAgreesWithStandardLibrary(f *testing.F) {
	for seed := range uint64(50) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		for range 50 {
			target := generateType(random, 3)
			for range 20 {
				compareDecoders(t, target, []byte(generateJSON(random, target)))
			}
		}
	})
}

func compareDecoders(t *testing.T, target reflect.Type, document []byte) {
	t.Helper()
	var codec callkernel.JSONCodec
	expected, actual, input := reflect.New(target).Interface(), reflect.New(target).Interface(), bytes.Clone(document)
	expectedErr, err := json.Unmarshal(document, expected), codec.Unmarshal(input, actual)
	require.Equal(t, document, input)
	clear(input) // The codec may not retain it.
	if expectedErr != nil {
		require.ErrorIs(t, err, callkernel.ErrInvalidPayload, "%s as %v", document, target)
		return
	}
	if err == nil {
		require.Equal(t, expected, actual, "%s as %v", document, target)
	} else {
		reasons := "lacks its field|has moved|cannot hold the JSON number|more elements"
		if bytes.Contains(document, []byte("null")) {
			reasons += "|has null"
		}
		require.Regexp(t, reasons, err.Error(), "%s as %v", document, target)
	}
	value := reflect.ValueOf(expected).Elem().Interface()
	if payload, err := codec.Marshal(value); err == nil {
		standard, _ := json.Marshal(value)
		require.Equal(t, string(standard), strings.TrimSpace(string(payload)))
		if json.Unmarshal(payload, reflect.New(target).Interface()) == nil {
			require.NoError(t, codec.Unmarshal(payload, reflect.New(target).Interface()), "%s as %v", payload, target)
		}
	}
}

func BenchmarkJSONCodec(b *testing.B) {
	type stop struct {
		City string
		At   time.Time
		Note string `json:",omitempty"`
	}
	type booking struct {
		ID     int64
		Stops  []stop
		Labels map[string]string
	}
	type request struct {
		Token   uint64
		Padding []byte
	}
	stops := []stop{{City: "Oslo", At: time.Unix(1e9, 0).UTC()}, {City: "Malmö", At: time.Unix(2e9, 0).UTC(), Note: "gate 4"}}
	extended := struct {
		booking

		Coupon string
	}{booking{1, stops, map[string]string{"tier": "gold"}}, "spring"}
	large := booking{Stops: slices.Repeat(stops, 5000)}
	for _, test := range []struct {
		name          string
		value, target any
	}{
		{"bytes", request{1, make([]byte, 256)}, request{}}, {"booking", extended.booking, booking{}},
		{"added_field", extended, booking{}}, {"large", large, booking{}},
	} {
		payload, err := callkernel.JSONCodec{}.Marshal(test.value)
		require.NoError(b, err)
		for name, codec := range map[string]callkernel.Codec{"checked": callkernel.JSONCodec{}, "standard": standardCodec{}} {
			b.Run(test.name+"/encode/"+name, func(b *testing.B) {
				for b.Loop() {
					_, err = codec.Marshal(test.value)
				}
				require.NoError(b, err)
			})
			b.Run(test.name+"/decode/"+name, func(b *testing.B) {
				for b.Loop() {
					err = codec.Unmarshal(payload, reflect.New(reflect.TypeOf(test.target)).Interface())
				}
				require.NoError(b, err)
			})
		}
	}
}

// standardCodec is encoding/json without checks.
type standardCodec struct{}

func (standardCodec) Marshal(value any) ([]byte, error) { return json.Marshal(value) }

func (standardCodec) Unmarshal(data []byte, target any) error { return json.Unmarshal(data, target) }
