package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

// Limit is embedded in limitRequest: nil means no limit, and a pointer to the zero value means a limit of 0.
type Limit struct{ LimitCents int }

type limitRequest struct {
	Account string
	*Limit
}

type (
	freezeRequest   struct{ Frozen bool }
	approvalRequest struct{ Approved bool }
	orderRequestV1  struct{ Account, Note string }
	orderRequestV2  struct {
		Account string
		_       struct{} `callkernel:"removed=Note"`
	}
	receipt struct{ Reference string }
)

var (
	// charge inserts a row and returns its random nonce. The table has no unique constraint, so duplicates stay visible.
	charge   = ck.NewMethod[string, string]("payments", "charge")
	deposit  = ck.NewMethod[string, string]("payments", "deposit") // Replaces charge in the release "replaced-child".
	hold     = ck.NewMethod[string, string]("payments", "hold")    // Runs until it is cancelled.
	decline  = ck.NewMethod[string, string]("payments", "decline") // Fails permanently.
	workflow = ck.NewMethod[string, string]("payments", "workflow")
	setLimit = ck.NewMethod[limitRequest, string]("payments", "set-limit")
	setFlag  = ck.NewMethod[any, string]("payments", "set-flag")
	orderV1  = ck.NewMethod[orderRequestV1, string]("payments", "order")
	orderV2  = ck.NewMethod[orderRequestV2, string]("payments", "order")

	methodsByName = map[string]*ck.Method[string, string]{"": charge, "hold": hold, "decline": decline, "workflow": workflow}
)

func insertRow(ctx context.Context, tx *ck.Tx, key string) (nonce string, err error) {
	nonce = rand.Text()[:8]
	_, err = tx.ExecContext(ctx, "INSERT INTO entries VALUES (?, ?, ?)", key, nonce, time.Now().UnixMilli())
	return nonce, err
}

func insertRequest[Request any](ctx context.Context, tx *ck.Tx, request Request) (string, error) {
	return insertRow(ctx, tx, fmt.Sprintf("%+v", request))
}

// recordExternalCharge stands for a request to a payment provider: it appends key to the file external-charges.
func recordExternalCharge(key string) error {
	file, err := os.OpenFile("external-charges", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(file, key)
	return errors.Join(err, file.Close())
}

// runWorkflowSteps executes the steps of workflow as the given release defines them. Every release charges once per run.
func runWorkflowSteps(ctx context.Context, run *ck.Run, release, key string) error {
	newChargeStep := func(name string) func() error {
		return func() error {
			_, err := ck.Do(ctx, run, name, func(context.Context) (string, error) { return "reference", recordExternalCharge(key) })
			return err
		}
	}
	reserveSlot := func() error {
		_, err := ck.Do(ctx, run, "reserve", func(context.Context) (int, error) {
			time.Sleep(20 * time.Millisecond)
			return 7, nil
		})
		return err
	}
	chargeWithReceipt := func() error {
		_, err := ck.Do(ctx, run, "charge-deposit", func(context.Context) (receipt, error) { return receipt{"reference"}, recordExternalCharge(key) })
		return err
	}
	newChildStep := func(method *ck.Method[string, string], name string) func() error {
		return func() error {
			_, err := method.RunChild(ctx, run, name, "child-of-"+key)
			return err
		}
	}
	steps := []func() error{newChargeStep("charge"), reserveSlot}
	switch {
	case release == "renamed-in-one-branch" && !strings.HasPrefix(key, "express"):
		steps[0] = newChargeStep("charge-deposit")
	case release == "renamed-retyped-reordered":
		steps = []func() error{reserveSlot, chargeWithReceipt}
	case release == "replaced-child":
		steps = []func() error{reserveSlot, newChildStep(deposit, "charge-deposit")}
	case key == "replaced-child":
		steps[0] = newChildStep(charge, "charge")
	}
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

func setUpKernel(ctx context.Context, k *ck.Kernel, release string) error {
	if k.Instance().Service == "payments" {
		charge.HandleTx(k, insertRow)
		deposit.HandleTx(k, insertRow)
		setLimit.HandleTx(k, insertRequest[limitRequest])
		setFlag.HandleTx(k, insertRequest[any])
		if release == "" {
			orderV1.HandleTx(k, insertRequest[orderRequestV1])
		} else {
			orderV2.HandleTx(k, insertRequest[orderRequestV2])
		}
		decline.HandleTx(k, func(context.Context, *ck.Tx, string) (string, error) {
			return "", ck.Permanent(errors.New("the provider declined the charge"))
		})
		hold.Handle(k, func(ctx context.Context, _ *ck.Run, _ string) (ck.CommitFunc[string], error) {
			<-ctx.Done()
			return nil, ctx.Err()
		})
		workflow.Handle(k, func(ctx context.Context, run *ck.Run, key string) (ck.CommitFunc[string], error) {
			if err := runWorkflowSteps(ctx, run, release, key); err != nil {
				return nil, err
			}
			if release == "" { // The first release keeps the run open until the deploy.
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return func(ctx context.Context, tx *ck.Tx) (string, error) { return insertRow(ctx, tx, key) }, nil
		})
	}
	return migrateSchema(ctx, k, "CREATE TABLE IF NOT EXISTS entries (key, nonce, unix_milliseconds)")
}
