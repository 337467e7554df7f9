package main

import (
	"context"
	"encoding/json"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkernelhttp"
)

// money has unexported fields and a default currency.
type money struct {
	cents    int
	currency string
}

type encodedMoney struct {
	Cents    int    `json:"cents"`
	Currency string `json:"currency"`
}

func (m money) MarshalJSON() ([]byte, error) { return json.Marshal(encodedMoney{m.cents, m.currency}) }

func (m *money) UnmarshalJSON(data []byte) error {
	encoded := encodedMoney{Currency: "EUR"}
	err := json.Unmarshal(data, &encoded)
	*m = money{encoded.Cents, encoded.Currency}
	return err
}

// point is encoded as GeoJSON, whose member "type" is constant.
type point struct{ Longitude, Latitude float64 }

type encodedPoint struct {
	Type        string     `json:"type"`
	Coordinates [2]float64 `json:"coordinates"`
}

func (p point) MarshalJSON() ([]byte, error) {
	return json.Marshal(encodedPoint{"Point", [2]float64{p.Longitude, p.Latitude}})
}

func (p *point) UnmarshalJSON(data []byte) error {
	var encoded encodedPoint
	err := json.Unmarshal(data, &encoded)
	*p = point{encoded.Coordinates[0], encoded.Coordinates[1]}
	return err
}

// parcel gives its nested struct, which has no json tags, other member names.
type parcel struct{ Size dimensions }

type dimensions struct{ LengthMillimeters int }

type encodedDimensions struct {
	LengthMillimeters int `json:"length_mm"`
}

type encodedParcel struct {
	Size encodedDimensions `json:"size"`
}

func (p parcel) MarshalJSON() ([]byte, error) {
	return json.Marshal(encodedParcel{encodedDimensions(p.Size)})
}

func (p *parcel) UnmarshalJSON(data []byte) error {
	var encoded encodedParcel
	err := json.Unmarshal(data, &encoded)
	p.Size = dimensions(encoded.Size)
	return err
}

func declareEcho[T any](service *serviceDeclaration, name string) {
	method, registerOthers := callkernel.NewMethod[T, T]("booking", name), service.registerHandlers
	service.routes = append(service.routes, callkernelhttp.ExposeMethod(method, nil))
	service.registerHandlers = func(k *callkernel.Kernel) {
		registerOthers(k)
		method.HandleTx(k, func(_ context.Context, _ *callkernel.Tx, request T) (T, error) { return request, nil })
	}
}

func declareService(int) serviceDeclaration {
	service := serviceDeclaration{registerHandlers: func(*callkernel.Kernel) {}}
	declareEcho[money](&service, "money")
	declareEcho[point](&service, "point")
	declareEcho[parcel](&service, "parcel")
	return service
}
