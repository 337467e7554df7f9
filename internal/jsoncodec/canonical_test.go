package jsoncodec

import (
	"bytes"
	"encoding/json"
	"math"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
)

type (
	plainKey    string
	plainAudit  struct{ Seal []byte }
	plainHeader struct {
		plainAudit

		Owner string `json:"owner"`
	}
)

type plainOrder struct {
	plainHeader

	Tags     map[plainKey]string
	Routes   map[string]map[string]*[]float32
	ID       uint64 `json:"id"`
	Small    int8   `json:"i"`
	Large    int64  `json:",omitempty"`
	Name     string `json:"name,omitzero"`
	NAME     string
	Excluded int `json:"-"`
	IsPaid   bool
	Weights  []float64
	Ratio    float32
	Data     []byte
	Counts   [][]uint16
	Limit    **int
	Children []*plainOrder
	Empty    struct{}
	Due      time.Time
	Origins  []*netip.Addr
}

func buildPlainOrder() plainOrder {
	return plainOrder{
		ID: math.MaxUint64, Small: math.MinInt8, Large: math.MaxInt64, Name: "Zürich", NAME: "b", IsPaid: true, Data: []byte{1, 255, 3, 4},
		Counts: [][]uint16{{0, 10, math.MaxUint16}, {}, nil}, Limit: new(new(0)), Children: []*plainOrder{nil, {Data: []byte{}}},
		Due: time.Unix(1_800_000_000, 5).In(time.FixedZone("", 3600)), Origins: []*netip.Addr{nil, new(netip.MustParseAddr("192.0.2.1"))},
		Weights: []float64{0, -10.5, 1.0 / 3, 1 << 53}, Ratio: 0.1,
		plainHeader: plainHeader{plainAudit{[]byte{7}}, "c"}, Tags: map[plainKey]string{"": "d", "0": "", "1": "e", "\n": "f"},
		Routes: map[string]map[string]*[]float32{"A": {"0": {1.5}, "1": {2}, "e": nil}, "E": {}, "n": nil},
	}
}

// checkCanonicalResult compares decodeCanonical with encoding/json, and reports whether it has accepted document.
func checkCanonicalResult(t *testing.T, document []byte) bool {
	t.Helper()
	var actual, expected plainOrder
	p := getPlan(reflect.TypeOf(actual))
	isAccepted, hasOwnKinds := decodeCanonical(document, nil, reflect.ValueOf(&actual).Elem(), p)
	if hasOwnKinds {
		require.Nil(t, (&kindChecker{scanner: scanner{document: document}}).checkValue(p, 0, false), "document %q", document)
	}
	if isAccepted {
		require.True(t, json.Valid(document) && decodeStrictly(bytes.TrimSpace(document), &expected), "document %q", document)
	}
	if isAccepted && (&kindChecker{scanner: scanner{document: document}}).checkValue(p, 0, false) == nil {
		require.NoError(t, decodeStandard(document, nil, reflect.ValueOf(new(plainOrder)), p), "document %q", document)
	}
	if DecodePlainInput(document, new(plainOrder)) {
		require.True(t, isAccepted && utf8.Valid(document), "document %q", document)
		require.NoError(t, CheckInput(document, p.goType), "document %q", document)
	}
	if !reflect.DeepEqual(expected, actual) {
		require.Equal(t, expected, actual, "document %q", document)
	}
	return isAccepted
}

func TestCanonicalDecoderAgreesWithStandardLibraryAfterEverySingleByteEdit(t *testing.T) {
	document, err := json.Marshal(buildPlainOrder())
	require.NoError(t, err)
	require.True(t, checkCanonicalResult(t, document))
	checkSingleEdits(t, document)
}

func checkSingleEdits(t *testing.T, document []byte) {
	t.Helper()
	for offset := range len(document) + 1 {
		head, tail := document[:offset], document[min(offset+1, len(document)):]
		checkCanonicalResult(t, head)
		checkCanonicalResult(t, slices.Concat(head, tail))
		for _, character := range []byte("\x00\n\r \"\\,:[]{}-+.019=_eEAn\x7f\xc3\xff") {
			checkCanonicalResult(t, slices.Concat(head, []byte{character}, tail))
			checkCanonicalResult(t, slices.Concat(head, []byte{character}, document[offset:]))
		}
	}
}

