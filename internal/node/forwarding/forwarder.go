// Package forwarding executes a node's submissions, cancels, signals, reads and queries wherever their instance runs, and serves
// those of other nodes. It repeats them across failovers, so every request may be executed more than once.
//
// The Host may call a Forwarder under its own mutex. So a Forwarder calls only Host.GetLeader under Forwarder.mutex.
package forwarding

import (
	"container/list"
	"context"
	"errors"
	"iter"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/engine"
)

// ErrClosed is the error of an operation of a node that has closed.
var ErrClosed = base.Errorf(base.CodeStopped, "the node was shut down")

// Leader is the node that runs or leads an instance.
type Leader struct {
	Node string
	Term uint64
	// IsReady says that the instance's kernel has started there.
	IsReady bool
}

// Host is the node of a Forwarder.
type Host interface {
	// GetLeader takes no lock. It returns the zero value if the node knows no leader of instance.
	GetLeader(instance string) Leader
	// FollowInstance makes the node follow the leaders of instance, to which it sends its first request.
	FollowInstance(instance string)
	// FindEngine returns nil unless the node runs instance, and that has started.
	FindEngine(instance string) (*engine.Engine, Kernel)
	// FindQueries returns nil unless the node has a kernel of instance.
	FindQueries(instance string) (Kernel, *QueryRegistry)
	// ParksWaits reports whether node is known to have a later release than b445def9.
	ParksWaits(node string) bool
	// CanLeaveFullDisk reports whether the node's disk is full, and instance could continue on a majority of other nodes.
	CanLeaveFullDisk(instance string) bool
	// ListUnlistedInstances returns the instances that the other nodes know, and that this node's directory and lock lack.
	ListUnlistedInstances() []string
	DrawRandom() uint64
	// Err returns why the node has stopped, or nil.
	Err() error
}

// Kernel is an instance that runs on the Host.
type Kernel interface {
	// WaitUntilActive keeps a new database from answering before a peer has confirmed it, since it may replace a lost one.
	WaitUntilActive(ctx context.Context) error
	// IsKnownActive reports whether WaitUntilActive has succeeded for running.
	IsKnownActive(running *engine.Engine) bool
	// IsStoppedBy reports whether err comes from a stop of running. It waits for the stop that follows damage to a replica.
	IsStoppedBy(ctx context.Context, running *engine.Engine, err error) bool
	View(ctx context.Context, fn engine.TxFunc) error
	Err() error
}

// Options configures a Forwarder. Interceptor may be nil.
type Options struct {
	Node, Service string
	ProcessID     uint64
	// Lifetime ends when the node begins to close.
	Lifetime     context.Context
	Scheduler    base.Scheduler
	GetDirectory func() *directory.Snapshot
	Limits       base.Limits
	Logger       *slog.Logger
	Interceptor  engine.Interceptor
	// ResultHooks is NodeConfig.ResultHooks of the root package.
	ResultHooks []base.MethodName
	// RequestNetwork connects to the other nodes of Service, and QueryNetwork to the instances of any service.
	RequestNetwork, QueryNetwork base.Network
	// SuspectInstance reports that a query to instance is unanswered.
	SuspectInstance func(instance string)
}

// Forwarder is safe for concurrent use.
type Forwarder struct {
	host      Host
	options   Options
	scheduler base.Scheduler

	// mutex guards the remaining fields.
	mutex             sync.Mutex
	requests, queries requestTable
	windows           map[windowKey]requestWindow
	waitPools         map[waitPoolKey]*waitPool
	// waitTaskCount counts the served waits that are not parked.
	waitTaskCount int
	routeWaiters  map[string]*routeWaiters
	// followedInstances holds the arguments of Host.FollowInstance.
	followedInstances map[string]bool
	// owners caches the instance of each epoch.
	owners       map[base.Epoch]string
	stoppedCalls stoppedCallCache
	leaderClocks []*leaderClock
	// clocks holds the latest reading of each node's clock.
	clocks map[string]clockReading
	// undeclaredHooks holds the methods for which checkHookIsDeclared fails.
	undeclaredHooks map[base.MethodName]bool
	isClosed        bool
}

