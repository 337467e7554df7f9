package apitest_test

import (
	"encoding/json"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

type (
	pickupDate   struct{ time.Time }
	deliveryDate struct{ time.Time }
	// datedPrice declares its own marshalers, which keep both fields.
	datedPrice struct {
		pickupDate

		Cents int
	}
	datedPriceDocument struct {
		At    time.Time
		Cents int
	}
)

func (p datedPrice) MarshalJSON() ([]byte, error) {
	return json.Marshal(datedPriceDocument{p.Time, p.Cents})
}

func (p *datedPrice) UnmarshalJSON(data []byte) error {
	var document datedPriceDocument
	err := json.Unmarshal(data, &document)
	p.Time, p.Cents = document.At, document.Cents
	return err
}

func TestFieldThatAnEmbeddingDropsIsRefused(t *testing.T) {
	type (
		unexported struct {
			pickupDate

			Cents int
		}
		nested        struct{ timedPrice }
		nestedPointer struct{ *timedPrice }
		nestedWithTag struct {
			timedPrice `json:"price"`
		}
		twoMarshalers struct {
			time.Time
			netip.Addr
		}
		ambiguousMarshalers struct {
			pickupDate
			deliveryDate
		}
		inheritedUnmarshaler struct {
			aliasPrice

			Deposit int
		}
		nestedUnmarshaler struct{ inheritedUnmarshaler }
		hiddenByTag       struct {
			oldPrice

			Total int `json:"cents"`
		}
		shadowed struct {
			netPrice

			Cents int
		}
	)
	now := time.Unix(1_800_000_000, 0).UTC()
	for name, value := range map[string]any{
		"unexported":            unexported{pickupDate{now}, 500},
		"nested":                nested{timedPrice{now, 500}},
		"nested pointer":        nestedPointer{&timedPrice{now, 500}},
		"nested with tag":       nestedWithTag{timedPrice{now, 500}},
		"nested in a map":       map[string]any{"price": nested{timedPrice{now, 500}}},
		"two marshalers":        twoMarshalers{now, netip.IPv6Loopback()},
		"ambiguous marshalers":  ambiguousMarshalers{pickupDate{now}, deliveryDate{now}},
		"inherited unmarshaler": inheritedUnmarshaler{aliasPrice{900}, 500},
		"nested unmarshaler":    []nestedUnmarshaler{{inheritedUnmarshaler{aliasPrice{900}, 500}}},
		"hidden by a tag":       hiddenByTag{oldPrice{500}, 900},
		"shadowed":              shadowed{netPrice{500}, 900},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := callkernel.JSONCodec{}.Marshal(value)
			require.ErrorIs(t, err, callkernel.ErrInvalidPayload)
		})
	}
	for _, value := range []any{
		unexported{pickupDate: pickupDate{now}}, nested{timedPrice{Time: now}}, ambiguousMarshalers{}, inheritedUnmarshaler{aliasPrice: aliasPrice{900}},
		hiddenByTag{Total: 900}, shadowed{Cents: 900}, datedPrice{pickupDate{now}, 500}, struct{ datedPrice }{datedPrice{pickupDate{now}, 500}},
	} {
		actual, err := convertPayload(t, value, value)
		require.NoError(t, err, "%T", value)
		require.Equal(t, value, actual)
	}
}
