package main

import (
	"crypto/sha256"
	"encoding/base64"
	"math"
	"math/rand/v2"
	"strings"
)

// otherRequest differs from the first request of every idempotency key.
const otherRequest = "another request"

// drawPaddingBytes returns 0 for most calls, and otherwise a size up to just below the default MaxPayloadBytes.
func drawPaddingBytes(random *rand.Rand) int {
	drawLogUniform := func(low, high float64) int { return int(low * math.Pow(high/low, random.Float64())) }
	switch draw := random.IntN(5000); {
	case draw == 0:
		return drawLogUniform(256<<10, 4000<<10)
	case draw < 25:
		return drawLogUniform(8<<10, 256<<10)
	case draw < 600:
		return drawLogUniform(1, 8<<10)
	}
	return 0
}

// buildPadding returns text that depends on seed and has no period, so that swapped chunks change it.
func buildPadding(seed string, length int) string {
	data := make([]byte, length*3/4+1)
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(seed))).Read(data) // It never fails.
	return base64.RawURLEncoding.EncodeToString(data)[:length]
}

func (p *plan) buildResponsePadding() string {
	return buildPadding("response to "+p.Token, p.ResponsePaddingBytes)
}

// trimResponse returns the Value of the effect row if the padding of response is intact, and another text otherwise.
func (p *plan) trimResponse(response string) string {
	trimmed := strings.TrimSuffix(response, p.buildResponsePadding())
	return trimmed[:min(len(trimmed), maxMessageBytes)]
}