// escapedDocument has whitespace, reordered members and every kind of escape.
const escapedDocument = ` { "Counts" : [ [ 1 , 2 ] , [ ] ] ,	"name": "\"\\\/\b\f\n\r\t\u00fC\ud83d\ude00\\", "i": -1, "Empty": { },
"Tags" : { "a" : "" , "\u0062":"" } } `

func TestCanonicalDecoderAcceptsDocumentsOfOtherEncoders(t *testing.T) {
	document := []byte(escapedDocument)
	require.True(t, checkCanonicalResult(t, document))
	checkSingleEdits(t, document)
	for _, refused := range []string{
		`{"name":"\ud83d"}`, `{"name":"\ud83d\u0041"}`, `{"name":"\ude00"}`, `{"i":1,"i":1}`, `{"i":1,}`, `{"Ratio":16777217}`, `{"Ratio":1.}`,
		`{"Tags":{"a":"","\u0061":""}}`, `{"Tags":{"a":"",}}`, `{"plainHeader":{}}`,
	} {
		require.False(t, checkCanonicalResult(t, []byte(refused)), refused)
	}
}

func FuzzCanonicalDecoder(f *testing.F) {
	document, err := json.Marshal(buildPlainOrder())
	require.NoError(f, err)
	f.Add(document)
	for _, seed := range []string{
		`null`, `{}`, `{"id":-0}`, `{"i":-0}`, `{"id":1,"id":null}`, `{"Excluded":1}`, `{"-":1}`, `{"Name":"a"}`, `{"Data":[1]}`,
		`{"Data":"AQ=="}`, `{"Data":"AR=="}`, "{\"Data\":\"AQ\r\n\r\n==\"}", `{"Counts":]}`, `{"Limit":null}`, `{"name":"a\"}`,
		escapedDocument, `{"name":"\ud83d"}`, `{"name":"\ude00\ud83d"}`, `{"name":"\u+123"}`, `{"id":1,"i":1,"id":2}`, `{"Due":null}`,
		`{"Weights":[null]}`, `{"Origins":[""]}`,
		strings.Repeat(`{"Children":[`, 6000) + strings.Repeat(`]}`, 6000),
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, document []byte) { checkCanonicalResult(t, document) })
}

func TestCanonicalDecoderSkipsOtherTypesAndNonzeroTargets(t *testing.T) {
	type addressPointer *netip.Addr
	for _, target := range []any{
		new(any), new(map[int]int), new([1]int), new(json.Number), new(json.RawMessage), new(struct{ netip.Addr }), new(addressPointer),
		new(struct{ *plainOrder }), new(map[netip.Addr]int), new(struct{ plainKey }), &plainOrder{ID: 1},
		new(struct {
			plainAudit `json:"audit"`
		}),
		new(struct {
			Count int `json:"count,string"`
		}),
	} {
		value := reflect.ValueOf(target).Elem()
		isDecoded, _ := decodeCanonical([]byte("null"), nil, value, getPlan(value.Type()))
		require.False(t, isDecoded, "type %T", target)
	}
}

func TestCanonicalDecoderNoticesEachMarkThatKindCheckerRefuses(t *testing.T) {
	order := buildPlainOrder()
	order.Children[1].NAME, order.Children[1].Seal = "c", []byte{1}
	document, err := json.Marshal(order)
	require.NoError(t, err)
	p, refusedCount := getPlan(reflect.TypeOf(order)), 0
	for _, parent := range []pathHash{0, pathHash(0).extend(hashName("Children"))} {
		for _, f := range p.fields {
			for _, mark := range []uint64{bytesMark, stringMark} {
				marks := omittedSet{parent.extend(f.nameHash).extend(mark).truncate()}
				isDecoded, hasOwnKinds := decodeCanonical(document, marks, reflect.New(p.goType).Elem(), p)
				require.True(t, isDecoded)
				isAccepted := (&kindChecker{scanner{document: document}, marks}).checkValue(p, 0, false) == nil
				require.Equal(t, isAccepted, hasOwnKinds, "field %s", f.name)
				if !isAccepted {
					refusedCount++
				}
			}
		}
	}
	require.Equal(t, 11, refusedCount)
}
