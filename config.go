package callkernel

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/certs"
	"github.com/gulmarfreight/callkernel/internal/node"
	"github.com/gulmarfreight/callkernel/internal/system"
)

// NodeConfig configures a [Node]. Name, DataDirectory, Directory, Setup and one of TLS and Insecure are required. The zero
// value of every other field selects its default. The limits apply to each instance.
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
	// If only a node without a replica has the stored version, that node gets an additional replica.
	SchemaVersion int
	// Setup runs whenever the node takes an instance over, concurrently for different instances. It migrates the database and
	// registers handlers and hooks; the node then starts the kernel. ctx ends when the kernel stops. After an error, another
	// node gets the instance, and this one tries again after a backoff. The same happens if Setup commits nothing for 10
	// seconds outside [Kernel.Migrate] while another node can run the instance. That timeout doubles with each attempt.
	// A panic counts as an error, and the backoff is from 1 to 30 seconds.
	Setup func(ctx context.Context, k *Kernel) error
	// ResultHooks lists each method that the service passes to [Method.Submit], also over HTTP, and for which Setup registers
	// [Method.OnResult]. A node can submit before it has run Setup, and the call then waits for the hook even if a release
	// without it runs the instance. Submit refuses such a method that is missing here with [ErrInvalidArgument].
	// Setup fails if it registers no such hook for a listed method.
	ResultHooks []AnyMethod

	// Resolver looks up the DNS names of services. Default: net.DefaultResolver.
	Resolver *net.Resolver

	// TLS names the certificates for mutual TLS.
	TLS *TLSConfig
	// Insecure selects plain TCP, on which any process can read calls and claim any name.
	Insecure bool
	// Development creates the service without "callkernel init" and a lock, for quick starts and tests. The service then starts
	// empty whenever its disks are, so never use it for data that matters. It needs Insecure, a loopback ListenAddress or an
	// authority from "callkernel certs init --development", and refuses the peers and disks of a service that init has created.
	Development bool
	// KeepOldFormats keeps the service on the stored formats that it has, so that it can be rolled back. Otherwise they rise
	// as soon as all nodes of the service run this release, which for a single node is its first start. Fixes that need a new stored
	// field wait until no node has the setting. It has no effect once the formats have risen.
	KeepOldFormats bool
	// SecureDelete overwrites deleted content in the database, the service's own rows too, and removes it from the WAL and the replication
	// log within 3 minutes. The log keeps the commits that Archive lacks, until a [Kernel.Purge] follows them. Set it on every node of a
	// service. It has no effect on what was deleted before.
	SecureDelete bool
	// Archive copies every commit to a directory or a bucket. Default: none.
	Archive *ArchiveConfig

	// Logger receives warnings and errors. Each kind of warning appears at most every 30 seconds. Default: slog.Default().
	Logger *slog.Logger
	// Interceptor observes calls and attempts, for tracing. Default: none.
	Interceptor Interceptor

	// Retention is the least time for which a finished call can be looked up. Default: 1 hour.
	Retention time.Duration
	// RetentionBytes ends retention early when finished records exceed it. What an idempotency key
	// keeps afterwards does not count. Default: 1 GiB.
	RetentionBytes int64
	// IdempotencyKeyRetention is the least time for which a key from [WithIdempotencyKey] is
	// remembered. A key and the result of its call are deleted together, and not before Retention
	// has ended too. The request may be deleted after Retention. A change applies only to new keys. Default: 24 hours.
	IdempotencyKeyRetention time.Duration
	// FailureRetention is the least time for which a failed call can be found and re-driven. Its callee keeps the steps and
	// children of a long handler for as long. Default: 7 days.
	FailureRetention time.Duration
	// FailureRetentionBytes ends that early, oldest first, when those records exceed it. The done compensations that OnAbort has
	// submitted from other instances have a separate limit of that size. Default: 256 MiB.
	FailureRetentionBytes int64
	// MaxPayloadBytes bounds an encoded request, response or step result. Default: 4 MiB; at most
	// 64 MiB.
	MaxPayloadBytes int
	// MaxBacklogCalls bounds, per called service, the calls that wait for an instance or for
	// credit. Past it, [Method.Call] returns [ErrBacklogFull]. Default: 2,000,000.
	MaxBacklogCalls int
	// RejectionTimeout is how long a call is offered again while callees lack its handler, cannot
	// decode its request for a short handler or do not own its shard, as during a rolling deploy, or while the
	// one instance that may run it is not in the directory. It then fails, unless it is a compensation or a child, which counts as
	// suspended. Default: 15 minutes.
	//
	// It also bounds a wait that blocks an ordering key; see [WithOrderingKey].
	RejectionTimeout time.Duration
	// ShutdownGracePeriod is how long [Kernel.Shutdown], or a planned move to another node, lets long handlers continue before it
	// cancels their contexts. Default: 1 second.
	ShutdownGracePeriod time.Duration
	// CacheBytes bounds the writer's page cache, which grows with its misses. Default: 16 MiB.
	CacheBytes int

	// Instance and Path are only for [Open] and [Recover]. Instance is the process's entry in Directory, and Path its SQLite
	// file, which is created if it does not exist. The directory of Path must exist, and a URL or a connection string is refused.
	Instance, Path string
}

