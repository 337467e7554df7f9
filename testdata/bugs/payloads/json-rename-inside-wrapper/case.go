package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"time"

	"github.com/gulmarfreight/callkernel"
)

// optional has the shape of the usual generic wrappers for optional values.
type optional[T any] struct{ value *T }

func (o optional[T]) MarshalJSON() ([]byte, error)     { return json.Marshal(o.value) }
func (o *optional[T]) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, &o.value) }

type depositV1 struct {
	Cents int `json:"cents,omitempty"`
}

type declaredDeposit struct {
	AmountCents int `json:"amount_cents,omitempty" callkernel:"formerly=cents"`
}

type undeclaredDeposit struct {
	AmountCents int `json:"amount_cents,omitempty"`
}

type order[T any] struct {
	Deposit T `json:"deposit,omitzero"`
}

// variant is a method whose calls release 1 makes, and release 2 handles.
type variant struct {
	submitCall      func(context.Context) (callkernel.CallID, error)
	registerHandler func(*callkernel.Kernel)
}

func declareVariant[Old, New any](name string, deposit Old, getCents func(New) int) variant {
	return variant{
		submitCall: func(ctx context.Context) (callkernel.CallID, error) {
			return callkernel.NewMethod[order[Old], int]("booking", name).Submit(ctx, node, name, order[Old]{deposit})
		},
		registerHandler: func(k *callkernel.Kernel) {
			callkernel.NewMethod[order[New], int]("booking", name).HandleTx(k, func(_ context.Context, _ *callkernel.Tx, request order[New]) (int, error) {
				return getCents(request.Deposit), nil
			})
		},
	}
}

func declareVariants() []variant {
	deposit := &depositV1{Cents: 500}
	if os.Getenv("CONTROL") == "1" { // The same documents, with a pointer and a slice.
		return []variant{
			declareVariant("declared", deposit, func(d *declaredDeposit) int { return d.AmountCents }),
			declareVariant("undeclared", deposit, func(d *undeclaredDeposit) int { return d.AmountCents }),
			declareVariant("array", []depositV1{*deposit, {}}, func(d []undeclaredDeposit) int { return d[0].AmountCents }),
		}
	}
	return []variant{
		declareVariant("declared", optional[depositV1]{deposit}, func(d optional[declaredDeposit]) int { return d.value.AmountCents }),
		declareVariant("undeclared", optional[depositV1]{deposit}, func(d optional[undeclaredDeposit]) int { return d.value.AmountCents }),
		declareVariant("array", [2]depositV1{*deposit}, func(d [2]undeclaredDeposit) int { return d[0].AmountCents }),
	}
}

func declareService(release int) serviceDeclaration {
	variants := declareVariants()
	return serviceDeclaration{
		registerHandlers: func(k *callkernel.Kernel) {
			for _, v := range variants {
				if release == 2 {
					v.registerHandler(k)
				}
			}
		},
		operations: map[string]operation{
			"submit_calls": func(ctx context.Context, _ url.Values) (any, error) {
				var ids []callkernel.CallID
				for _, v := range variants {
					id, err := v.submitCall(ctx)
					if err != nil {
						return nil, err
					}
					ids = append(ids, id)
				}
				return ids, nil
			},
			"wait_for_outcome": func(ctx context.Context, parameters url.Values) (any, error) {
				id, err := callkernel.ParseCallID(parameters.Get("id"))
				for ; err == nil; time.Sleep(50 * time.Millisecond) {
					var status callkernel.Status
					if status, err = node.GetStatus(ctx, id); status.State == callkernel.StateDone {
						cents, err := callkernel.NewMethod[struct{}, int]("booking", status.Method[len("booking."):]).WaitAt(ctx, node, id)
						return fmt.Sprintf("%s: done with %d cents", status.Method, cents), err
					} else if callkernel.GetCode(status.Err) == callkernel.CodeInvalidPayload {
						return status.Method + ": refused", nil
					}
				}
				return nil, err
			},
		},
	}
}
