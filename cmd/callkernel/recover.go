package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
)

type recoverFlags struct {
	listenAddress string
	isForced      bool
}

func newRecoverCommand(c *cli) *cobra.Command {
	var flags recoverFlags
	command := &cobra.Command{
		Use:   "recover (INSTANCE | --database FILE)",
		Short: "Catch up an instance whose database has lost commits",
		Long: `Catch up an instance whose database has lost commits. Peers accept no other copy of the database afterwards.
The command changes no call of a database that lost nothing, and can be repeated.

With INSTANCE, the running node that leads the instance recovers and starts it. That needs a service that uses
OpenNode, and an operator's certificate. An instance without a leader needs "callkernel force" first. An instance
that already runs after a recovery is stopped while the command reads its peers again.

With --database, the command connects to the peers as the stopped instance, so run it on the instance's machine,
with the instance's own certificate.

To restore an instance that has its node's name, stop the node and keep its directory FILE.replicas. Delete FILE-wal
and FILE-shm, copy the backup to FILE, run this command with --database FILE, and start the node. Without a backup, an
empty FILE on an empty disk gives a database without rows. After the loss of several instances, recover and start each
in turn, and then recover the earlier ones again.

--force is also needed if no peer answers, if the replica has no majority, if another process runs the instance at its
address, or if a later recovery or retirement has replaced this database. The file keeps its format, so the command
may be of a later release than the service.`,
		Example: `  callkernel recover payments.7
  callkernel recover --database payments-1.db --directory directory.yaml --ca ca.crt --cert payments-1.crt`,
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: c.completeInstanceName,
		RunE: func(command *cobra.Command, names []string) error {
			if len(names) > 0 {
				return c.runChange(flags.recoverOnLeader)(command, names)
			}
			return flags.recoverDatabase(command.Context(), c)
		},
	}
	command.Flags().StringVar(&flags.listenAddress, "listen", "", "the instance's Config.ListenAddress as `HOST:PORT`; default: its directory address")
	command.Flags().BoolVar(&flags.isForced, "force", false,
		"recover even if no reachable peer proves that commits were lost, or silent nodes may have a later database")
	return command
}

// recoverOnLeader follows the leader for up to electionWait, because each node hands a fenced instance to the next.
func (f *recoverFlags) recoverOnLeader(ctx context.Context, s *session, names []string) error {
	for deadline := time.Now().Add(electionWait); ; time.Sleep(electionPollInterval) {
		replicas, _, err := s.findReplicas(ctx, names[0])
		if err != nil {
			return err
		}
		canRetry := time.Now().Before(deadline)
		if !replicas[0].IsLeader() {
			if canRetry && (mayBeElecting(replicas) || replicas[0].Leader != "") {
				continue
			}
			return newExitError(exitFailure,
				"instance %s has no leader that answers; if its majority is lost for good, run 'callkernel force %[1]s'", names[0])
		}
		report, err := replicas[0].Controller.RecoverInstance(ctx, adminapi.RecoverRequest{Instance: names[0], Timeout: s.timeout, Force: f.isForced})
		if err == nil {
			return s.printRecovery(report)
		}
		if !canRetry || base.GetCode(err) != base.CodeMoved {
			return err
		}
	}
}

func (f *recoverFlags) recoverDatabase(ctx context.Context, c *cli) error {
	config, err := f.buildConfig(ctx, c)
	if err != nil {
		return err
	}
	report, err := callkernel.Recover(ctx, config, callkernel.RecoverOptions{Timeout: c.timeout, Force: f.isForced})
	if err != nil && callkernel.GetCode(err) != callkernel.CodeUnaccounted {
		return err
	}
	return c.printRecovery(report)
}