// Config is [NodeConfig] as [Open] and [Recover] take it: with Instance and Path, and without Name, Service, DataDirectory, Host,
// Zone, SchemaVersion, Setup and ResultHooks.
type Config = NodeConfig

func (c *NodeConfig) validateCommonFields() error {
	switch {
	case c.Directory == nil:
		return base.Errorf(CodeInvalidArgument, "Config.Directory is nil")
	case c.Insecure == (c.TLS != nil):
		return base.Errorf(CodeInvalidArgument, "set exactly one of Config.TLS and Config.Insecure")
	case c.MaxPayloadBytes > base.PayloadBytesCeiling:
		return base.Errorf(CodeInvalidArgument, "Config.MaxPayloadBytes is %d; the limit is %d", c.MaxPayloadBytes, base.PayloadBytesCeiling)
	}
	return nil
}

// checkDevelopment refuses Development on a node that looks like one of production.
func checkDevelopment(options node.Options) error {
	host, _, _ := net.SplitHostPort(options.ListenAddress) // Listening reports an invalid address.
	if !options.IsDevelopment || options.Credentials == nil || options.Credentials.HasDevelopmentAuthority() ||
		host == "localhost" || net.ParseIP(host).IsLoopback() {
		return nil
	}
	return base.Errorf(CodeInvalidArgument, `Development lets a service start empty, so with TLS it needs a loopback address instead of %q, or an `+
		`authority from "callkernel certs init --development". In production, unset it and run "callkernel init"`, options.ListenAddress)
}

// buildCommonOptions converts the fields that apply to both OpenNode and Open.
func (c *NodeConfig) buildCommonOptions(ctx context.Context) (options node.Options, err error) {
	if err := c.validateCommonFields(); err != nil {
		return options, err
	}
	options = node.Options{
		GetDirectory:    c.Directory.getSnapshot,
		Subscribe:       c.Directory.subscribe,
		Resolver:        c.Resolver,
		Environment:     system.GetEnvironment(ctx),
		Logger:          cmp.Or(c.Logger, slog.Default()),
		Interceptor:     c.Interceptor,
		IsDevelopment:   c.Development,
		KeepsOldFormats: c.KeepOldFormats,
	}
	options.Limits, err = c.buildLimits(options.Environment)
	if err == nil {
		options.Archive, err = c.Archive.buildOptions()
	}
	if err == nil && c.TLS != nil && options.Environment.Network == nil {
		options.Credentials, err = certs.LoadCredentials(c.TLS.CAFile, c.TLS.CertFile, c.TLS.KeyFile)
	}
	return options, err
}

func (c *NodeConfig) buildLimits(environment base.Environment) (base.Limits, error) {
	limits := base.NewDefaultLimits()
	err := errors.Join(
		overrideLimit(&limits.Retention, c.Retention, "Retention"),
		overrideLimit(&limits.RetentionBytes, c.RetentionBytes, "RetentionBytes"),
		overrideLimit(&limits.IdempotencyKeyRetention, c.IdempotencyKeyRetention, "IdempotencyKeyRetention"),
		overrideLimit(&limits.FailureRetention, c.FailureRetention, "FailureRetention"),
		overrideLimit(&limits.FailureRetentionBytes, c.FailureRetentionBytes, "FailureRetentionBytes"),
		overrideLimit(&limits.MaxPayloadBytes, c.MaxPayloadBytes, "MaxPayloadBytes"),
		overrideLimit(&limits.MaxBacklogCalls, c.MaxBacklogCalls, "MaxBacklogCalls"),
		overrideLimit(&limits.RejectionTimeout, c.RejectionTimeout, "RejectionTimeout"),
		overrideLimit(&limits.ShutdownGracePeriod, c.ShutdownGracePeriod, "ShutdownGracePeriod"),
		overrideLimit(&limits.CacheBytes, c.CacheBytes, "CacheBytes"),
		c.Archive.overrideLimits(&limits.Archive),
	)
	if c.SecureDelete {
		limits.Replication.ErasureInterval = base.DefaultErasureInterval
	}
	if limits.SendsCallTags = c.Archive != nil; environment.AdjustLimits != nil {
		environment.AdjustLimits(&limits)
	}
	return limits, err
}

func overrideLimit[T ~int | ~int64](limit *T, value T, field string) error {
	if value < 0 {
		return base.Errorf(CodeInvalidArgument, "Config.%s is negative: %v", field, value)
	}
	*limit = cmp.Or(value, *limit)
	return nil
}
