package main

import (
	"context"
	"fmt"
	"net/url"
	"strings"

	"github.com/gulmarfreight/callkernel"
)

// Weekday is stored as its name, and its text is the first three letters.
type Weekday string

func (d Weekday) MarshalText() ([]byte, error) { return []byte(d[:3]), nil }

func (d *Weekday) UnmarshalText(text []byte) error {
	*d = map[string]Weekday{"mon": "monday", "tue": "tuesday"}[strings.ToLower(string(text))]
	return nil
}

type Insurance struct {
	Cents int `json:"cents,omitempty"`
}

type Order struct {
	*Insurance
	Days       []Weekday       `json:"days"`
	CentsByDay map[Weekday]int `json:"cents_by_day"`
}

func (o Order) describeValues() string {
	return fmt.Sprintf("has_insurance=%t days=%q cents_by_day=%v", o.Insurance != nil, o.Days, o.CentsByDay)
}

var describeOrder = callkernel.NewMethod[Order, string]("booking", "describe_order")

func declareService(int) serviceDeclaration {
	orders := map[string]Order{
		"map_key":          {CentsByDay: map[Weekday]int{"monday": 500, "tuesday": 700}},
		"embedded_pointer": {Insurance: &Insurance{}},
		"control":          {Insurance: &Insurance{Cents: 1}, Days: []Weekday{"monday", "tuesday"}},
	}
	return serviceDeclaration{
		registerHandlers: func(k *callkernel.Kernel) {
			describeOrder.HandleTx(k, func(_ context.Context, _ *callkernel.Tx, order Order) (string, error) {
				return order.describeValues(), nil
			})
		},
		operations: map[string]operation{
			"send_order": func(ctx context.Context, parameters url.Values) (any, error) {
				order := orders[parameters.Get("order")]
				received, err := describeOrder.SubmitAndWait(ctx, node, parameters.Get("order"), order)
				return map[string]string{"sent": order.describeValues(), "received": received}, err
			},
		},
	}
}
