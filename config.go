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
)

// Config configures a [Kernel]. Instance, Path, Directory and one of TLS and Insecure are
// required. The zero value of every other field selects its default.
type Config struct {
	// Instance is this instance's name in Directory.
	Instance string
	// Path is the SQLite database file. It is created if it does not exist.
	Path      string
	Directory *Directory
	// ListenAddress is the local address to bind. Default: the instance's address in Directory.
	ListenAddress string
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
	// KeepOldFormats keeps the service on the stored formats of release b445def9, so that it can be rolled back. Otherwise they rise
	// as soon as all nodes of the service run this release, which for a single node is its first start. Fixes that need a new stored
	// field wait until no node has the setting. It has no effect once the formats have risen.
	KeepOldFormats bool
	// SecureDelete overwrites deleted content in the database, the service's own rows too, and removes it from the WAL and the replication
	// log within 3 minutes. Set it on every node of a service. It has no effect on what was deleted before.
	SecureDelete bool
	// Archive copies every commit to a directory or a bucket. Default: none.
	Archive *ArchiveConfig

	// Logger receives warnings and errors. Default: slog.Default().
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
	// has ended too. The request may be deleted after Retention. Default: 24 hours.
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
}

func (c *Config) validate() error {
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

func (c *Config) buildNodeOptions(ctx context.Context) (node.Options, error) {
	if c.Path == "" {
		return node.Options{}, base.Errorf(CodeInvalidArgument, "Config.Path is empty")
	}
	options, err := c.buildCommonOptions(ctx)
	if err != nil {
		return options, err
	}
	snapshot := c.Directory.getSnapshot()
	self, ok := snapshot.GetNode(c.Instance)
	if !ok {
		return options, base.Errorf(CodeInvalidArgument, "Config.Instance %q is not in the directory", c.Instance)
	}
	if service, _ := snapshot.GetService(self.Service); service.Instances > 0 {
		return options, base.Errorf(CodeInvalidArgument, `service %q sets "instances", so its nodes need OpenNode, not Open`, self.Service)
	}
	options.Self, options.Path, options.ListenAddress = self, c.Path, cmp.Or(c.ListenAddress, self.Address)
	return options, checkDevelopment(options)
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

// buildCommonOptions converts the fields that Config shares with NodeConfig.
func (c *Config) buildCommonOptions(ctx context.Context) (options node.Options, err error) {
	if err := c.validate(); err != nil {
		return options, err
	}
	options = node.Options{
		GetDirectory:    c.Directory.getSnapshot,
		Subscribe:       c.Directory.subscribe,
		Resolver:        c.Resolver,
		Environment:     base.GetEnvironment(ctx),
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

func (c *Config) buildLimits(environment base.Environment) (base.Limits, error) {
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
