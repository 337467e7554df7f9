package paths

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/gulmarfreight/callkernel"
)

func (i *interpreter) executeFallback(ctx context.Context, current node, firstErr error) error {
	if current.Kind == joinedFallbackNode {
		i.handledErr = errors.Join(i.handledErr, firstErr)
	}
	if current.Variant == 0 {
		err := i.kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
			return approval.Send(ctx, tx, i.run.Info().CallID, true)
		})
		if err == nil {
			_, err = approval.Wait(ctx, i.run, i.getStepName(current.Name))
		}
		if err != nil {
			return err
		}
		i.trial.externalEffects[current.Name+".second.signal"] = 1
	}
	return i.executeNodes(ctx, current.Second)
}

func (i *interpreter) executeSlowFallback(ctx context.Context, current node, firstErr error) error {
	current.First, current.Second, i.trial.hasEffectAfterError = current.Second, nil, true
	child, err := flow.CallChild(ctx, i.run, i.getStepName(current.Name+".fallback"), request{i.trial.number, current})
	if err != nil {
		return err
	}
	index, err := i.run.Select(ctx, i.getStepName(current.Name), child, callkernel.After(5*time.Minute))
	if err == nil && index == 0 {
		if _, err = child.Wait(ctx); err == nil {
			return nil
		}
	}
	return errors.Join(firstErr, err)
}

func (i *interpreter) executeAbandon(ctx context.Context, current node) error {
	card := node{Name: current.Name + ".first", OutageCount: current.OutageCount}
	var options []callkernel.CallOption
	if current.Variant != polledVariant && i.trial.checkOutage(card) != nil {
		options = append(options, callkernel.WithDelay(24*time.Hour))
	}
	child, err := charge.CallChild(ctx, i.run, i.getStepName(card.Name), request{i.trial.number, card}, options...)
	if err != nil {
		return err
	}
	if isDone, err := i.decideAbandon(ctx, current, child); isDone || err != nil {
		return err
	}
	if err := i.executeBranch(ctx, current, false); err != nil {
		return err
	}
	return i.trial.sim.SleepContext(ctx, time.Second) // A repeated child would commit meanwhile.
}

func (i *interpreter) decideAbandon(ctx context.Context, current node, child *callkernel.Child[bool]) (isDone bool, err error) {
	if current.Variant == polledVariant {
		var status callkernel.Status
		for err == nil && !status.State.IsFinal() {
			if err = i.trial.sim.SleepContext(ctx, time.Second); err == nil {
				status, err = i.kernel.GetStatus(ctx, child.ID())
			}
		}
		return status.State == callkernel.StateDone, err
	}
	index, err := i.run.Select(ctx, i.getStepName(current.Name), child, callkernel.After(time.Minute))
	if err == nil && index == 1 && current.Variant == cancelledVariant {
		err = i.kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
			_, err := tx.Cancel(ctx, child.ID())
			return err
		})
	}
	return index == 0, err
}

// executeValueStep runs a Do whose outside effect is idempotent, and which can be interrupted after that effect.
// Its key at the provider is its step name. The release that declares a rename knows both keys.
func (i *interpreter) executeValueStep(ctx context.Context, current node, checkFailure func(node) error) error {
	name := i.getStepName(current.Name)
	_, err := callkernel.Do(ctx, i.run, name, func(ctx context.Context) (bool, error) {
		// A provider answers a repeated key with its first result.
		if isRepeated := i.trial.hasProviderKey[name] || i.release == declaredRelease && i.trial.hasProviderKey[current.Name]; !isRepeated {
			if err := checkFailure(current); err != nil {
				return false, err
			}
			i.trial.hasProviderKey[name] = true
			i.trial.externalEffects[current.Name]++
		}
		return true, i.passPoint(ctx)
	})
	return err
}

func (i *interpreter) executePlainOutage(ctx context.Context, current node) error {
	if current.Variant == 0 {
		return i.executeValueStep(ctx, current, i.trial.checkOutage)
	}
	method := []*callkernel.Method[request, bool]{charge, slowCharge}[current.Variant-1]
	_, err := method.RunChild(ctx, i.run, i.getStepName(current.Name), request{i.trial.number, current})
	return err
}

// invisibleSuffix ends the name of the fallback of an invisibleFallbackNode.
const invisibleSuffix = ".second.invisible"

func (i *interpreter) executeInvisibleFallback(ctx context.Context, current node) {
	first := node{Kind: plainOutageNode, Name: current.Name + ".first", OutageCount: current.OutageCount, Variant: current.Variant}
	if current.Variant == 2 {
		first = node{Kind: valueNode, Name: first.Name, OutageCount: current.OutageCount * math.MaxInt16}
	}
	if i.executeNode(ctx, first) != nil && (ctx.Err() == nil || !i.trial.endsRun()) {
		i.trial.externalEffects[current.Name+invisibleSuffix] = 1
	}
}

func (i *interpreter) executeOutsideCall(ctx context.Context, fallback node) error {
	return i.kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := charge.Call(ctx, tx, request{i.trial.number, fallback}, callkernel.WithIdempotencyKey(fmt.Sprint(i.trial.number, fallback.Name)))
		return err
	})
}

func (i *interpreter) executeConfirmation(ctx context.Context, current node) error {
	result, err := hold.RunChild(ctx, i.run, i.getStepName(current.Name), request{i.trial.number, node{Name: current.Name}})
	if err != nil {
		return err
	}
	confirmation := node{Name: fmt.Sprint(current.Name, ".confirm.", result)}
	_, err = charge.RunChild(ctx, i.run, i.getStepName(current.Name+".confirm"), request{i.trial.number, confirmation})
	i.path = append(i.path, confirmation.Name)
	return err
}

func (i *interpreter) executeCollect(ctx context.Context, current node) error {
	kind := []nodeKind{transientNode, valueNode, chargeNode}[current.Variant]
	err := i.executeNodes(ctx, []node{{Kind: kind, Name: current.Name, OutageCount: current.OutageCount}})
	i.trial.hasEffectAfterError = i.trial.hasEffectAfterError || err != nil
	return errors.Join(err, i.executeNodes(ctx, current.First))
}

func (i *interpreter) executeCarrier(ctx context.Context, current node) error {
	isFirst, err := hold.RunChild(ctx, i.run, i.getStepName(current.Name), request{i.trial.number, node{Name: current.Name}})
	if err != nil {
		return err
	}
	if current.Kind == carrierNode {
		return i.executeBranch(ctx, current, isFirst)
	}
	if current.Name += ".collected"; !isFirst {
		current.First = current.Second
	}
	return i.executeCollect(ctx, current)
}

func (i *interpreter) executeAlert(ctx context.Context, current node) error {
	err := i.executeValueStep(ctx, current, i.trial.checkOutage)
	if err == nil {
		return nil
	}
	i.trial.hasEffectAfterError = true
	name := current.Name + ".alert"
	alert := node{First: []node{{Kind: valueNode, Name: name + ".address"}, {Name: name + ".mail", OutageCount: math.MaxInt32}}}
	_, _ = flow.RunChild(ctx, i.run, i.getStepName(name), request{i.trial.number, alert})
	return fmt.Errorf("alerted: %w", err)
}
