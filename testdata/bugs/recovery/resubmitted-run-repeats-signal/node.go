package main

// This file replaces node.go of harness/procedures.

import (
	"context"
	"crypto/rand"
	"errors"

	ck "github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/admin"
)

var (
	node           *ck.Node
	errUnsupported = errors.New("this harness does not support the operation")
)

func openNode(ctx context.Context, directory *ck.Directory) process {
	var err error
	node, err = ck.OpenNode(ctx, ck.NodeConfig{
		Name: *nodeName, DataDirectory: *nodeName, Directory: directory, Insecure: true, Retention: *retention, Setup: setUpKernel,
	})
	exitOnError(err)
	_, err = admin.StartNode(node, admin.Options{AllowAnonymous: true})
	exitOnError(err)
	listKernels = node.ListKernels
	return node
}

func buildLabelOptions(map[string]string) []ck.CallOption { return nil }

func sendSignal(context.Context, *ck.Tx, ck.CallID, command) error { return errUnsupported }

// executeSelectStep waits for a signal, or sends one with a generated key to the call whose id is step.Request.Token.
func executeSelectStep(ctx context.Context, run *ck.Run, step Step, _ *[]string) error {
	installment := ck.NewSignal[string]("installment")
	if step.Kind == "wait_for_signal" {
		_, err := installment.Wait(ctx, run, step.Name)
		return err
	}
	id, err := ck.ParseCallID(step.Request.Token)
	if err != nil {
		return err
	}
	key, err := ck.Do(ctx, run, "generate-key", func(context.Context) (string, error) { return rand.Text(), nil })
	if err != nil {
		return err
	}
	return installment.Submit(ctx, node, id, key, "pay")
}

func executeNodeCommand(context.Context, command, ck.CallID) (any, error) { return nil, errUnsupported }
