package sim

import (
	"context"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"
)

// runReplacedNodesScript stops the three nodes of a service with stopNode, restores the service on three new nodes, and lists all six in DNS.
// The caller is then down, so only the new nodes know the generation.
func runReplacedNodesScript(seed uint64, stopNode func(*machine), script func(a *archivedFleet, replaced, restored []*machine) error) string {
	scenario := Scenario{run: func(s *simulation) error {
		f, err := newFleet(s, callkernel.Service{Name: "trucks", Instances: 1, DNS: "trucks:7000"}, 3)
		if err != nil {
			return err
		}
		a := newArchivedFleet(f)
		if err := f.startFleet(); err != nil {
			return err
		}
		if err := f.WaitUntil(time.Minute, a.checkIsArchived); err != nil {
			return err
		}
		replaced := f.machines
		for _, m := range replaced {
			stopNode(m)
			m.isInDNS = false
		}
		a.hasReplacedNodes, f.machines = true, nil
		for index := range replaced {
			added := f.newMachine(fmt.Sprint("trucks-new-", index+1), "trucks")
			added.isInDNS, added.Host.Identity = true, base.FormatServicePeer("trucks")
			f.machines = append(f.machines, added)
			added.Start()
		}
		restored := f.machines
		f.activations["trucks.0"] = nil
		if _, err := a.restoreInPlace(restored); err != nil {
			return err
		}
		killNode(f.caller)
		f.Sleep(5 * time.Second)
		for _, m := range replaced {
			m.isInDNS, m.isForeign = true, true
			f.machines = append(f.machines, m)
		}
		return script(a, replaced, restored)
	}}
	return scenario.runOnce(seed, nil).Failure
}

// checkNoBookingIsLost submits bookings at each replaced node, and requires that the restored service has each one that is confirmed.
func (a *archivedFleet) checkNoBookingIsLost(replaced, restored []*machine) error {
	var confirmedKeys []int
	for key := range 30 {
		process := replaced[key%len(replaced)].Process
		process.Go(func() {
			if _, err := bookTruck.SubmitAndWait(process.Context(), process.Node, strconv.Itoa(key), truckBooking{key}); err == nil && process.IsAlive() {
				confirmedKeys = append(confirmedKeys, key)
			}
		})
	}
	a.Sleep(10 * time.Second)
	for _, m := range replaced {
		killNode(m)
		m.isInDNS = false
	}
	a.Sleep(5 * time.Second)
	return a.runOnNode(restored[0], func(ctx context.Context, node *callkernel.Node) error {
		for _, key := range confirmedKeys {
			if count, err := countBookings.RunAt(ctx, node, strconv.Itoa(key), key); err != nil {
				return err
			} else if count != 1 {
				return fmt.Errorf("the restored service has %d rows of the confirmed booking %d, expected 1", count, key)
			}
		}
		return nil
	})
}

// delayLookups makes each DNS lookup of a process that starts from now on take latency.
func (f *fleet) delayLookups(latency time.Duration) {
	adjustNode := f.adjustNode
	f.adjustNode = func(process *cluster.Process, config *callkernel.NodeConfig, environment *base.Environment) {
		adjustNode(process, config, environment)
		environment.LookupHost = func(context.Context, string) ([]string, error) {
			process.Sleep(latency)
			return f.listDNSHosts(), nil
		}
	}
}

func TestResumedReplacedNodesConfirmNoCall(t *testing.T) {
	for seed := range uint64(8) {
		assert.Empty(t, runReplacedNodesScript(seed, func(m *machine) { m.Process.Pause() }, func(a *archivedFleet, replaced, restored []*machine) error {
			for _, m := range replaced {
				m.Process.Resume()
			}
			return a.checkNoBookingIsLost(replaced, restored)
		}), "seed %d", seed)
	}
}

func TestRestartedReplacedNodesConfirmNoCall(t *testing.T) {
	for seed := range uint64(8) {
		assert.Empty(t, runReplacedNodesScript(seed, killNode, func(a *archivedFleet, replaced, restored []*machine) error {
			a.delayLookups(1500 * time.Millisecond)
			for _, m := range replaced {
				m.Start()
			}
			for _, m := range replaced {
				if err := a.WaitUntil(time.Minute, m.CheckNodeOpen); err != nil {
					return err
				}
			}
			return a.checkNoBookingIsLost(replaced, restored)
		}), "seed %d", seed)
	}
}

func TestFencedReplacedNodesKeepTheirBackoff(t *testing.T) {
	const maxTerm = 30
	assert.Empty(t, runReplacedNodesScript(1, killNode, func(a *archivedFleet, replaced, _ []*machine) error {
		for _, m := range replaced {
			m.Start()
		}
		a.Sleep(10 * time.Second)
		for _, m := range replaced {
			if replicas := m.Process.Node.GetStats().Replicas; len(replicas) != 1 || replicas[0].LastTerm > maxTerm {
				return fmt.Errorf("%s has the replicas %+v, expected one with a term of at most %d", m.Name, replicas, maxTerm)
			}
		}
		return nil
	}))
}
