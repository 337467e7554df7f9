package workload

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
)

// Release selects a version of the handlers. None may cause a second effect in a run of another.
type Release uint8

// The releases. Each differs from ReleaseFirst in one way.
const (
	ReleaseFirst Release = iota
	// ReleaseRenamedSteps gives every step another name.
	ReleaseRenamedSteps
	// ReleaseAddedSteps begins with a further step, and makes its children before its other steps.
	ReleaseAddedSteps
	// ReleaseChangedStepType has step results of 16 bits.
	ReleaseChangedStepType
	// ReleaseChangedRequestType has handlers and hooks that can decode no request.
	ReleaseChangedRequestType
	// ReleaseChangedResponseType can decode no response of a child.
	ReleaseChangedResponseType
	// ReleaseReplacedSteps gives each Do step another name and a result of type string.
	ReleaseReplacedSteps
	// ReleaseDeclaredRenames is ReleaseRenamedSteps with its declarations. It also reads the results of ReleaseReplacedSteps.
	ReleaseDeclaredRenames
	// ReleaseDeclaredAdditions is ReleaseFirst with the declarations that the runs of ReleaseAddedSteps need.
	ReleaseDeclaredAdditions
)

// GetSuccessor returns a release that fits the runs of both r and ReleaseFirst.
func (r Release) GetSuccessor() Release {
	switch r {
	case ReleaseRenamedSteps, ReleaseReplacedSteps:
		return ReleaseDeclaredRenames
	case ReleaseAddedSteps:
		return ReleaseDeclaredAdditions
	default:
		return ReleaseFirst
	}
}

const renamedPrefix = "renamed-"

// changedRequest and changedResponse hide a number field behind a string field.
type (
	changedRequest struct {
		request

		Token string `json:"token"`
	}
	changedResponse struct {
		response

		Time string `json:"time"`
	}
)

// getStepName returns the release's name for the step that ReleaseFirst calls name.
func (t *attempt) getStepName(name string) string {
	release := t.app.config.Release
	if release == ReleaseDeclaredRenames {
		t.run.DeclareRenamedStep(name, renamedPrefix+name)
	}
	if release == ReleaseDeclaredAdditions {
		t.run.DeclareRemovedStep("added")
		t.run.DeclareAddedStep(name)
	}
	if release == ReleaseRenamedSteps || release == ReleaseDeclaredRenames {
		return renamedPrefix + name
	}
	return name
}

type phase = func(*attempt, context.Context) error

func (r Release) listPhases() []phase {
	if r == ReleaseAddedSteps {
		return []phase{
			(*attempt).runAddedStep, (*attempt).runChildren, (*attempt).runSteps, (*attempt).disableCancel,
			(*attempt).sleepDurably, (*attempt).simulateWork, (*attempt).injectFailure,
		}
	}
	return []phase{
		(*attempt).runSteps, (*attempt).disableCancel, (*attempt).runChildren,
		(*attempt).sleepDurably, (*attempt).simulateWork, (*attempt).injectFailure,
	}
}

func (t *attempt) runAddedStep(ctx context.Context) error {
	t.run.DeclareAddedStep("added")
	_, err := callkernel.Do(ctx, t.run, "added", func(context.Context) (string, error) { return "text", nil })
	return err
}

