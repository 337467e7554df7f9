package callkernel

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"path/filepath"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/certs"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/node"
)

// NodeConfig configures a [Node]. Name, DataDirectory, Directory, Setup and one of TLS and Insecure are required. The zero
// value of every other field selects its default.
type NodeConfig struct {
	// Name is the node's entry in Directory. In a service with a DNS name, it is any name that no other node has, and stays
	// with DataDirectory.
	Name string
	// Service is the service of the node. Default: that of its entry in Directory.
	Service string
	// DataDirectory holds the node's databases and its log. It is created if it does not exist. A node that has used [Open]
	// with the Path DIRECTORY/NAME.db continues with the same files.
	DataDirectory string
	Directory     *Directory
	// ListenAddress is the local address to bind. Default: the node's address in Directory, or the port of the service's DNS
	// name on all interfaces.
	ListenAddress string
	// Host and Zone name the machine and the failure domain of a node that is found through DNS, so that replicas are spread
	// over them. Default: its IP address, and none. A listed node has both in Directory.
	Host, Zone string

	// SchemaVersion is stored in each instance with the first write of Setup. A node with a lower version still holds a
	// replica of that instance and votes, but never runs it.
	SchemaVersion int
	// Setup runs whenever the node takes an instance over, concurrently for different instances. It migrates the database and
	// registers handlers and hooks; the node then starts the kernel. ctx ends when the kernel stops. After an error, another
	// node gets the instance, and this one tries again after a backoff. The same happens if Setup commits nothing for 10
	// seconds outside [Kernel.Migrate] while another node can run the instance. That timeout doubles with each attempt.
	Setup func(ctx context.Context, k *Kernel) error
	// ResultHooks lists each method that the service passes to [Method.Submit], also over HTTP, and for which Setup registers
	// [Method.OnResult]. A node can submit before it has run Setup, and the call then waits for the hook even if a release
	// without it runs the instance. Submit refuses such a method that is missing here with [ErrInvalidArgument].
	ResultHooks []AnyMethod

	// The remaining fields are those of [Config]. The limits apply to each instance.
	Resolver                *net.Resolver
	TLS                     *TLSConfig
	Insecure                bool
	Development             bool
	KeepOldFormats          bool
	SecureDelete            bool
	Archive                 *ArchiveConfig
	Logger                  *slog.Logger
	Interceptor             Interceptor
	Retention               time.Duration
	RetentionBytes          int64
	IdempotencyKeyRetention time.Duration
	FailureRetention        time.Duration
	FailureRetentionBytes   int64
	MaxPayloadBytes         int
	MaxBacklogCalls         int
	RejectionTimeout        time.Duration
	ShutdownGracePeriod     time.Duration
	CacheBytes              int
}

// getKernelConfig returns the fields that the node's kernels share.
func (c NodeConfig) getKernelConfig() Config {
	return Config{
		Directory: c.Directory, ListenAddress: c.ListenAddress, Resolver: c.Resolver, TLS: c.TLS, Insecure: c.Insecure, Logger: c.Logger,
		Interceptor: c.Interceptor, Retention: c.Retention, RetentionBytes: c.RetentionBytes, IdempotencyKeyRetention: c.IdempotencyKeyRetention,
		FailureRetention: c.FailureRetention, FailureRetentionBytes: c.FailureRetentionBytes,
		MaxPayloadBytes: c.MaxPayloadBytes, MaxBacklogCalls: c.MaxBacklogCalls, RejectionTimeout: c.RejectionTimeout,
		ShutdownGracePeriod: c.ShutdownGracePeriod, CacheBytes: c.CacheBytes, Development: c.Development, KeepOldFormats: c.KeepOldFormats,
		Archive: c.Archive, SecureDelete: c.SecureDelete,
	}
}

func (c NodeConfig) validate() error {
	switch {
	case c.DataDirectory == "":
		return base.Errorf(CodeInvalidArgument, "NodeConfig.DataDirectory is empty")
	case c.Setup == nil:
		return base.Errorf(CodeInvalidArgument, "NodeConfig.Setup is nil")
	case c.SchemaVersion < 0:
		return base.Errorf(CodeInvalidArgument, "NodeConfig.SchemaVersion is negative: %d", c.SchemaVersion)
	}
	for index, method := range c.ResultHooks {
		if method == nil || method.getName() == (base.MethodName{}) {
			return base.Errorf(CodeInvalidArgument, "NodeConfig.ResultHooks[%d] is not a result of NewMethod", index)
		}
	}
	return cmp.Or(base.ValidateName("node", c.Name), directory.ValidateZone(c.Zone), database.ValidatePath(c.DataDirectory))
}

func (c NodeConfig) buildNodeOptions(ctx context.Context) (node.Options, error) {
	if err := c.validate(); err != nil {
		return node.Options{}, err
	}
	shared := c.getKernelConfig()
	options, err := shared.buildCommonOptions(ctx)
	if err != nil {
		return options, err
	}
	options.Path, options.Host, options.SchemaVersion = filepath.Join(c.DataDirectory, c.Name+".db"), c.Host, c.SchemaVersion
	for _, method := range c.ResultHooks {
		options.ResultHooks = append(options.ResultHooks, method.getName())
	}
	snapshot := c.Directory.getSnapshot()
	listed, isListed := snapshot.GetNode(c.Name)
	service, _ := snapshot.GetService(c.Service)
	_, isInstance := snapshot.GetInstance(c.Name)
	switch {
	case isListed && c.Service != "" && c.Service != listed.Service:
		err = base.Errorf(CodeInvalidArgument, "NodeConfig.Service is %q, but the directory has node %q in service %q", c.Service, c.Name, listed.Service)
	case isListed:
		options.Self, options.ListenAddress = listed, cmp.Or(c.ListenAddress, listed.Address)
	case service.DNS == "":
		err = base.Errorf(CodeInvalidArgument, `NodeConfig.Name %q is not in the directory, and NodeConfig.Service %q has no "dns" name there`,
			c.Name, c.Service)
	case isInstance:
		err = base.Errorf(CodeInvalidArgument, "NodeConfig.Name %q is the name of an instance", c.Name)
	case options.Credentials != nil && options.Credentials.GetIdentity().Role != certs.RoleService:
		err = base.Errorf(CodeInvalidArgument, `a node that is found through DNS needs the certificate of its service; run "callkernel certs service %s"`,
			c.Service)
	default:
		_, port, _ := net.SplitHostPort(service.DNS) // The directory has validated it.
		options.Self, options.ListenAddress = directory.Instance{Name: c.Name, Service: c.Service, Zone: c.Zone}, cmp.Or(c.ListenAddress, ":"+port)
	}
	return options, cmp.Or(err, checkDevelopment(options))
}
