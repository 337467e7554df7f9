package callkernelhttp_test

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel"
)

// point has a constant member, and a coordinate that only its marshalers know.
type point struct{ longitude float32 }

func (p point) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]any{"type": "Point", "longitude": p.longitude})
}

func (p *point) UnmarshalJSON(data []byte) error {
	return json.Unmarshal(data, &struct{ Longitude *float32 }{&p.longitude})
}

func TestCustomUnmarshalerIsJudgedByItsResult(t *testing.T) {
	t.Parallel()
	type stop struct {
		order

		Point        point
		Price        defaultedPrice
		Temperatures []float64
	}
	d := serveBookAs[stop, int](startDeployment(t, 1))
	for body, expectedStatus := range map[string]int{
		`{"Point": {"type": "Point", "longitude": 10.5}}`: http.StatusOK,
		`{"Price": {"LegacyCurrency": "EUR"}}`:            http.StatusOK,
		`{"Point": {"longitude": 1234567.89}}`:            http.StatusBadRequest,
		`{"Point": {"longitude": 1, "Longitude": 2}}`:     http.StatusBadRequest,
		`{"Price": {"Tax": {"Cents": null}}}`:             http.StatusBadRequest,
		`{"Temperatures": [-18.5, null]}`:                 http.StatusBadRequest,
	} {
		t.Run(body, func(t *testing.T) {
			d := *d
			d.tb = t
			d.sendRequest(expectedStatus, "POST", "/calls/booking.book?wait=1m", body, body)
		})
	}
}

type (
	opaqueReceipt struct{ cents int }
	opaqueCodec   struct{ callkernel.JSONCodec }
)

func (opaqueCodec) Unmarshal(_ []byte, target any) error {
	target.(*opaqueReceipt).cents = 500
	return nil
}

func TestResponseWithoutExportedFieldsIsNotEmptied(t *testing.T) {
	t.Parallel()
	d := serveBookAs[order, opaqueReceipt](startDeployment(t, 1), callkernel.WithCodec(opaqueCodec{}))
	assert.Contains(t, d.sendRequest(http.StatusOK, "POST", "/calls/booking.book?wait=1m", "key", `{"truck": "t1"}`), `"response_error"`)
}
