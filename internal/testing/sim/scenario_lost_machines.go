package sim

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/groups"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

// lostMachinesScenario destroys, rolls back, clones and damages the machines of a replicated service, under load and
// all other faults. The checker is told of no loss, so it excuses nothing, and a fence fails the run. An operator acts
// only after a double fault.
var lostMachinesScenario = Scenario{
	Name:              "lost-machines",
	run:               func(s *simulation) error { return s.runMachineFaults(machineFaults) },
	coverageSeedCount: 1000,
	requiredCounters: []string{
		"machine_destroyed", "machine_rolled_back", "machine_rolled_back_in_partition", "machine_cloned", "machine_damaged",
		"machines_lost_majority", "machines_double_fault", "forced_continuations",
	},
}

// errMajorityLost fails a run, since only one disk at a time loses anything.
var errMajorityLost = errors.New("G9: no replica with the latest entries has a usable database")

// maxForceAttempts is how often an operator repeats a ForceInstance that a crash has interrupted.
const maxForceAttempts = 5

// restorationTimeout is the virtual time in which a service without faults must have all its copies.
const restorationTimeout = 2 * time.Minute

// replicatedService is the service whose machines a run loses.
type replicatedService struct {
	*simulation
	members []*node
	mix     workload.Mix
	// hasDoubleFault says that a member restarted while another one had lost its log.
	hasDoubleFault bool
	// hasDamagedPart says that lostMember has lost only data of a part file, which costs it its log only if that part is still needed.
	hasDamagedPart bool
	// lostMember has forgotten something since the service last had all its copies, or is nil.
	lostMember *node
	// confirmedProcesses ran when the service last had all its copies, and restorationCount counts those times.
	confirmedProcesses []*cluster.Process
	restorationCount   int
}

func (s *simulation) runMachineFaults(faults []machineFault) error {
	service, err := s.drawReplicatedService()
	if err != nil {
		return err
	}
	return s.loseMachines(service, faults)
}

func (r *replicatedService) addMember(member *node) {
	r.members, member.isReplicated = append(r.members, member), true
}

func (s *simulation) loseMachines(service *replicatedService, faults []machineFault) error {
	random := s.Random()
	s.EventLimit = 10 * eventLimit
	s.Start()
	if err := s.WaitUntil(restorationTimeout, service.checkCopies); err != nil {
		return fmt.Errorf("liveness: %w", err)
	}
	monitor := s.startCommitMonitor(s.Services[0], s.hasHadOtherFaults)
	duration := world.DrawLogUniform(random, 2*time.Second, 16*time.Second)
	if err := s.scheduleLoad(service.mix, world.DrawLogUniform(random, 8, 63), duration); err != nil {
		return err
	}
	injector := cluster.NewInjector(s.Cluster, cluster.ListFaults(maxClockStep), duration)
	if random.IntN(4) > 0 {
		injector = s.scheduleFaults(duration)
	}
	s.scheduleAction(duration, func() error {
		healNodes(injector, s.nodes)
		return nil
	})
	end := s.Elapsed() + duration
	for lossCount := 0; lossCount == 0 || s.Elapsed() < end && lossCount < 4; lossCount++ {
		s.Sleep(s.drawOffset(duration / 3))
		if err := service.loseMachine(faults); err != nil {
			return err
		}
	}
	s.Sleep(end - s.Elapsed())
	return service.checkFinalState(monitor)
}

func (s *simulation) drawReplicatedService() (service *replicatedService, err error) {
	random := s.Random()
	if err := s.drawCluster(); err != nil {
		return nil, err
	}
	s.limits.Replication = drawReplicationLimits(random)
	s.Tracef(world.TopicFault, "all", "replication limits %+v", s.limits.Replication)
	name, replicaCount := s.drawNode().Service, world.DrawElement(random, 3, 3, 3, 3, 3, 5)
	for count := max(replicaCount, world.DrawElement(random, 3, 3, 4)); len(s.listNodes(name)) < count; {
		s.addNode(name).Disk.SyncLatency = s.drawLatency(100*time.Microsecond, 20*time.Millisecond)
	}
	s.Services = []callkernel.Service{{Name: name, Replicas: replicaCount}}
	service = &replicatedService{simulation: s, mix: workload.DrawMix(random)}
	for _, member := range s.listNodes(name) {
		service.addMember(member)
	}
	s.appConfig.GetOwner, err = workload.NewOwnerLookup(s.ListEntries())
	return service, err
}

func drawReplicationLimits(random *rand.Rand) base.ReplicationLimits {
	limits := base.NewDefaultLimits().Replication
	groups.DrawTimeouts(random, &limits)
	limits.BatchBytes = world.DrawElement(random, 0, 4<<10, limits.BatchBytes)
	limits.ChunkBytes = world.DrawElement(random, 4<<10, 16<<10, limits.ChunkBytes)
	limits.RetainedBytes = world.DrawElement(random, 64<<10, 1<<20, limits.RetainedBytes)
	limits.RotationBytes = world.DrawElement(random, 8<<10, 64<<10)
	limits.SliceBytes = world.DrawElement(random, 64, 256, 1<<10, limits.SliceBytes)
	limits.VerifyInterval = 4 * time.Second
	return limits
}

func (r *replicatedService) checkCopies() error { return r.CheckCopies(r.members[0].Service) }

