package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/directory"
)

func initService(ctx context.Context, node *callkernel.Node) error {
	_, err := node.InitService(ctx, callkernel.InitOptions{})
	return err
}

func forceInitService(ctx context.Context, node *callkernel.Node) error {
	return node.ForceInitService(ctx)
}

func (f *fleet) callInstances(names []string, timeout time.Duration) error {
	for _, name := range names {
		if err := f.callInstance(name, timeout); err != nil {
			return fmt.Errorf("at %s, %s: %w", f.Elapsed(), name, err)
		}
	}
	return nil
}

// replaceWithEmptyNodes stops and unpublishes all nodes, and starts three empty ones.
func (f *fleet) replaceWithEmptyNodes() (original, empty []*machine) {
	for _, m := range f.machines {
		killNode(m)
		m.isInDNS = false
	}
	for range 3 {
		f.addMachine().Start()
	}
	f.Sleep(3 * time.Second)
	return f.machines[:3], f.machines[3:]
}

// runSecondDeploymentScript runs script on a service of three nodes, once the caller has met calledCount of its instances.
func runSecondDeploymentScript(seed uint64, instanceCount, calledCount int, script func(*fleet) error) string {
	scenario := Scenario{run: func(s *simulation) error {
		f, err := newFleet(s, callkernel.Service{Name: "trucks", Instances: instanceCount, Keyed: true, DNS: "trucks:7000"}, 3)
		if err != nil {
			return err
		}
		if err := cmp.Or(f.startFleet(), f.callInstances(f.instanceNames[1:1+calledCount], 5*time.Second)); err != nil {
			return err
		}
		return script(f)
	}}
	return scenario.runOnce(seed, nil).Failure
}

// The restarted caller still verifies its database, because the host of a third service is silent.
func TestInitIsRefusedByPeerThatVerifiesItsDatabase(t *testing.T) {
	assert.Empty(t, runSecondDeploymentScript(1, 1, 1, func(f *fleet) error {
		killNode(f.caller)
		_, empty := f.replaceWithEmptyNodes()
		f.PublishDirectory([]callkernel.Instance{f.caller.Entry, {Name: "payments-1", Service: "payments", Address: "payments-1:7000"}})
		f.caller.Start()
		f.Sleep(200 * time.Millisecond)
		return checkErrorContains(f.runOnNode(empty[0], initService), "has run before, as node booking-1 knows")
	}))
}

func checkErrorContains(err error, expected string) error {
	if err == nil || !strings.Contains(err.Error(), expected) {
		return fmt.Errorf("the error is %q, expected one that contains %q", fmt.Sprint(err), expected)
	}
	return nil
}

// formSecondDeployment forces init on empty nodes while the caller is down. It returns once the caller has connected to them.
func (f *fleet) formSecondDeployment() (original, second []*machine, err error) {
	killNode(f.caller)
	original, second = f.replaceWithEmptyNodes()
	err = f.runOnNode(second[0], forceInitService)
	f.caller.Start()
	f.Sleep(10 * time.Second)
	isFenced := func(m *machine) bool { return checkProblem(m, "knows the instance by incarnation") == nil }
	if err == nil && !slices.ContainsFunc(second, isFenced) {
		err = errors.New("the caller has fenced no instance of the second deployment")
	}
	return original, second, err
}

func TestCallerLeavesFencedDeploymentWhenOriginalReturns(t *testing.T) {
	for seed := range uint64(12) {
		instanceCount, restartsProcesses := 1+2*int(seed%2), seed%4 >= 2
		assert.Empty(t, runSecondDeploymentScript(seed, instanceCount, instanceCount, func(f *fleet) error {
			original, second, err := f.formSecondDeployment()
			if err != nil {
				return err
			}
			if restartsProcesses { // Only the stored fences remain.
				for _, m := range append([]*machine{f.caller}, second...) {
					m.Kill()
				}
				f.Sleep(10 * time.Second)
			}
			for _, m := range original {
				m.isInDNS = true
				m.Start()
			}
			if err := f.callInstances(f.instanceNames[1:], 10*time.Second); err != nil {
				return err
			}
			for _, m := range second { // The caller can find the original nodes before the next DNS answer of m has them.
				if err := f.WaitUntil(2*time.Second, func() error { return checkProblem(m, "refuses all other services") }); err != nil {
					return err
				}
			}
			if err := checkErrorContains(f.runOnNode(second[0], func(ctx context.Context, node *callkernel.Node) error {
				_, err := node.RecoverInstance(ctx, "trucks.0", callkernel.RecoverOptions{})
				return err
			}), "restart all nodes of this deployment with empty disks"); err != nil {
				return err
			}
			for _, m := range second {
				m.Kill()
				m.Disk.RestoreSnapshot(nil)
			}
			return errors.Join(f.waitUntilAllReady(), f.waitUntilSettled(f.checkIdle))
		}), "seed %d", seed)
	}
}

// A few fenced instances and a wrong DNS record must not stop a deployment.
func TestDeploymentWithFewFencedInstancesKeepsServing(t *testing.T) {
	scenario := Scenario{run: func(s *simulation) error {
		f, err := newFleet(s, callkernel.Service{Name: "trucks", Instances: 24, Keyed: true, DNS: "trucks:7000"}, 3)
		if err != nil {
			return err
		}
		for _, m := range f.machines {
			m.Start()
		}
		f.Sleep(time.Second)
		err = f.runOnNode(f.machines[0], forceInitService)
		f.caller.Start() // It has missed the first start, and so meets only a few instances.
		if err := cmp.Or(err, f.waitUntilSettled(f.checkBalanced), f.callInstance("trucks.0", 5*time.Second)); err != nil {
			return err
		}
		original, second, err := f.formSecondDeployment()
		if err != nil {
			return err
		}
		original[0].isInDNS = true
		original[0].Start()
		f.Sleep(10 * time.Second)
		unknown := directory.Rank(f.caller.Name, f.instanceNames[2:])[22]
		return errors.Join(checkProblem(second[0], "belong to another deployment than"), f.callInstance(unknown, 5*time.Second))
	}}
	assert.Empty(t, scenario.runOnce(1, nil).Failure)
}
