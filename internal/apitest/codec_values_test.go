package apitest_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/big"
	"net/netip"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

const (
	latin1City = "G\xf6teborg"
	cardNumber = 4000123456789010
)

type (
	hiddenText struct{ text string }
	chainLink  struct{ Next *chainLink }
	// timedPrice inherits the marshaler of time.Time.
	timedPrice struct {
		time.Time

		Cents int
	}
	panickingCard int64
	// writeOnlyPrice has a marshaler whose document its type does not decode.
	writeOnlyPrice struct{ Value int }
	// delayedStop decodes its interface field by itself.
	delayedStop struct{ Delay fmt.Stringer }
)

func (h hiddenText) MarshalJSON() ([]byte, error) { return json.Marshal(h.text) }

func (h *hiddenText) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, &h.text) }

func (p writeOnlyPrice) MarshalJSON() ([]byte, error) { return json.Marshal(oldPrice{p.Value}) }

func (s *delayedStop) UnmarshalJSON(data []byte) error {
	var concrete struct{ Delay time.Duration }
	err := json.Unmarshal(data, &concrete)
	s.Delay = concrete.Delay
	return err
}

func (*panickingCard) UnmarshalJSON(data []byte) error { panic("bad card " + string(data)) }

func tryRequest[T any](node *kerneltest.Node, request T) error {
	_, err := kerneltest.TryCall(node, callkernel.NewMethod[T, int]("payments", "accept"), request)
	return err
}

func TestLossyValueIsRefusedAtSender(t *testing.T) {
	_, node := startSingleNode(t)
	type ambiguousPrice struct {
		netPrice
		grossPrice
	}
	var chain *chainLink
	for range 10_001 {
		chain = &chainLink{chain}
	}
	for name, err := range map[string]error{
		"untyped integer":        tryRequest(node, map[string]any{"id": 9007199254740993}),
		"untyped root":           tryRequest[any](node, int64(-9007199254740993)),
		"struct in an interface": tryRequest(node, []any{wrapper[[]uint64]{[]uint64{math.MaxUint64}}}),
		"untyped json.Number":    tryRequest(node, []any{json.Number("9007199254740993")}),
		"untyped big.Int":        tryRequest(node, []any{big.NewInt(9007199254740993)}),
		"string":                 tryRequest(node, latin1City),
		"nested string":          tryRequest(node, wrapper[[]*string]{[]*string{nil, new(latin1City)}}),
		"map key":                tryRequest(node, map[string]int{latin1City: 1}),
		"string in a marshaler":  tryRequest(node, hiddenText{latin1City}),
		"unexported content":     tryRequest(node, wrap(struct{ cents int }{1500})),
		"unexported untyped":     tryRequest(node, []any{errors.New("declined")}),
		"interface with methods": tryRequest(node, wrapper[fmt.Stringer]{time.Second}),
		"interface as root":      tryRequest[fmt.Stringer](node, time.Second),
		"marshaler alone":        tryRequest(node, []writeOnlyPrice{{1500}}),
		"skipped marshaler":      tryRequest(node, map[string]big.Int{"cents": *big.NewInt(5)}),
		"inherited marshaler":    tryRequest(node, timedPrice{time.Now(), 1500}),
		"ambiguous field":        tryRequest(node, ambiguousPrice{netPrice{1}, grossPrice{2}}),
		"zone offset":            tryRequest(node, time.Unix(0, 0).In(time.FixedZone("LMT", 4332))),
		"undecodable depth":      tryRequest(node, chain),
		"NaN":                    tryRequest(node, math.NaN()),
	} {
		t.Run(name, func(t *testing.T) { require.ErrorIs(t, err, callkernel.ErrInvalidPayload) })
	}
}

type (
	netPrice   struct{ Cents int }
	grossPrice struct{ Cents int }
)

func TestExactValuesSurvive(t *testing.T) {
	type embedded struct {
		Price oldPrice `json:",embed"` // Go 1.27 knows the option.
	}
	for _, value := range []any{
		float32(7.038531e-26), float32(math.MaxFloat32), math.SmallestNonzeroFloat64, int64(math.MinInt64), uint64(math.MaxUint64),
		"Göteborg \ufffd", `\ufffd`, []byte(latin1City), map[string]any{"id": float64(1 << 60), "text": "<a>", "list": []any{nil, true}},
		embedded{oldPrice{1500}}, big.NewInt(9007199254740993), netip.MustParseAddr("127.0.0.1"), timedPrice{Time: time.Unix(1, 2).UTC()},
		wrapper[json.Number]{"9007199254740993"}, order{ID: 1}, hiddenText{"\ufffd"}, delayedStop{time.Second},
	} {
		actual, err := convertPayload(t, value, value)
		require.NoError(t, err, "%T", value)
		require.Equal(t, value, actual)
	}
}