// hasOtherMemberRestarted reports whether a member other than lostMember has restarted since the service last had all
// its copies, or has not caught up after an earlier restart.
func (r *replicatedService) hasOtherMemberRestarted() bool {
	return slices.ContainsFunc(r.members, func(member *node) bool {
		replicas, _ := member.ListReplicas() // A member that does not answer has restarted.
		isWaiting := r.countProcesses(member) > 1 && slices.ContainsFunc(replicas, func(replica callkernel.ReplicaStats) bool {
			return strings.Contains(replica.Problem, "waits for entry")
		})
		return member != r.lostMember && (isWaiting || !slices.Contains(r.confirmedProcesses, member.Process))
	})
}

func (s *simulation) countProcesses(member *node) (count int) {
	for _, lifetime := range s.lifetimes {
		if lifetime.process.Instance == member.Instance {
			count++
		}
	}
	return count
}

// isCausedByDoubleFault reports whether the injected faults explain problems, the text of an error of checkCopies.
func (r *replicatedService) isCausedByDoubleFault(problems string) bool {
	if r.hasDoubleFault && (!r.hasDamagedPart || strings.Contains(problems, "The log on "+r.lostMember.Name+" is lost")) {
		return true
	}
	// A replica that has restarted waits for the entries that it may have acknowledged, even if their only holder is lost
	// before it has caught up. That is a double fault too.
	return r.lostMember != nil && r.hasOtherMemberRestarted() && strings.Contains(problems, "waits for entry")
}

// waitForCopies returns once the service has all its copies. It calls an operator only after a double fault.
func (r *replicatedService) waitForCopies() error {
	if err := r.WaitUntil(time.Minute, r.checkCopies); err != nil && r.isCausedByDoubleFault(err.Error()) {
		if err := r.forceContinuations(); err != nil {
			return err
		}
	}
	if err := r.WaitUntil(restorationTimeout, r.checkCopies); err != nil {
		return fmt.Errorf("liveness: %w", err)
	}
	r.hasDoubleFault, r.hasDamagedPart, r.lostMember, r.confirmedProcesses = false, false, nil, r.ListProcesses(r.members[0].Service)
	r.restorationCount++
	return nil
}

// forceContinuations continues each instance that has no leader from its best replica. A process can crash meanwhile, so the
// operator tries again after an error.
func (r *replicatedService) forceContinuations() (err error) {
	for range maxForceAttempts {
		err = nil
		for _, home := range r.members {
			err = errors.Join(err, r.forceContinuation(home.Name))
		}
		if err == nil {
			break
		}
		r.Sleep(5 * time.Second)
	}
	return err
}

func (r *replicatedService) forceContinuation(instance string) error {
	var best *cluster.Process
	var bestEnd, latestEnd []uint64
	for _, holder := range r.members {
		process := holder.Process
		replicas, err := holder.ListReplicas()
		if err != nil && (holder.IsRunning() || len(replicas) == 0) { // During Shutdown, a stopped kernel still lists its replicas.
			return fmt.Errorf("list the replicas on %s: %w", holder.Name, err)
		}
		for _, replica := range replicas {
			if replica.Instance != instance {
				continue
			}
			if replica.Leader != "" {
				return nil
			}
			end := []uint64{replica.LastTerm, replica.LastIndex}
			if replica.HasData && slices.Compare(end, bestEnd) > 0 {
				best, bestEnd = process, end
			}
			latestEnd = slices.MaxFunc([][]uint64{latestEnd, end}, slices.Compare)
		}
	}
	if best == nil || !slices.Equal(bestEnd, latestEnd) {
		return fmt.Errorf("instance %s: %w", instance, errMajorityLost)
	}
	r.Counters["forced_continuations"]++
	best.Instance.Tracef("an operator continues %s from here", instance)
	err := best.Kernel.ForceInstance(best.Context(), instance)
	best.Instance.Tracef("the continuation has error=%v", err)
	return err
}

// checkFinalState also cuts the power of all machines at once, and compares each follower's rows with its leader's.
func (r *replicatedService) checkFinalState(monitor *commitMonitor) error {
	cutPower := func() error {
		for _, member := range r.nodes {
			member.Kill()
			member.Disk.LosePower()
		}
		return nil
	}
	for _, step := range []func() error{
		r.waitForCopies, monitor.stop, r.checkFullLiveness, r.replayAfterGC, cutPower, r.waitForCopies, r.checkFullLiveness,
	} {
		if err := step(); err != nil {
			return err
		}
	}
	r.Sleep(time.Second) // The followers apply the last commits.
	return cmp.Or(r.checkHistory(checker.Options{}, checkIntegrity, checkGarbageCollected), r.checkFollowerRows())
}

func (r *replicatedService) checkFollowerRows() error {
	for _, home := range r.members {
		var expected checker.History
		if err := home.inspectDatabase(func(db *database.DB) error { return r.readRows(db, &expected) }); err != nil {
			return err
		}
		for _, holder := range r.members {
			files, path := holder.Disk.TakeSnapshot(), cluster.DatabasePath+".replicas/"+home.Name+".db"
			if files[path] == nil {
				continue
			}
			var actual checker.History
			if err := r.InspectReplica(files, path, func(db *database.DB) error { return cmp.Or(checkIntegrity(db), r.readRows(db, &actual)) }); err != nil {
				return fmt.Errorf("replica of %s on %s: %w", home.Name, holder.Name, err)
			}
			if fmt.Sprint(actual) != fmt.Sprint(expected) {
				return fmt.Errorf("the %d rows of %s on %s differ from its own %d", len(actual), home.Name, holder.Name, len(expected))
			}
		}
	}
	return nil
}
