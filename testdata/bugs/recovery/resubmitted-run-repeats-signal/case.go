package main

import (
	"context"
	"crypto/rand"

	ck "github.com/gulmarfreight/callkernel"
)

func init() { executeOtherStep, declaresResultHooks = executeInstallmentStep, false }

// executeInstallmentStep waits for a signal, or sends one with a generated key to the call whose id is step.Request.Token.
func executeInstallmentStep(ctx context.Context, run *ck.Run, step Step, _ *[]string) error {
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
