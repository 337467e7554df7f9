package paths

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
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
	current.First, current.Second = current.Second, nil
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

// failOnce returns a transient error the first time that the trial asks for current, unless that would fail the run without an outage.
func (i *interpreter) failOnce(current node) error {
	if i.trial.hasFailed[current.Name] || base.IsPermanent(errors.Join(i.handledErr, i.collectedErr)) {
		return nil
	}
	i.trial.hasFailed[current.Name] = true
	return errOutage
}

func (i *interpreter) executeTransientStep(ctx context.Context, current node) error {
	_, err := callkernel.Do(ctx, i.run, i.getStepName(current.Name), func(context.Context) (bool, error) {
		err := i.failOnce(current)
		if err == nil || current.Kind == alertNode {
			i.trial.externalEffects[current.Name] = 1
		}
		return true, err
	})
	return err
}

func (i *interpreter) executeCollect(ctx context.Context, current node) error {
	kind := []nodeKind{transientNode, valueNode, chargeNode}[current.Variant]
	err := i.executeNodes(ctx, []node{{Kind: kind, Name: current.Name, OutageCount: current.OutageCount}})
	if handledErr, collectedErr := i.handledErr, i.collectedErr; err != nil {
		i.collectedErr = errors.Join(collectedErr, err)
		// The errors that First handles are dropped, since returning one without a later cause asks for its retry.
		defer func() { i.handledErr, i.collectedErr = handledErr, collectedErr }()
	}
	return errors.Join(err, i.executeNodes(ctx, current.First))
}

func (i *interpreter) executeCarrier(ctx context.Context, current node) error {
	isFirst, err := hold.RunChild(ctx, i.run, i.getStepName(current.Name), request{i.trial.number, node{Name: current.Name}})
	if err != nil {
		return err
	}
	i.trial.mayChangeBranch = i.trial.mayChangeBranch || i.trial.redriveCount > 0
	if current.Kind == carrierNode {
		return i.executeBranch(ctx, current, isFirst)
	}
	if current.Name += ".collected"; !isFirst {
		current.First = current.Second
	}
	return i.executeCollect(ctx, current)
}

func (i *interpreter) executeAlert(ctx context.Context, current node) error {
	err := i.executeTransientStep(ctx, current)
	if err == nil {
		return nil
	}
	name := current.Name + ".alert"
	alert := node{First: []node{{Kind: valueNode, Name: name + ".address"}, {Name: name + ".mail", OutageCount: math.MaxInt32}}}
	_, _ = flow.RunChild(ctx, i.run, i.getStepName(name), request{i.trial.number, alert})
	return fmt.Errorf("alerted: %w", err)
}
