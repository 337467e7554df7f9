package protocol

import (
	"math"
	"strconv"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/protocol/routing"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// rejectionAvoidancePeriod is how long calls without a key avoid an instance that lacked their handler.
const rejectionAvoidancePeriod = 10 * time.Second

// fallbackBackoffFactor multiplies Limits.MaxDialBackoff for the instances outside a caller's subset.
const fallbackBackoffFactor = 2

// resolveTarget validates where request may go. It returns the shard or the instance, if any.
func (m *Machine) resolveTarget(draft *Draft, request *CallRequest) (wire.Shard, string, error) {
	service := request.Method.Service
	switch {
	case len(m.directory.ListServiceNames(service)) == 0:
		return 0, "", base.Errorf(base.CodeUnknownService, "the directory has no instance of service %s", service)
	case request.Instance != "" && (request.RoutingKey != "" || !request.SameInstanceAs.IsZero()):
		return 0, "", base.Errorf(base.CodeInvalidArgument, "a call to a named instance or to every instance takes neither WithRoutingKey "+
			"nor WithSameInstanceAs")
	case request.Instance != "":
		return wire.NoShard, request.Instance, m.directory.CheckInstance(service, request.Instance)
	case request.RoutingKey != "" && !request.SameInstanceAs.IsZero():
		return 0, "", base.Errorf(base.CodeInvalidArgument, "WithRoutingKey and WithSameInstanceAs exclude each other")
	case request.RoutingKey != "":
		shard := directory.GetShard(request.RoutingKey)
		if _, ok := m.directory.GetOwner(service, shard); !ok {
			return 0, "", base.Errorf(base.CodeInvalidArgument,
				"a routing key needs shards, but the directory assigns none to the instances of service %s; set Instance.Shards or use AssignShards", service)
		}
		return wire.Shard(shard), "", nil
	case !request.SameInstanceAs.IsZero():
		return m.resolveSameInstance(draft, service, request.SameInstanceAs)
	}
	return wire.NoShard, "", request.CheckRoutingKey(m.directory, &m.limits)
}

func (m *Machine) resolveSameInstance(draft *Draft, service string, id base.CallID) (wire.Shard, string, error) {
	earlier, err := m.ReadCall(draft, id)
	switch instances := m.directory.ListServiceNames(service); {
	case err != nil:
		return 0, "", err
	case earlier.Method.Service != service:
		return 0, "", base.Errorf(base.CodeInvalidArgument, "WithSameInstanceAs: %s is a call of %s, not of service %s", id, earlier.Method, service)
	case earlier.Channel != 0 && earlier.State != base.StatePending:
		// The owner differs from the channel's peer if release b445def9 has moved the shard, with its rows.
		if owner, isOwned := m.directory.GetOwner(service, int(earlier.Shard)); isOwned {
			return earlier.Shard, owner, nil
		}
		return earlier.Shard, m.GetPeerName(earlier.Channel), nil
	case earlier.Shard != wire.NoShard || earlier.GetOptions().Instance != "":
		return earlier.Shard, earlier.GetOptions().Instance, nil
	case len(instances) == 1:
		return wire.NoShard, instances[0], nil
	}
	if err := m.CheckConfirmed(draft, &earlier); err != nil { // A Wait may have returned its outcome.
		return 0, "", err
	}
	return 0, "", base.Errorf(base.CodeInvalidArgument, "WithSameInstanceAs: call %s has not started, so its instance is not known", id)
}

// route is where the current directory sends an unbound call.
type route struct {
	method *method
	// isFixed says that only instance will do. That is empty if the directory has no such instance.
	isFixed  bool
	instance string
	// fingerprint stands for the shards of instance, if the call has a routing key. Calls that
	// share a route therefore keep sharing it for as long as one of them keeps it.
	fingerprint uint64
	// priority and hasFairnessKey give the route separate queues.
	priority       int
	hasFairnessKey bool
}

// unassignedShardFingerprint separates the calls that a later assignment of shards reroutes from the other calls to their instance.
const unassignedShardFingerprint = math.MaxUint64

func (m *Machine) getRoute(c *call) route {
	r, precedence := m.getDestination(c), c.getPrecedence()
	r.priority, r.hasFairnessKey = precedence.Priority, precedence.FairnessKey != ""
	return r
}

func (m *Machine) getDestination(c *call) route {
	if owner, isOwned := m.directory.GetOwner(c.Method.Service, int(c.Shard)); isOwned {
		return route{method: c.task.method, isFixed: true, instance: owner, fingerprint: m.directory.GetShardFingerprint(owner)}
	}
	instance := c.GetOptions().Instance
	listed, _ := m.directory.GetInstance(instance)
	r := route{method: c.task.method, isFixed: instance != "" || c.Shard != wire.NoShard, instance: listed.Name}
	if c.Shard != wire.NoShard && r.instance != "" {
		r.fingerprint = unassignedShardFingerprint
	}
	return r
}

// isUnassignedShard reports whether shard is set, and the directory assigns it to no instance of service.
func (m *Machine) isUnassignedShard(service string, shard wire.Shard) bool {
	if shard == wire.NoShard {
		return false
	}
	_, isOwned := m.directory.GetOwner(service, int(shard))
	return !isOwned
}

// isRoutedWithoutOwner reports whether c goes to the peer of s by Options.Instance, because its shard has no owner.
func (m *Machine) isRoutedWithoutOwner(c *call, s *session) bool {
	return c.GetOptions().Instance == s.peer.name && m.isUnassignedShard(c.Method.Service, c.Shard)
}

// getReceivedShard returns the shard that this instance must own to run message, or wire.NoShard.
func (m *Machine) getReceivedShard(message *wire.Call) wire.Shard {
	if message.Terms != nil && message.Terms.AllowsUnassignedShard && m.isUnassignedShard(m.self.Service, message.Shard) {
		return wire.NoShard
	}
	return message.Shard
}

func (r route) getBacklogKey() int64 {
	name := r.method.name
	key := hashKey(name.Service, name.Name, strconv.FormatBool(r.isFixed), r.instance, strconv.FormatUint(r.fingerprint, 16))
	if r.priority == 0 && !r.hasFairnessKey {
		return key
	}
	return hashKey(strconv.FormatInt(key, 16), strconv.Itoa(r.priority), strconv.FormatBool(r.hasFairnessKey))
}

// appendWindows appends the windows of the reachable instances on r, and connects to more if there
// are fewer than subsetLimit.
func (m *Machine) appendWindows(windows []*window, r route, subsetLimit int) []*window {
	if !m.isReady() {
		return windows
	}
	if r.isFixed {
		if r.instance == "" {
			return windows
		}
		if s := m.findUsableSession(m.getPeer(r.instance)); s != nil {
			windows = append(windows, m.getWindow(s, r.method))
		}
		return windows
	}
	var fallback *window
	subsetSize, now := 0, m.now.Monotonic
	for rank, name := range m.rankings.Get(r.method.name.Service) {
		p := m.getPeer(name)
		if rank >= m.limits.SubsetSize && m.postponeDial(p) {
			continue
		}
		if s := m.findUsableSession(p); s == nil {
			if p.session == nil && !p.dialer.HasFailed() { // The first dial is under way.
				subsetSize++
			}
		} else if w := m.getWindow(s, r.method); w.avoidUntil > now {
			fallback = w
		} else if windows = append(windows, w); !w.IsStalled(now) && !w.IsStarved(now) {
			subsetSize++
		}
		if subsetSize == subsetLimit {
			break
		}
	}
	if subsetSize == 0 && fallback != nil {
		windows = append(windows, fallback)
	}
	return windows
}

// postponeDial reports whether p, which is not among the preferred instances, has been down for long
// and was dialed recently. In an outage, every caller would otherwise dial every instance each second.
func (m *Machine) postponeDial(p *peer) bool {
	failedAt := p.dialer.GetLongOutageFailureTime()
	delay := failedAt + fallbackBackoffFactor*m.limits.MaxDialBackoff - m.now.Monotonic
	if failedAt == 0 || delay <= 0 {
		return false
	}
	if !p.timer.isArmed() && !m.backlog.timer.isArmed() {
		m.armTimer(&m.backlog.timer, delay, timerFunc((*Machine).requestBinding))
	}
	return true
}

// findUsableSession returns p's session if new calls may be bound to it. It connects on demand.
func (m *Machine) findUsableSession(p *peer) *session {
	s := p.session
	switch {
	case s == nil:
		m.requestConnection(p)
	case s.peerIsDraining || m.isUnresponsive(s):
		m.probePeer(p)
	default:
		return s
	}
	return nil
}

// probePeer gets an answer on a session to which no call is bound for now, or closes it. Nothing else
// may be awaiting one, unless this instance drains and needs p.timer for that.
func (m *Machine) probePeer(p *peer) {
	if s := p.session; !p.timer.isArmed() && !s.probeTimer.isArmed() && !m.needsDrainAck(p) && m.noteTimeout(s) {
		m.sendAfterCommit(s, &wire.Report{})
		m.armTimer(&p.timer, m.limits.MaxDialBackoff, p)
	}
}

// chooseWindow returns the least loaded of windows that has credit for c in lane, or nil.
func (m *Machine) chooseWindow(windows []*window, lane wire.Lane, c *call) *window {
	index := c.task.method.balancer.Choose(m.now.Monotonic, len(windows), func(index int) (routing.Callee, bool) {
		return windows[index].describeCallee(), m.hasCredit(windows[index], lane, c)
	})
	if index < 0 {
		return nil
	}
	return windows[index]
}

func (w *window) describeCallee() routing.Callee {
	s := w.session
	return routing.Callee{
		WriterLatency: &s.latency, MethodLatency: &w.latency, IsOnSameHost: s.isOnSameHost,
		UnstartedCalls: w.GetUsed(wire.LaneFresh).Calls + w.GetUsed(wire.LaneBacklog).Calls,
		OpenCalls:      s.channel.countCalls(), RetryingCalls: s.channel.retryingCallCount,
	}
}

// sampleLatency takes the first status of c.
func (m *Machine) sampleLatency(c *call, status *wire.Status) {
	balancer, now := &c.task.method.balancer, m.now.Monotonic
	balancer.NoteFirstStatus(now, status.State == base.StateRunning && status.Error == nil)
	if w := c.credit.window; w != nil {
		balancer.AddSample(w.describeCallee(), now, now-c.delivery.sentAt, m.limits.StartReportDelay)
	}
}

func (m *Machine) noteRejection(s *session, target *method, code base.Code) {
	if code == base.CodeUnknownMethod || code == base.CodeInvalidPayload {
		m.getWindow(s, target).avoidUntil = m.now.Monotonic + rejectionAvoidancePeriod
	}
}