// logBuffer collects the log of a kernel.
type logBuffer struct {
	mutex  sync.Mutex
	buffer bytes.Buffer
}

func (b *logBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.Write(data)
}

func (b *logBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.String()
}

func captureLog(node *kerneltest.Node) *logBuffer {
	log := new(logBuffer)
	node.Config.Logger = slog.New(slog.NewTextHandler(log, nil))
	return log
}

func TestDecodeErrorNamesFieldButNoValue(t *testing.T) {
	card := fmt.Sprint(cardNumber)
	for _, test := range []struct {
		sent, target any
		expected     string
	}{
		{wrapper[int64]{cardNumber}, wrapper[int32]{}, `field "Item": the JSON number does not fit type int32`},
		{wrapper[[]string]{[]string{card}}, wrapper[[]time.Time]{}, `field "Item.*": the JSON string does not fit type time.Time`},
		{map[string]wrapper[string]{card: {card}}, map[string]wrapper[int]{}, `field "*.Item"`},
		{map[string]int{card: 1}, map[int8]int{}, "does not fit type map[int8]int"},
		{map[string]int{card: 1}, newPrice{}, `has the field "*"`},
	} {
		_, err := convertPayload(t, test.sent, test.target)
		require.ErrorContains(t, err, test.expected)
		require.NotContains(t, err.Error(), card)
	}
	err := callkernel.JSONCodec{}.Unmarshal([]byte(card+"x"), new(int))
	require.EqualError(t, err, "invalid_payload: the payload is not valid JSON")
	_, err = callkernel.JSONCodec{}.Marshal(json.Number(card + "x"))
	require.NotContains(t, err.Error(), card)
}

//go:noinline
func chargeCard(number int64) int { return []int{1}[number] }

func TestStatusAndLogHaveNoPayloadValue(t *testing.T) {
	handleNothing := func(context.Context, *callkernel.Tx, int32) (int, error) { return 0, nil }
	handleWith := func(work func(card int64)) registration {
		return func(k *callkernel.Kernel) {
			callkernel.NewMethod[int64, int]("payments", "card").HandleTx(k, func(_ context.Context, _ *callkernel.Tx, card int64) (int, error) {
				work(card)
				return 0, nil
			}, quickRetries)
		}
	}
	for name, register := range map[string]registration{
		"decode": func(k *callkernel.Kernel) {
			callkernel.NewMethod[int32, int]("payments", "card").HandleTx(k, handleNothing)
		},
		"other codec": func(k *callkernel.Kernel) {
			callkernel.NewMethod[int32, int]("payments", "card", callkernel.WithCodec(standardCodec{})).HandleTx(k, handleNothing)
		},
		"unmarshaler panics": func(k *callkernel.Kernel) {
			callkernel.NewMethod[panickingCard, int]("payments", "card").HandleTx(k,
				func(context.Context, *callkernel.Tx, panickingCard) (int, error) { return 0, nil }, quickRetries)
		},
		"panic with the request": handleWith(func(card int64) { panic(card) }),
		"runtime error":          handleWith(func(card int64) { chargeCard(card) }),
	} {
		t.Run(name, func(t *testing.T) {
			_, nodes := newCluster(t, "payments-1")
			node, log := nodes[0], captureLog(nodes[0])
			startNode(node, register)
			status := node.WaitForStatus(kerneltest.Call(node, callkernel.NewMethod[int64, int]("payments", "card"), cardNumber), hasError)
			node.Stop()
			require.NotRegexp(t, fmt.Sprintf("%d|%[1]x", cardNumber), status.Err.Error()+log.String())
		})
	}
}

func TestConnectionStringIsRefusedAsPath(t *testing.T) {
	directory := t.TempDir()
	t.Chdir(directory)
	node := kerneltest.NewCluster(t, "payments-1").Nodes[0]
	for _, path := range []string{
		"host=db password=secret", "postgres://app:secret@db/payments", "app:secret@tcp(db:3306)/payments", "app:secret@/payments",
		"Server=db;Password=secret;", "jdbc:postgresql:secret", "file:a.db?_auth_pass=secret", "a.db?mode=rwc&_auth_pass=secret",
		filepath.Join(directory, "postgres://app:secret@db/payments"),
	} {
		node.Config.Path = path
		err := node.Open()
		require.ErrorIs(t, err, callkernel.ErrInvalidArgument, path)
		require.NotContains(t, err.Error(), "secret")
	}
	files, err := filepath.Glob("*")
	require.NoError(t, err)
	require.Empty(t, files)
}