func (c *cli) printRecovery(report callkernel.RecoveryReport) error {
	if err := c.printResult(report, func(p *printer) { printRecoveryReport(p, report) }); err != nil {
		return err
	}
	for _, peer := range report.UnreachablePeers {
		c.printNotice("%s: %s", peer.Instance, peer.Error)
	}
	switch {
	case len(report.UnreachablePeers) > 0:
		return newExitError(exitUnreachable, "the report lacks the records of each unreachable peer; recover again when all are back")
	case len(report.Unaccounted) > 0:
		first := report.Unaccounted[0]
		return newExitError(exitFailure, "the report is incomplete: nobody can account for the calls with %s %s, because %s. "+
			"The instance is recovered, but may lack effects that no list has; compare the business data of each listed period",
			first.Peer, formatPeriod(first), first.Reason)
	default:
		return nil
	}
}

func formatPeriod(period callkernel.UnaccountedPeriod) string {
	from := "the last commit of this database"
	if !period.From.IsZero() {
		from = period.From.UTC().Format(time.RFC3339)
	}
	return fmt.Sprintf("from %s until %s", from, period.Until.UTC().Add(time.Second-1).Format(time.RFC3339))
}

// buildConfig requires an existing database, since a mistyped path must not replace the instance by an empty one.
func (f *recoverFlags) buildConfig(ctx context.Context, c *cli) (config callkernel.Config, err error) {
	config = callkernel.Config{Path: c.databasePath, ListenAddress: f.listenAddress, Insecure: c.isInsecure, Logger: slog.New(slog.DiscardHandler)}
	if info, err := os.Stat(c.databasePath); err == nil && info.Size() == 0 {
		return config, newExitError(exitFailure, "database %q is an empty file. To continue without rows, start the instance on it once, "+
			"which creates a fenced database, and repeat this command", c.databasePath)
	}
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
	if len(report.Unaccounted) > 0 {
		p.printLine("")
		p.printLine("Unaccounted periods (their calls are in no list below): %d", len(report.Unaccounted))
		p.printRow("PEER", "PERIOD", "CALLS", "CAUSE")
	}
	for _, period := range report.Unaccounted {
		callCount := "unknown"
		if period.MaxCalls > 0 {
			callCount = fmt.Sprint("up to ", period.MaxCalls)
		}
		p.printRow(period.Peer, formatPeriod(period), callCount, period.Reason)
	}
	if report.UsesPostgreSQL && len(report.LostEffects)+len(report.AbandonedRuns)+len(report.InDoubt) > 0 {
		p.printLine("")
		p.printLine("Effects of callkernelpg.HandleTx remain in PostgreSQL, also for the calls below. Do not enter such a lost effect again, " +
			"and look for the effect there before you resolve such a call.")
	}
	isIncomplete := len(report.Unaccounted)+len(report.UnreachablePeers) > 0
	for _, section := range []struct {
		title            string
		entries          []callkernel.RecoveryEntry
		needsPeerRecords bool
	}{
		{"Recovered (the callee had the outcome)", report.Recovered, false},
		{"Lost effects (done, but missing from this database)", report.LostEffects, true},
		{"Extra effects (a second one, or one under a failed or cancelled call)", report.ExtraEffects, true},
		{"Lost calls (sent, but missing from this database)", report.LostCalls, true},
		{"Abandoned runs (not resumed; compensated if their call ends failed or cancelled)", report.AbandonedRuns, false},
		{"In doubt (until a late result or 'callkernel resolve')", report.InDoubt, false},
	} {
		p.printLine("")
		if isIncomplete && section.needsPeerRecords {
			p.printLine("%s: unknown, at least %d", section.title, len(section.entries))
		} else {
			p.printLine("%s: %d", section.title, len(section.entries))
		}
		if len(section.entries) > 0 {
			p.printRow("CALL", "METHOD", "CALLER", "CALLEE", "STATE")
		}
		for _, entry := range section.entries {
			p.printRow(entry.CallID, entry.Method, entry.Caller, entry.Callee, entry.State)
		}
	}
	if count := len(report.EarlierLostEffects) + len(report.EarlierExtraEffects) + len(report.EarlierLostCalls); count > 0 {
		p.printLine("")
		p.printLine("Entries of earlier recoveries (not listed above; --json has them): %d", count)
	}
}
