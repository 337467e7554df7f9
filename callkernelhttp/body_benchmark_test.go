package callkernelhttp

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

type manifest struct {
	Note  string `json:"note"`
	Items []struct {
		Name   string `json:"name"`
		Count  int    `json:"count"`
		IsCold bool   `json:"is_cold"`
	} `json:"items"`
	Weights []float64 `json:"weights"`
}

// BenchmarkDecodeBody decodes about 1 MiB of each shape, with the spaces and the order of members of another language's encoder.
func BenchmarkDecodeBody(b *testing.B) {
	repeat := func(text string) string { return strings.Repeat(text, 1<<20/len(text)) }
	for _, shape := range []struct{ name, text string }{
		{"letters", fmt.Sprintf(`{"note": "%s"}`, repeat("a"))},
		{"prose", fmt.Sprintf(`{"note": "%s"}`, repeat(`The driver said, \"Z\u00fcrich is closed\", and waited at the dock for an hour.\n`))},
		{"items", fmt.Sprintf(`{"items": [%s{}]}`, repeat(`{"count": 12, "is_cold": true, "name": "pallet of apples"}, `))},
		{"floats", fmt.Sprintf(`{"weights": [%s1]}`, repeat(`1234.5, `))},
	} {
		b.Run(shape.name, func(b *testing.B) {
			limiter := newBodyLimiter(4 << 20)
			for b.Loop() {
				body := &requestBody{limiter: limiter, text: []byte(shape.text)}
				_, err := decodeBody[manifest](b.Context(), body)
				require.NoError(b, err)
				body.release()
			}
		})
	}
}
