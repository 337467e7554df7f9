//go:build !legacy

package main

import (
	"context"

	ck "github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/admin"
)

var (
	node     *ck.Node
	approval = ck.NewSignal[Request]("approval")
)

func openNode(ctx context.Context, directory *ck.Directory) process {
	config := ck.NodeConfig{
		Name: *nodeName, DataDirectory: *nodeName, Directory: directory, Insecure: true, Setup: setUpKernel,
		Retention: *retention, IdempotencyKeyRetention: *keyRetention,
	}
	setOptionalField(&config, "KeepOldFormats", *keepsOldFormats)
	if declaresResultHooks {
		for _, method := range methods {
			declareResultHook(&config, method)
		}
	}
	var err error
	node, err = ck.OpenNode(ctx, config)
	exitOnError(err)
	_, err = admin.StartNode(node, admin.Options{AllowAnonymous: true})
	exitOnError(err)
	listKernels = node.ListKernels
	return node
}

func buildLabelOptions(labels map[string]string) (options []ck.CallOption) {
	for name, value := range labels {
		options = append(options, ck.WithLabel(name, value))
	}
	return options
}

func sendSignal(ctx context.Context, tx *ck.Tx, id ck.CallID, c command) error {
	return approval.SendWithKey(ctx, tx, id, c.IdempotencyKey, c.Requests[0])
}

// executeSignalStep waits for a signal, or for the first of step.Cases, whose Branch it then executes.
func executeSignalStep(ctx context.Context, run *ck.Run, step Step, received *[]string) error {
	if step.Kind == "signal" {
		payload, err := approval.Wait(ctx, run, step.Name)
		*received = append(*received, payload.Token)
		return err
	}
	var cases []ck.Case
	var payload Request
	for _, selectCase := range step.Cases {
		switch selectCase.Kind {
		case "signal":
			cases = append(cases, approval.Receive(&payload))
		case "sleep":
			cases = append(cases, ck.After(convertMilliseconds(selectCase.DurationMs)))
		default:
			child, err := callChild(ctx, run, selectCase)
			if err != nil {
				return err
			}
			cases = append(cases, child)
		}
	}
	index, err := run.Select(ctx, step.Name, cases...)
	if err != nil {
		return err
	}
	if payload.Token != "" {
		*received = append(*received, payload.Token)
	}
	return executeSteps(ctx, run, step.Cases[index].Branch, received)
}

func executeNodeCommand(ctx context.Context, c command, id ck.CallID) (any, error) {
	switch c.Operation {
	case "call":
		request := c.Requests[0]
		id, err := methods[c.Method].Submit(ctx, node, c.IdempotencyKey+request.Token, request, buildCallOptions(c, request)...)
		return []string{id.String()}, err
	case "signal":
		return true, approval.Submit(ctx, node, id, c.IdempotencyKey, c.Requests[0])
	case "cancel":
		_, err := node.Cancel(ctx, id)
		return true, err
	default:
		return convertStatus(node.GetStatus(ctx, id))
	}
}
