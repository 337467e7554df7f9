package main

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"

	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/certs"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/node"
)

func newInitCommand(c *cli) *cobra.Command {
	var isForced bool
	command := &cobra.Command{
		Use:   "init SERVICE",
		Short: "Create the instances of a new service whose nodes are found through DNS",
		Long: `Create the instances of a new service whose nodes are found through DNS. Run it once, after the first nodes have
started, with the service's own certificate. It changes nothing for a service that has its instances. Nodes never
do this themselves, because nodes that cannot see the existing ones would create the service a second time.

Every other service of the directory must answer that it does not know this one. If some cannot, and you know that
this service has never run, pass --force. That also works for listed nodes whose new databases wait for silent peers,
and for single copies that wait after a reboot, if you know that their volumes were not rolled back.`,
		Example:           "  callkernel init trucks --directory directory.yaml --ca ca.crt --cert certs/services/trucks.crt",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: c.completeServiceName,
		RunE: func(command *cobra.Command, names []string) error {
			return c.initService(command.Context(), names[0], isForced)
		},
	}
	command.Flags().BoolVar(&isForced, "force", false, "declare that no silent peer knows an earlier database of the service")
	return command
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
		GetDirectory: func() *directory.Snapshot { return snapshot }, Subscribe: func(func()) func() { return func() {} },
		Environment: base.GetEnvironment(ctx), Logger: slog.New(slog.DiscardHandler),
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