// New returns a Forwarder that serves other nodes after Listen.
func New(host Host, options Options) *Forwarder {
	f := &Forwarder{
		host: host, options: options, scheduler: options.Scheduler, followedInstances: map[string]bool{}, owners: map[base.Epoch]string{},
		clocks: map[string]clockReading{}, undeclaredHooks: map[base.MethodName]bool{}, windows: map[windowKey]requestWindow{},
		waitPools: map[waitPoolKey]*waitPool{}, routeWaiters: map[string]*routeWaiters{},
	}
	f.requests, f.queries = newRequestTable(f, options.RequestNetwork), newQueryTable(f)
	return f
}

// Listen accepts the connections of both networks.
func (f *Forwarder) Listen() error {
	requests := &batchingHandler{handler: &f.requests, scheduler: f.scheduler}
	return errors.Join(f.requests.network.Listen("", requests), f.queries.network.Listen("", &f.queries))
}

// CloseNetworks closes both networks. NoteClose must follow.
func (f *Forwarder) CloseNetworks() error {
	return errors.Join(f.requests.network.Close(), f.queries.network.Close())
}

// NoteClose ends every request, once the node has closed.
func (f *Forwarder) NoteClose() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isClosed = true
	f.wakeRouteWaiters(true)
	f.requests.wakePending()
	f.queries.wakePending()
}

// NoteLeaderChange must follow each change of Host.GetLeader.
func (f *Forwarder) NoteLeaderChange() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.wakeRouteWaiters(false)
	f.requests.wakePending()
}

// NoteDirectoryChange must follow each change of the directory, which may have removed the instance of a request.
func (f *Forwarder) NoteDirectoryChange() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.wakeRouteWaiters(true)
}

func (f *Forwarder) getTime() time.Duration { return f.scheduler.Now().Monotonic }

func (f *Forwarder) followInstance(instance string) {
	f.mutex.Lock()
	isFollowed := f.followedInstances[instance]
	f.followedInstances[instance] = true
	f.mutex.Unlock()
	if !isFollowed {
		f.host.FollowInstance(instance)
	}
}

// routeWaiters holds the signals of the requests that wait for another leader of one instance.
type routeWaiters struct {
	leader  Leader
	signals list.List
}

// wakeRouteWaiters wakes those whose leader has changed, or all.
func (f *Forwarder) wakeRouteWaiters(wakesAll bool) {
	for _, instance := range slices.Sorted(maps.Keys(f.routeWaiters)) {
		if waiters := f.routeWaiters[instance]; wakesAll || waiters.leader != f.host.GetLeader(instance) {
			delete(f.routeWaiters, instance)
			for signal := range iterateList[base.Signal](&waiters.signals) {
				signal.Notify()
			}
		}
	}
}

func iterateList[T any](values *list.List) iter.Seq[T] {
	return func(yield func(T) bool) {
		for element := values.Front(); element != nil && yield(element.Value.(T)); {
			element = element.Next()
		}
	}
}

// waitForRoute returns the leader of instance once that satisfies isSatisfied, which it calls under the mutex, now and after each
// change of that leader or the directory.
func (f *Forwarder) waitForRoute(ctx context.Context, instance string, isSatisfied func(Leader) bool) (Leader, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for {
		leader := f.host.GetLeader(instance)
		switch {
		case isSatisfied(leader):
			return leader, nil
		case f.isClosed:
			return leader, ErrClosed
		case f.routeWaiters[instance] == nil:
			f.routeWaiters[instance] = &routeWaiters{leader: leader}
		}
		signals, signal := &f.routeWaiters[instance].signals, f.scheduler.NewSignal()
		element := signals.PushBack(signal)
		if err := f.waitUnlocked(ctx, signal); err != nil {
			signals.Remove(element)
			return leader, err
		}
	}
}

// waitUnlocked releases the mutex while it waits for signal.
func (f *Forwarder) waitUnlocked(ctx context.Context, signal base.Signal) error {
	f.mutex.Unlock()
	defer f.mutex.Lock()
	return signal.Wait(ctx)
}
