package sim

import (
	"cmp"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/network"
)

var oneDiscoveredInstance = callkernel.Service{Name: "trucks", Instances: 1, Keyed: true, DNS: "trucks:7000"}

// classifyMachines divides the machines by their role for trucks.0.
func (o *orchestrator) classifyMachines() (leader *machine, followers, spares []*machine) {
	leader = o.getMachine(o.findActivation("trucks.0").process.Instance)
	for _, m := range o.machines {
		if !holdsDatabase(m.Instance, "trucks.0") {
			spares = append(spares, m)
		} else if m != leader {
			followers = append(followers, m)
		}
	}
	return leader, followers, spares
}

// The partitioned voter is declared dead, and the other follower is destroyed before the spare has its copy.
func TestDeadVoterKeepsItsVoteUntilItsReplacementVotes(t *testing.T) {
	for name, isSpareDown := range map[string]bool{"slow copy": false, "crashed spare": true} {
		t.Run(name, func(t *testing.T) {
			assert.Empty(t, runOperatorScript(1, oneDiscoveredInstance, 4, func(o *orchestrator) error {
				leader, followers, spares := o.classifyMachines()
				partitioned, destroyed := followers[0], followers[1]
				repairs := []func(){o.monitor.beginFault(partitioned.Instance)}
				for _, other := range []*machine{leader, destroyed, spares[0]} {
					repairs = append(repairs, setLinkStates(partitioned, other, network.LinkDown, network.LinkDown))
				}
				o.overrideDNS(destroyed, slices.Concat(leader.hosts, destroyed.hosts, spares[0].hosts), time.Minute)
				if spares[0].Disk.SyncLatency.Typical = time.Minute; isSpareDown {
					killNode(spares[0])
				}
				o.Sleep(20 * time.Second)
				assert.Contains(t, leader.Process.Node.GetStats().Membership.Nodes, base.MemberNodeStats{Node: partitioned.Name, State: "dead"})
				o.destroyMachine(destroyed)
				for _, repair := range repairs {
					repair()
				}
				return o.monitor.waitForProbes(faultStallTimeout)
			}))
		})
	}
}

func TestOnlyNodeWithSchemaVersionGetsAdditionalReplica(t *testing.T) {
	assert.Empty(t, runOperatorScript(1, oneDiscoveredInstance, 4, func(o *orchestrator) error {
		leader, _, spares := o.classifyMachines()
		deployVersion := func(m *machine, version int) {
			m.schemaVersion = version
			m.Kill()
			o.Sleep(15 * time.Second)
		}
		deployVersion(leader, 1)
		o.isCanaryRolledBack = true
		deployVersion(leader, 0)
		assert.Nil(t, o.findActivation("trucks.0"))

		deployVersion(spares[0], 1)
		if err := cmp.Or(o.monitor.waitForProbes(time.Second), checkReady(o.machines...), o.monitor.checkDiskCopies(o.Elapsed()-copyDelay, 4)); err != nil {
			return err
		}
		deployVersion(leader, 1)
		assert.False(t, holdsDatabase(spares[0].Instance, "trucks.0"))
		return cmp.Or(o.monitor.waitForProbes(time.Second), o.checkHealthy())
	}))
}

// With a spare, no voter is demoted for a crash, so the instance keeps three voters and G11 holds.
func TestCrashedNodeIsReplacedBeforeItsDemotion(t *testing.T) {
	trucks := callkernel.Service{Name: "trucks", Instances: 1}
	assert.Empty(t, runOperatorScript(1, trucks, 4, func(o *orchestrator) error {
		leader, followers, spares := o.classifyMachines()
		killNode(followers[0])
		o.Sleep(19 * time.Second)
		assert.False(t, holdsDatabase(spares[0].Instance, "trucks.0"))
		o.Sleep(4 * time.Second)
		assert.True(t, holdsDatabase(spares[0].Instance, "trucks.0"))
		o.Sleep(time.Minute)
		killNode(leader)
		followers[0].Start()
		return o.monitor.waitForProbes(crashStallTimeout)
	}))
}

func TestCongestionCancelsNoReplacementOfCrashedNode(t *testing.T) {
	assert.Empty(t, runOperatorScript(1, callkernel.Service{Name: "trucks", Instances: 1}, 4, func(o *orchestrator) error {
		leader, followers, spares := o.classifyMachines()
		checkMembership := func() error {
			for _, member := range leader.Process.Node.GetStats().Replicas[0].Members {
				if member.Node == spares[0].Name {
					return nil
				}
			}
			return errors.New("the spare is no member")
		}
		killNode(followers[0])
		o.Sleep(19 * time.Second)
		spares[0].Disk.SyncLatency.Typical = time.Minute // It stays a learner.
		if err := o.WaitUntil(5*time.Second, checkMembership); err != nil {
			return err
		}
		defer o.monitor.beginFault(leader.Instance)()
		leader.Disk.SyncLatency.Typical, followers[1].Disk.SyncLatency.Typical = 100*time.Millisecond, 100*time.Millisecond
		for end := o.Elapsed() + 30*time.Second; o.Elapsed() < end; o.startCallsFor(100 * time.Millisecond) {
			if err := checkMembership(); err != nil {
				return err
			}
		}
		return nil
	}))
}

