package admin

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"strconv"
	"sync"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/certs"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/extension"
	"github.com/gulmarfreight/callkernel/internal/inspector"
)

const servingTimeout = 2 * time.Second

// process is a Node, or a Kernel from Open with the replicas beside it. It implements adminapi.NodeController.
type process struct {
	// Exactly one of node and kernel is set.
	node   *callkernel.Node
	kernel *callkernel.Kernel

	name, service, listenAddress string
	directory                    *callkernel.Directory
	tls                          *callkernel.TLSConfig
	logger                       *slog.Logger
	done                         <-chan struct{}
	maxPayloadBytes              int
	dataLimits                   *dataLimits

	// inspectors maps each inspectorKey that was listed to its *inspector.Inspector, until its kernel stops or has another engine.
	inspectors sync.Map
}

type inspectorKey struct {
	kernel *callkernel.Kernel
	engine *engine.Engine
}

// reportDamage starts the repair of the replica that current, which may be nil, had when an operator's read found damage. A View of
// the kernel would repeat the report on each engine with a repaired file.
func reportDamage(ctx context.Context, current *engine.Engine) error {
	if current == nil {
		return nil
	}
	return current.View(ctx, func(context.Context, *engine.Tx) error { return nil })
}

func newNodeProcess(node *callkernel.Node) *process {
	config := node.Config()
	return &process{
		node: node, name: config.Name, service: node.GetStats().Service, listenAddress: config.ListenAddress, directory: config.Directory,
		tls: config.TLS, logger: cmp.Or(config.Logger, slog.Default()), done: node.Done(), maxPayloadBytes: config.MaxPayloadBytes,
		dataLimits: newDataLimits(),
	}
}

func newKernelProcess(k *callkernel.Kernel) *process {
	config := k.Config()
	return &process{
		kernel: k, name: config.Instance, service: k.Instance().Service, listenAddress: config.ListenAddress, directory: config.Directory,
		tls: config.TLS, logger: cmp.Or(config.Logger, slog.Default()), done: k.Done(), maxPayloadBytes: config.MaxPayloadBytes,
		dataLimits: newDataLimits(),
	}
}

// loadCredentials returns nil under Config.Insecure.
func (p *process) loadCredentials() (*certs.Credentials, error) {
	if p.tls == nil {
		return nil, nil
	}
	return certs.LoadCredentials(p.tls.CAFile, p.tls.CertFile, p.tls.KeyFile)
}

// getAdminAddress returns "" if the directory has none.
func (p *process) getAdminAddress() string {
	for _, listed := range p.directory.ListInstances() {
		if listed.Name == p.name {
			return listed.AdminAddress
		}
	}
	for _, service := range p.directory.ListServices() {
		if service.Name == p.service && service.AdminPort != 0 {
			host, _, _ := net.SplitHostPort(p.listenAddress) // Empty for all interfaces.
			return net.JoinHostPort(host, strconv.Itoa(service.AdminPort))
		}
	}
	return ""
}

func (p *process) listKernels() []*callkernel.Kernel {
	if p.node != nil {
		return p.node.ListKernels()
	}
	return []*callkernel.Kernel{p.kernel}
}

func (p *process) getDeployment() adminapi.Deployment {
	listNodes := func(context.Context) ([]adminapi.Node, error) { return []adminapi.Node{{Controller: p}}, nil }
	deployment := adminapi.Deployment{Services: []adminapi.Service{{Name: p.service, ListNodes: listNodes}}, IsOneNode: true}
	if p.node != nil {
		deployment.ListServiceInstances = p.listServiceInstances
	}
	for _, k := range p.listKernels() {
		reader := p.getInspector(k)
		deployment.Lock = extension.UnwrapKernel(k).GetAcceptedLock()
		deployment.Instances = append(deployment.Instances,
			adminapi.Target{Name: k.Instance().Name, Service: p.service, Inspector: reader, Controller: controller{k, reader, p.dataLimits}})
	}
	return deployment
}

func (p *process) listServiceInstances() []string {
	snapshot, err := p.buildSnapshot()
	if err != nil { // The directory changed while it was read.
		return nil
	}
	return snapshot.ListServiceNames(p.service)
}

