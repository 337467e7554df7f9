package instance

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/testing/netfault"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/scenario"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

const replayAnswerTimeout = 3 * time.Second

// activation is the application on one kernel: it lasts from the opening of an instance on this node until the
// process ends or the instance moves.
//
// Each activation has an observation log of its own, named by the time at which its kernel was opened. A kernel
// opens only once its predecessor can confirm nothing further, so that order is the order of the observed states,
// even if a paused predecessor records one late.
type activation struct {
	scenario.Instance

	node *node
	// seed differs between instances, and is the same for all activations of one.
	seed     uint64
	openedAt time.Time
	log      *checker.Log
	// logErr is why log is nil.
	logErr   error
	messages faultLayer

	// kernel and app are set before isPrepared.
	kernel     *callkernel.Kernel
	app        *workload.App
	isPrepared atomic.Bool

	// firstResult is closed at firstResultAt: when the kernel first sent a result or, if no load calls its
	// service, when one of its clients first saw one.
	firstResult     chan struct{}
	firstResultAt   time.Time
	firstResultOnce sync.Once
	isCallee        bool

	clientCount  atomic.Int64
	hasLoadEnded atomic.Bool
	// The remaining fields belong to the sampler.
	lastSample      Sample
	resolutionCount int64
	lastNodeStats   callkernel.NodeStats
}

// addActivation is called while the library opens the instance called name.
func (n *node) addActivation(name string) *activation {
	index := slices.IndexFunc(n.manifest.Instances, func(planned scenario.Instance) bool { return planned.Name == name })
	a := &activation{
		Instance: n.manifest.Instances[index], node: n, seed: checker.HashWords(n.manifest.Seed, uint64(index)),
		openedAt: time.Now(), firstResult: make(chan struct{}), isCallee: n.manifest.IsCallee(n.Service),
	}
	if a.logErr = os.MkdirAll(n.manifest.GetPath(name), 0o700); a.logErr == nil {
		a.log, a.logErr = checker.OpenLog(n.manifest.GetObservationsPath(name, a.openedAt))
	}
	a.messages.Layer = netfault.New(a.buildLayerOptions())
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.applyMessageFaultsLocked(a)
	n.activations = append(n.activations, a)
	return a
}

func (a *activation) buildLayerOptions() netfault.Options {
	options := netfault.Options{Seed: a.seed, AnswerTimeout: replayAnswerTimeout}
	if a.logErr != nil {
		return options
	}
	recordRun := netfault.NewRunRecorder(a.Name, a.log, time.Now)
	options.OnSend = func(peer string, message wire.Message) {
		recordRun(peer, message)
		if status, ok := message.(*wire.Status); ok && status.State.IsFinal() {
			a.markResult()
		}
	}
	if callees := a.node.manifest.FindPartlyObservedInstances(); len(callees) > 0 {
		options.OnReceive = netfault.NewRemoteRunRecorder(a.Name, callees, a.log, time.Now)
	}
	return options
}

func (a *activation) markResult() {
	a.firstResultOnce.Do(func() {
		a.firstResultAt = time.Now()
		close(a.firstResult)
	})
}

func (a *activation) closeLog() error {
	if a.logErr != nil {
		return a.logErr
	}
	return a.log.Close()
}

func (n *node) listActivations() []*activation {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Clip(n.activations)
}

// getActivation returns the latest activation of the instance called name, or nil.
func (n *node) getActivation(name string) *activation {
	for _, opened := range slices.Backward(n.listActivations()) {
		if opened.Name == name {
			return opened
		}
	}
	return nil
}

// prepareApplication creates the tables and registers the handlers. The kernel must not have started.
func (a *activation) prepareApplication(ctx context.Context, kernel *callkernel.Kernel) (err error) {
	if a.logErr != nil {
		return a.logErr
	}
	service := a.node.service
	config := workload.Config{
		Instance: a.Name, Service: a.Service, Runtime: a.node.runtime, Recorder: a.log, GetOwner: a.node.getOwner,
		ConcurrencyLimit: service.Concurrency,
		IsDiskIntact: func() bool {
			return !slices.ContainsFunc(a.node.manifest.Events, func(event scenario.Event) bool {
				return event.Kind == scenario.BitFlip && slices.Contains(event.Nodes, a.node.Name)
			})
		},
	}
	if a.node.confirmations != nil {
		config.Recorder = a.node.confirmations.WrapRecorder(a.log)
	}
	for _, other := range a.node.manifest.Services {
		config.Services = append(config.Services, other.Name)
	}
	a.kernel = kernel
	if a.app, err = workload.New(ctx, kernel, config); err != nil {
		return err
	}
	if service.FillerBytes > 0 && a.Name == service.GetInstanceName(0) {
		err = writeFiller(ctx, kernel, service.FillerBytes)
	}
	a.isPrepared.Store(err == nil)
	return err
}

// runClients applies the instance's load, and returns when ctx ends or the kernel stops.
func (a *activation) runClients(ctx context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	a.app.Resume(ctx)
	tasks.Go(func() error { return a.generateLoad(ctx) })
	tasks.Go(func() error {
		select {
		case <-a.kernel.Done():
			return errors.Join(a.kernel.Err(), fmt.Errorf("the kernel of %s has stopped", a.Name))
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	return tasks.Wait()
}

func (a *activation) isRunning() bool {
	if !a.isPrepared.Load() {
		return false
	}
	select {
	case <-a.kernel.Done():
		return false
	default:
		return true
	}
}

// ActivationRecord describes an activation of a movable instance that has committed a transaction.
type ActivationRecord struct {
	Instance, Node string
	// DatabasePath is relative to the manifest's Layout.
	DatabasePath string
	OpenedAt     time.Time
	// FirstResultAt is zero if the activation has had no result.
	FirstResultAt time.Time
	// PreviousNode and PreviousOpenedAt come from the database, so they are known on any host. The first activation
	// has no PreviousNode.
	PreviousNode     string
	PreviousOpenedAt time.Time
	HasMigrated      bool
	// IsFailover is the node's own word that the previous one did not hand the instance over.
	IsFailover bool
	// IsFinal says that the activation still led its replicas at the end of a run on several hosts.
	IsFinal bool
}

// ReadActivations returns the activations of the instance called name on this host, oldest first.
func (m *Manifest) ReadActivations(name string) ([]ActivationRecord, error) {
	paths, err := m.listFiles(name, activationPrefix)
	paths = slices.DeleteFunc(paths, func(path string) bool { return filepath.Ext(path) != ".json" })
	records := make([]ActivationRecord, len(paths))
	for index, path := range paths {
		err = errors.Join(err, ReadJSON(path, &records[index]))
	}
	return records, err
}
