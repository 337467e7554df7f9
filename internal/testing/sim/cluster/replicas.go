package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
)

const (
	// heartbeatIdleTime is far longer than any timeout of an election.
	heartbeatIdleTime = 30 * time.Second
	// nodeIdleTime replaces it in a cluster with OpenNode, whose backoffs and crash isolations last for up to a minute.
	nodeIdleTime = 90 * time.Second
)

// heartbeatAlarm stops while the whole cluster is idle, which lets a run wait for days of virtual time. Replication counts
// time in heartbeats, so it sees that as a pause of every node at once.
type heartbeatAlarm struct {
	base.Alarm
	instance *Instance
}

func (p *Process) newHeartbeatAlarm(delay time.Duration, callback func()) base.Alarm {
	return heartbeatAlarm{p.AfterFunc(delay, callback), p.Instance}
}

func (a heartbeatAlarm) Reset(delay time.Duration) bool {
	c, idleTime := a.instance.Cluster, heartbeatIdleTime
	if slices.ContainsFunc(c.Instances, (*Instance).IsNode) {
		idleTime = nodeIdleTime
	}
	hasFault := slices.ContainsFunc(c.Instances, func(instance *Instance) bool { return instance.HasFaultSince(c.Elapsed() - idleTime) })
	if hasFault || c.Elapsed()-c.activeAt < idleTime {
		return a.Alarm.Reset(delay + a.instance.TickDelay)
	}
	c.stoppedHeartbeats = append(c.stoppedHeartbeats, func() { a.Alarm.Reset(delay) })
	return a.Stop()
}

// KeepHeartbeats postpones their stop, for a timeout that can exceed nodeIdleTime.
func (c *Cluster) KeepHeartbeats() { c.noteActivity() }

// noteActivity follows each commit, sync and fault, and each start and exit of a process.
func (c *Cluster) noteActivity() {
	c.activeAt = c.Elapsed()
	for _, resume := range c.stoppedHeartbeats {
		resume()
	}
	c.stoppedHeartbeats = nil
}

// ListReplicas returns the replicas of the instance's current kernel.
func (i *Instance) ListReplicas() ([]callkernel.ReplicaStats, error) {
	if i.Process == nil || i.Process.Kernel == nil {
		return nil, fmt.Errorf("%s has no kernel", i.Name)
	}
	stats, err := i.Process.Kernel.GetStats(i.Process.Context())
	return stats.Node.Replicas, err
}

// ListMembers returns the instances of service.
func (c *Cluster) ListMembers(service string) []*Instance {
	return slices.DeleteFunc(slices.Clone(c.Instances), func(instance *Instance) bool { return instance.Service != service })
}

// ListProcesses returns the live process of each instance of service, or nil for one that has none.
func (c *Cluster) ListProcesses(service string) (processes []*Process) {
	for _, member := range c.ListMembers(service) {
		processes = append(processes, member.Process)
	}
	return processes
}

// CheckCopies returns nil if each instance of service is serving, and all its replicas are current.
func (c *Cluster) CheckCopies(service string) error {
	processes, terms, missingCounts := c.ListProcesses(service), map[string]uint64{}, map[string]int{}
	var problems error
	for _, member := range c.ListMembers(service) {
		replicas, err := member.ListReplicas()
		problems = errors.Join(problems, cmp.Or(member.CheckServing(), err))
		for _, replica := range replicas {
			isOwn := replica.Instance == member.Name
			if isOwn {
				missingCounts[replica.Instance] += replica.DesiredCopies
			}
			missingCounts[replica.Instance]--
			terms[replica.Instance] = cmp.Or(terms[replica.Instance], replica.Term)
			if replica.Problem != "" || replica.Term != terms[replica.Instance] || isOwn && (replica.Leader != member.Name || !replica.Running) {
				problems = errors.Join(problems, fmt.Errorf("the replica of %s on %s is not current: %+v", replica.Instance, member.Name, replica))
			}
		}
	}
	for _, member := range c.ListMembers(service) {
		if missingCounts[member.Name] != 0 {
			problems = errors.Join(problems, fmt.Errorf("%s lacks %d replicas", member.Name, missingCounts[member.Name]))
		}
	}
	if !slices.Equal(processes, c.ListProcesses(service)) {
		return errors.New("a process has exited")
	}
	return problems
}