func TestOutageThatIsExpectedToEndCopiesNothing(t *testing.T) {
	for name, stopNode := range map[string]func(o *orchestrator, follower, spare *machine){
		"shutdown":    func(o *orchestrator, follower, _ *machine) { assert.NoError(t, o.stopNode(follower)) },
		"silent host": func(_ *orchestrator, follower, _ *machine) { follower.Host.IsPoweredOff = true; killNode(follower) },
		"two nodes":   func(_ *orchestrator, follower, spare *machine) { killNode(follower); killNode(spare) },
		"zone": func(o *orchestrator, follower, _ *machine) {
			o.changeNodeList(func() { follower.Zone = "north" })
			o.Sleep(2 * maxPropagationDelay)
			killNode(follower)
		},
	} {
		t.Run(name, func(t *testing.T) {
			assert.Empty(t, runOperatorScript(1, callkernel.Service{Name: "trucks", Instances: 1}, 5, func(o *orchestrator) error {
				_, followers, spares := o.classifyMachines()
				stopNode(o, followers[0], spares[0])
				o.Sleep(50 * time.Second)
				assert.False(t, slices.ContainsFunc(spares, func(m *machine) bool { return holdsDatabase(m.Instance, "trucks.0") }))
				return nil
			}))
		})
	}
}

// After 30 s, the follower looks like a process that has crashed alone. It is replaced only if it stays down for a further 20 s.
func TestNodeThatIsLateAfterAnOutageIsNotReplacedAtOnce(t *testing.T) {
	for name, beginOutage := range map[string]func(follower, spare *machine) (endOutage func()){
		"its host boots": func(follower, _ *machine) func() {
			follower.Host.IsPoweredOff = true
			return func() { follower.Host.IsPoweredOff = false }
		},
		"another node returns first": func(_, spare *machine) func() {
			killNode(spare)
			return func() { spare.Start() }
		},
	} {
		t.Run(name, func(t *testing.T) {
			assert.Empty(t, runOperatorScript(1, callkernel.Service{Name: "trucks", Instances: 1}, 5, func(o *orchestrator) error {
				_, followers, spares := o.classifyMachines()
				hasCopy := func(m *machine) bool { return holdsDatabase(m.Instance, "trucks.0") }
				endOutage := beginOutage(followers[0], spares[0])
				killNode(followers[0])
				o.Sleep(30 * time.Second)
				endOutage()
				o.Sleep(15 * time.Second)
				assert.False(t, slices.ContainsFunc(spares, hasCopy))
				o.Sleep(10 * time.Second)
				assert.True(t, slices.ContainsFunc(spares, hasCopy))
				return nil
			}))
		})
	}
}

func TestRestartedLeaderReplacesSecondCrashedNode(t *testing.T) {
	assert.Empty(t, runOperatorScript(1, callkernel.Service{Name: "trucks", Instances: 1}, 5, func(o *orchestrator) error {
		leader, followers, spares := o.classifyMachines()
		killNode(followers[0])
		o.Sleep(25 * time.Second)
		leader.Kill()
		o.Sleep(10 * time.Second)
		killNode(followers[1])
		o.Sleep(25 * time.Second)
		assert.False(t, slices.ContainsFunc(spares, func(m *machine) bool { return !holdsDatabase(m.Instance, "trucks.0") }))
		return nil
	}))
}

func TestServiceIsNotReadyWhileReplacementIsLearner(t *testing.T) {
	assert.Empty(t, runOperatorScript(1, oneDiscoveredInstance, 4, func(o *orchestrator) error {
		leader, followers, spares := o.classifyMachines()
		o.destroyMachine(followers[0])
		o.unpublishNodes(followers[0])
		var learnerPollCount, readyPollCount int
		for end := o.Elapsed() + 30*time.Second; o.Elapsed() < end; o.Sleep(20 * time.Millisecond) {
			for _, member := range leader.Process.Node.GetStats().Replicas[0].Members {
				if member.Node != spares[0].Name || member.Voter {
					continue
				}
				if learnerPollCount++; checkReady(leader, followers[1], spares[0]) == nil {
					readyPollCount++
				}
			}
		}
		assert.Positive(t, learnerPollCount)
		assert.Zero(t, readyPollCount)
		return checkReady(leader, followers[1], spares[0])
	}))
}
