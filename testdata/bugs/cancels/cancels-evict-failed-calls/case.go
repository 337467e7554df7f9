package main

import (
	"context"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel"
)

func declareService(int) serviceDeclaration {
	charge := callkernel.NewMethod[string, struct{}]("booking", "charge")
	adaptCallOperation := func(run func(context.Context, *callkernel.Tx, callkernel.CallID) (any, error)) operation {
		return func(ctx context.Context, parameters url.Values) (result any, err error) {
			k, err := node.GetKernel(ctx)
			if err != nil {
				return nil, err
			}
			err = k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
				id, err := callkernel.ParseCallID(parameters.Get("id"))
				if err == nil {
					result, err = run(ctx, tx, id)
				}
				return err
			})
			return result, err
		}
	}
	return serviceDeclaration{
		// FailureRetention and FailureRetentionBytes have their defaults, 7 days and 256 MiB.
		configureNode: func(config *callkernel.NodeConfig) { config.Retention = time.Second },
		registerHandlers: func(k *callkernel.Kernel) {
			charge.HandleTx(k, func(context.Context, *callkernel.Tx, string) (struct{}, error) {
				return struct{}{}, callkernel.Permanent(callkernel.NewError("provider_down", "the provider is down"))
			})
		},
		operations: map[string]operation{
			"make_failed_call": func(ctx context.Context, parameters url.Values) (any, error) {
				k, err := node.GetKernel(ctx)
				if err != nil {
					return nil, err
				}
				byteCount, _ := strconv.Atoi(parameters.Get("byte_count"))
				var id callkernel.CallID
				if err = k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
					id, err = charge.Call(ctx, tx, strings.Repeat("x", byteCount))
					return err
				}); err == nil {
					_, err = charge.Wait(ctx, k, id)
				}
				if callkernel.GetCode(err) != "provider_down" {
					return nil, err
				}
				return id, nil
			},
			"cancel_call": adaptCallOperation(func(ctx context.Context, tx *callkernel.Tx, id callkernel.CallID) (any, error) {
				return tx.Cancel(ctx, id)
			}),
			"redrive_call": adaptCallOperation(func(ctx context.Context, tx *callkernel.Tx, id callkernel.CallID) (any, error) {
				return tx.Redrive(ctx, id, callkernel.RedriveOptions{})
			}),
		},
	}
}