// runStep returns a result that differs in each execution. That includes the error of a step that the handler continues past.
func (t *attempt) runStep(ctx context.Context, index int) (uint64, error) {
	name, config := t.getStepName("step-"+strconv.Itoa(index)), &t.app.config
	compute := func(context.Context) (uint64, error) {
		result := checker.HashWords(uint64(config.Runtime.Now().UnixNano()), uint64(t.info.Attempt))
		if config.ContinuesPastErrors && result%3 == 0 {
			return 0, callkernel.Permanent(fmt.Errorf("result %d: %w", result, errPlanned))
		}
		return result, nil
	}
	var result uint64
	var err error
	switch config.Release {
	case ReleaseChangedStepType:
		result, err = runConvertedStep(ctx, t.run, name, compute, func(value uint64) uint16 { return uint16(value) })
	case ReleaseReplacedSteps:
		result, err = runConvertedStep(ctx, t.run, renamedPrefix+name, compute, func(value uint64) string { return strconv.FormatUint(value, 10) })
	case ReleaseDeclaredRenames: // A json.Number decodes both a number and a string of digits.
		result, err = runConvertedStep(ctx, t.run, name, compute, func(value uint64) json.Number { return json.Number(strconv.FormatUint(value, 10)) })
	default:
		result, err = callkernel.Do(ctx, t.run, name, compute)
	}
	if errors.Is(err, errPlanned) {
		return xxhash.Sum64String(err.Error()), nil
	}
	return result, err
}

// runConvertedStep saves the result of compute as a T, which must print as a decimal number.
func runConvertedStep[T any](
	ctx context.Context, run *callkernel.Run, name string, compute func(context.Context) (uint64, error), convert func(uint64) T,
) (uint64, error) {
	converted, err := callkernel.Do(ctx, run, name, func(ctx context.Context) (T, error) {
		result, err := compute(ctx)
		return convert(result), err
	})
	if err != nil {
		return 0, err
	}
	return strconv.ParseUint(fmt.Sprint(converted), 10, 64)
}

// callChild returns the id of the child and the function that waits for it.
func (t *attempt) callChild(ctx context.Context, name string, call *Call, prepared *preparedCall) (callkernel.CallID, func() error, error) {
	if t.app.config.Release == ReleaseChangedResponseType {
		changed := callkernel.NewMethod[request, changedResponse](call.Service, methodNames[call.Method], callkernel.WithOptionalRoutingKey())
		return startChild(ctx, t.run, name, changed, prepared)
	}
	return startChild(ctx, t.run, name, prepared.method, prepared)
}

func startChild[Resp any](
	ctx context.Context, run *callkernel.Run, name string, declared *callkernel.Method[request, Resp], prepared *preparedCall,
) (callkernel.CallID, func() error, error) {
	child, err := declared.CallChild(ctx, run, name, prepared.request, prepared.options...)
	if err != nil {
		return callkernel.CallID{}, nil, err
	}
	return child.ID(), func() error {
		_, err := child.Wait(ctx)
		return err
	}, nil
}

var errDecodedChangedRequest = callkernel.Permanent(errors.New("a request was decoded as the wrong type"))

// registerChangedHandlers replaces registerHandlers in ReleaseChangedRequestType.
func (a *App) registerChangedHandlers() {
	for index, name := range methodNames {
		declared := callkernel.NewMethod[changedRequest, response](a.config.Service, name)
		if Method(index) == MethodShort || Method(index) == MethodForbidden {
			declared.HandleTx(a.kernel, func(context.Context, *callkernel.Tx, changedRequest) (response, error) {
				return response{}, errDecodedChangedRequest
			})
			continue
		}
		declared.Handle(a.kernel, func(context.Context, *callkernel.Run, changedRequest) (callkernel.CommitFunc[response], error) {
			return nil, errDecodedChangedRequest
		})
		declared.OnAbort(a.kernel, func(context.Context, *callkernel.AbortedRun, changedRequest) (callkernel.TxFunc, error) {
			return nil, nil // The checker then misses the hook's row.
		})
	}
}

// compensationFailures exceeds every retry limit of the simulator.
const compensationFailures = 6

// callCompensation makes a call whose handler fails more often than the retry limit allows. It must still be done.
func (a *App) callCompensation(ctx context.Context, tx *callkernel.Tx, childToken uint64) error {
	prepared, err := a.prepareCall(&Call{Service: a.config.Services[0]}, checker.HashWords(childToken, compensationTokenBase))
	if err != nil {
		return err
	}
	prepared.request.Behavior = Behavior{Failure: FailureTransient, FailedAttempts: compensationFailures}
	_, err = prepared.method.Call(ctx, tx, prepared.request)
	return err
}
