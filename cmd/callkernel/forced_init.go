package main

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/certs"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/node"
)

// usesObserver reports whether the command line is one of b445def9.
func (c *cli) usesObserver(names []string, isForced bool) bool {
	if isForced || len(names) != 1 || c.directoryFile == "" {
		return isForced && len(names) == 1
	}
	if credentials, err := certs.LoadCredentials(c.caFile, c.certFile, c.getKeyFile()); err == nil {
		return credentials.GetIdentity().IsNode()
	}
	snapshot, err := c.loadDirectory()
	if err != nil {
		return false
	}
	service, _ := snapshot.GetService(names[0])
	return service.DNS != "" && service.AdminPort == 0
}

func (c *cli) initService(ctx context.Context, name string, isForced bool) error {
	snapshot, err := c.loadDirectory()
	if err != nil {
		return err
	}
	service, isListed := snapshot.GetService(name)
	if !isListed {
		return newExitError(exitUsage, "service %q is not in %s", name, c.directoryFile)
	}
	options := node.Options{
		Self: directory.Instance{Name: fmt.Sprintf("init-%016x", rand.Uint64()), Service: name}, ListenAddress: "localhost:0",
		GetDirectory: func() *directory.Snapshot { return snapshot },
		Subscribe:    func(func(*directory.Snapshot) error, func()) func() { return func() {} },
		Environment:  base.GetEnvironment(ctx), Logger: slog.New(slog.DiscardHandler),
	}
	switch {
	case c.isInsecure: // Plain TCP needs no credentials.
	case c.caFile == "" || c.certFile == "":
		return newExitError(exitUsage, "no credentials: pass --ca and the --cert of service %s, or --insecure for nodes without TLS", name)
	default:
		if options.Credentials, err = certs.LoadCredentials(c.caFile, c.certFile, c.getKeyFile()); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	if err := node.InitService(ctx, options, isForced); err != nil {
		return err
	}
	return c.printResult(service, func(p *printer) {
		p.printLine("Service %s has its %d instances.", name, len(snapshot.ListServiceNames(name)))
	})
}