func (p *process) getInspector(k *callkernel.Kernel) *inspector.Inspector {
	key := inspectorKey{k, extension.UnwrapKernel(k).GetEngine()}
	stored, isKnown := p.inspectors.LoadOrStore(key, inspector.New(inspector.Options{
		Path: k.Config().Path, GetStats: k.GetStats, GetRunActivities: k.GetRunActivities, GetDirectory: p.buildSnapshot, IsUnconfirmed: k.IsUnconfirmed,
		View: func(ctx context.Context) error { return reportDamage(ctx, key.engine) },
	}))
	reader := stored.(*inspector.Inspector)
	if !isKnown {
		go func() {
			extension.UnwrapKernel(k).WaitUntilReplaced(key.engine)
			p.inspectors.Delete(key)
			reader.Close()
		}()
	}
	return reader
}

func (p *process) buildSnapshot() (*directory.Snapshot, error) {
	var services []directory.Service
	for _, service := range p.directory.ListServices() {
		services = append(services, directory.Service(service))
	}
	var instances []directory.Instance
	for _, instance := range p.directory.ListInstances() {
		instances = append(instances, directory.Instance(instance))
	}
	return directory.NewWithServices(services, instances...)
}

// checkHealth ignores a node's kernel that has stopped, since the node replaces it.
func (p *process) checkHealth(context.Context) error {
	if p.node == nil {
		return p.kernel.CheckHealth()
	}
	for _, k := range p.node.ListKernels() {
		if err := k.CheckHealth(); errors.Is(err, callkernel.ErrUnresponsive) {
			return err
		}
	}
	return p.node.Err()
}

func (p *process) checkReadiness(ctx context.Context) error {
	if err := p.checkServing(ctx); err != nil {
		return err
	}
	if p.node == nil {
		return p.kernel.CheckReady()
	}
	return p.node.CheckReady()
}

func (p *process) checkServing(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, servingTimeout)
	defer cancel()
	if p.node == nil {
		return checkKernelServing(ctx, p.kernel)
	}
	for _, k := range p.node.ListKernels() {
		// The node's other instances still take work while one drains or moves.
		if err := checkKernelServing(ctx, k); err != nil && base.GetCode(err) != base.CodeDraining && k.Err() == nil {
			return err
		}
	}
	return p.node.Err()
}

func checkKernelServing(ctx context.Context, k *callkernel.Kernel) error {
	switch stats, err := k.GetStats(ctx); {
	case err != nil:
		return err
	case !stats.Started && stats.Mode != base.ModeWaiting:
		return &base.Error{Code: "not_started"}
	case stats.Mode != base.ModeActive && stats.Mode != base.ModeUnconfirmed:
		// An unconfirmed instance waits for a peer that is down. That peer may be
		// waiting for this one to become ready, as in the ordered start of a StatefulSet.
		return &base.Error{Code: base.Code(stats.Mode)}
	case stats.Draining:
		return &base.Error{Code: base.CodeDraining}
	}
	return nil
}

// GetNodeStats implements adminapi.NodeController.
func (p *process) GetNodeStats(ctx context.Context) (base.NodeStats, error) {
	if p.node != nil {
		return p.node.GetStats(), nil
	}
	ctx, cancel := context.WithCancel(ctx)
	cancel()
	stats, _ := p.kernel.GetStats(ctx) // Stats.Node is set even if the writer gives no answer.
	return stats.Node, nil
}

// ForceInstance implements adminapi.NodeController.
func (p *process) ForceInstance(ctx context.Context, request adminapi.ForceRequest) (struct{}, error) {
	if p.node != nil {
		return struct{}{}, p.node.ForceInstance(ctx, request.Instance)
	}
	return struct{}{}, p.kernel.ForceInstance(ctx, request.Instance)
}

// RecoverInstance implements adminapi.NodeController.
func (p *process) RecoverInstance(ctx context.Context, request adminapi.RecoverRequest) (base.RecoveryReport, error) {
	if p.node == nil {
		return base.RecoveryReport{}, base.Errorf(base.CodeInvalidArgument,
			"node %s uses Open; stop the process of instance %q, and run 'callkernel recover --database FILE' on its machine", p.name, request.Instance)
	}
	options := callkernel.RecoverOptions{Timeout: request.Timeout, Force: request.Force, Restore: request.Restore}
	report, err := p.node.RecoverInstance(ctx, request.Instance, options)
	if base.GetCode(err) == base.CodeUnaccounted { // The client needs the report, which has the periods.
		return report, nil
	}
	return report, err
}
