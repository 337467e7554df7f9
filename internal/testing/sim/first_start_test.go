package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel"
)

const silentCallerProblem = "have yet to say whether it has run before: booking"

func checkWaitsForCaller(machines []*machine) (err error) {
	for _, m := range machines {
		if replicas := m.Process.Node.GetStats().Replicas; len(replicas) > 0 {
			return fmt.Errorf("%s has created %s", m.Name, replicas[0].Instance)
		}
		err = errors.Join(err, checkProblem(m, silentCallerProblem))
	}
	return err
}

func TestListedServiceFormsOnlyAfterOtherServiceAnswers(t *testing.T) {
	scenario := Scenario{run: func(s *simulation) error {
		f, err := newFleet(s, callkernel.Service{Name: "trucks", Instances: 6, Keyed: true}, 3)
		if err != nil {
			return err
		}
		for _, m := range f.machines {
			m.Start()
		}
		f.Sleep(time.Minute)
		// An orchestrator may start the next service only once this one is ready.
		if err := errors.Join(checkWaitsForCaller(f.machines), f.waitUntilAllReady()); err != nil {
			return err
		}
		f.caller.Start()
		return cmp.Or(f.WaitUntil(5*time.Second, f.checkCallerRuns), f.callInstances(f.instanceNames[1:], 5*time.Second))
	}}
	assert.Empty(t, scenario.runOnce(1, nil).Failure)
}

func TestInitWaitsForSilentServiceThatKnowsTheDeployment(t *testing.T) {
	assert.Empty(t, runSecondDeploymentScript(1, 6, 6, func(f *fleet) error {
		killNode(f.caller)
		_, empty := f.replaceWithEmptyNodes()
		initErr, process := context.DeadlineExceeded, empty[1].Process
		process.Go(func() { _, initErr = process.Node.InitService(process.Context(), callkernel.InitOptions{}) })
		f.Sleep(time.Minute)
		if err := checkWaitsForCaller(empty); err != nil {
			return err
		}
		f.caller.Start()
		f.Sleep(10 * time.Second)
		return checkErrorContains(initErr, "has run before, as node booking-1 knows")
	}))
}
