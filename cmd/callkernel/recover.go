package main

import (
	"context"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel"
)

type recoverFlags struct {
	listenAddress string
	isForced      bool
}

func newRecoverCommand(c *cli) *cobra.Command {
	var flags recoverFlags
	command := &cobra.Command{
		Use:   "recover --database FILE",
		Short: "Catch up a stopped instance whose database has lost commits",
		Long: `Catch up a stopped instance whose database has lost commits. The command connects to the peers as that
instance, so run it on the instance's machine, with the instance's own certificate. Peers accept no other
copy of the database afterwards. It changes no call of a database that lost nothing, and can be repeated.`,
		Example: "  callkernel recover --database payments-1.db --directory directory.yaml --ca ca.crt --cert payments-1.crt",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return flags.recoverInstance(command.Context(), c) },
	}
	command.Flags().StringVar(&flags.listenAddress, "listen", "", "the instance's Config.ListenAddress as `HOST:PORT`; default: its directory address")
	command.Flags().BoolVar(&flags.isForced, "force", false, "recover even if no reachable peer proves that commits were lost")
	return command
}

func (f *recoverFlags) recoverInstance(ctx context.Context, c *cli) error {
	config, err := f.buildConfig(ctx, c)
	if err != nil {
		return err
	}
	report, err := callkernel.Recover(ctx, config, callkernel.RecoverOptions{Timeout: c.timeout, Force: f.isForced})
	if err != nil {
		return err
	}
	if err := c.printResult(report, func(p *printer) { printRecoveryReport(p, report) }); err != nil || len(report.UnreachablePeers) == 0 {
		return err
	}
	for _, peer := range report.UnreachablePeers {
		c.printNotice("%s: %s", peer.Instance, peer.Error)
	}
	return newExitError(exitUnreachable, "the report lacks the records of each unreachable peer; recover again when all are back")
}

// buildConfig requires an existing database, since a mistyped path must not replace the instance by an empty one.
func (f *recoverFlags) buildConfig(ctx context.Context, c *cli) (config callkernel.Config, err error) {
	config = callkernel.Config{Path: c.databasePath, ListenAddress: f.listenAddress, Insecure: c.isInsecure, Logger: slog.New(slog.DiscardHandler)}
	if config.Instance, err = c.readDatabaseOwner(ctx); err != nil {
		return config, err
	}
	switch {
	case c.directoryFile == "":
		return config, errNoDirectory
	case c.isInsecure: // Plain TCP needs no credentials.
	case c.caFile == "" || c.certFile == "":
		return config, newExitError(exitUsage, "no credentials: pass --ca and the --cert of %s, or --insecure for instances without TLS", config.Instance)
	default:
		config.TLS = &callkernel.TLSConfig{CAFile: c.caFile, CertFile: c.certFile, KeyFile: c.getKeyFile()}
	}
	config.Directory, err = callkernel.LoadDirectory(c.directoryFile)
	return config, err
}

func printRecoveryReport(p *printer, report callkernel.RecoveryReport) {
	if report.Reason == "" {
		p.printLine("No peer objects to the database of %s, so it keeps incarnation %s.", report.Instance, report.Incarnation)
	} else {
		p.printLine("%s has the new incarnation %s and can be started. Cause: %s.", report.Instance, report.Incarnation, report.Reason)
	}
	for _, section := range []struct {
		title   string
		entries []callkernel.RecoveryEntry
	}{
		{"Recovered (the callee had the outcome)", report.Recovered},
		{"Lost effects (done, but missing from this database)", report.LostEffects},
		{"Extra effects (a second one, or one under a failed or cancelled call)", report.ExtraEffects},
		{"Lost calls (sent, but missing from this database)", report.LostCalls},
		{"Abandoned runs (not resumed; compensated if their call ends failed or cancelled)", report.AbandonedRuns},
		{"In doubt (until a late result or 'callkernel resolve')", report.InDoubt},
	} {
		p.printLine("")
		p.printLine("%s: %d", section.title, len(section.entries))
		if len(section.entries) > 0 {
			p.printRow("CALL", "METHOD", "CALLER", "CALLEE", "STATE")
		}
		for _, entry := range section.entries {
			p.printRow(entry.CallID, entry.Method, entry.Caller, entry.Callee, entry.State)
		}
	}
}
