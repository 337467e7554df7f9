package sim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel"
)

// Only the report of another node can show that it has a later history of the instance.
func TestStartedNodeHearsOtherNodesBeforeItRecoversOrForces(t *testing.T) {
	const responseTimeout = 3 * time.Second
	for name, operation := range map[string]func(context.Context, *callkernel.Node){
		"recover": func(ctx context.Context, node *callkernel.Node) {
			_, _ = node.RecoverInstance(ctx, soleInstance, callkernel.RecoverOptions{}) // The healthy instance refuses both operations.
		},
		"force": func(ctx context.Context, node *callkernel.Node) { _ = node.ForceInstance(ctx, soleInstance) },
	} {
		for _, isOtherNodeDown := range []bool{false, true} {
			assert.Empty(t, runOperatorScript(1, callkernel.Service{Name: "trucks", Instances: 1, Replicas: 1}, 2, func(o *orchestrator) error {
				o.monitor.isStopped = true
				if isOtherNodeDown {
					killNode(o.machines[1])
				}
				restarted := o.machines[0]
				killNode(restarted)
				startTime := o.Elapsed()
				o.restartPod(restarted)
				if err := o.WaitUntil(time.Minute, restarted.CheckNodeOpen); err != nil {
					return err
				}
				process, done := restarted.Process, make(chan struct{})
				process.Go(func() {
					defer close(done)
					operation(process.Context(), process.Node)
				})
				o.WaitClosed(done)
				if elapsed := o.Elapsed() - startTime; (elapsed >= responseTimeout) != isOtherNodeDown {
					return fmt.Errorf("the operation has ended %s after the start", elapsed)
				}
				return nil
			}), "%s, the other node is down: %t", name, isOtherNodeDown)
		}
	}
}
