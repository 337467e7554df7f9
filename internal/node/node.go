// Package node is the runtime of one process: its listener, its replicas and the engines of the instances that it runs.
package node

import (
	"context"
	"log/slog"
	"net"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/certs"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/mux"
	"github.com/gulmarfreight/callkernel/internal/transport"
)

// Options configures a node. Credentials, Resolver and Interceptor may be nil.
type Options struct {
	Self          directory.Instance
	Path          string
	ListenAddress string
	GetDirectory  func() *directory.Snapshot
	Credentials   *certs.Credentials
	Resolver      *net.Resolver
	Environment   base.Environment
	Limits        base.Limits
	Logger        *slog.Logger
	Interceptor   engine.Interceptor
}

// Node is a running node.
type Node struct {
	options     Options
	scheduler   base.Scheduler
	mux         *mux.Mux
	discovery   *discovery
	endLifetime context.CancelFunc
}

func newNode(options Options) *Node {
	environment := options.Environment
	n := &Node{options: options, scheduler: environment.Scheduler}
	n.discovery = &discovery{scheduler: n.scheduler, lookupHost: environment.LookupHost, answers: map[string]*dnsAnswer{}}
	if environment.LookupHost == nil {
		n.discovery.lookupHost = options.Resolver.LookupHost
	}
	n.discovery.lifetime, n.endLifetime = context.WithCancel(context.Background())
	n.mux = mux.New(mux.Options{
		Node: options.Self.Name, Service: options.Self.Service, Scheduler: n.scheduler, GetDirectory: options.GetDirectory,
		HasServiceCertificate: options.Credentials != nil && options.Credentials.GetIdentity().Role == certs.RoleService,
		ListAddresses:         n.discovery.listAddresses, FindLeader: func(string) (string, uint64) { return "", 0 },
	})
	return n
}

func (n *Node) listen() (err error) {
	options := &n.options
	network := options.Environment.Network
	if network == nil {
		if network, err = transport.New(transport.Options{
			Instance: options.Self.Name, Service: options.Self.Service, GetDialedService: n.mux.GetDialedService,
			Credentials: options.Credentials, Logger: options.Logger.With("instance", options.Self.Name),
		}); err != nil {
			return err
		}
	}
	if options.Environment.WrapNetwork != nil {
		network = options.Environment.WrapNetwork(network)
	}
	return n.mux.Listen(network, options.ListenAddress)
}

// soleNetwork is the network of a node that consists of one engine. The node listens only once the engine has locked
// its database, and closes before the engine reports that it has stopped.
type soleNetwork struct {
	base.Network
	node *Node
}

func (s soleNetwork) Listen(address string, handler base.NetworkHandler) error {
	if err := s.Network.Listen(address, handler); err != nil {
		return err
	}
	return s.node.listen()
}

func (s soleNetwork) Close() error {
	_ = s.Network.Close() // That of an endpoint never fails.
	s.node.endLifetime()
	return s.node.mux.Close()
}

func (n *Node) buildEngineOptions() engine.Options {
	options := &n.options
	var network base.Network = n.mux.NewInstanceEndpoint(options.Self.Name, 0)
	if wrap := options.Environment.WrapInstanceNetwork; wrap != nil {
		network = wrap(options.Self.Name, network)
	}
	return engine.Options{
		Self: options.Self, Path: options.Path, GetDirectory: options.GetDirectory,
		Network:     soleNetwork{network, n},
		Environment: options.Environment, Limits: options.Limits,
		Logger: options.Logger.With("instance", options.Self.Name), Interceptor: options.Interceptor,
	}
}

// OpenKernel opens a node that runs only the instance of its own name, and stops with that engine.
func OpenKernel(ctx context.Context, options Options) (*engine.Engine, error) {
	return engine.Open(ctx, newNode(options).buildEngineOptions())
}

// Recover runs engine.Recover on the instance of the node's name.
func Recover(ctx context.Context, options Options, recovery base.RecoverOptions) (base.RecoveryReport, error) {
	engineOptions := newNode(options).buildEngineOptions()
	engineOptions.Recovery = &recovery
	return engine.Recover(ctx, engineOptions)
}
