package main

import (
	"context"
	"io"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/certs"
	"github.com/gulmarfreight/callkernel/internal/inspector"
)

// tokenVariable has no flag, because other users can read a process's arguments.
const tokenVariable = "CALLKERNEL_TOKEN"

// session holds the instances that one command works on.
type session struct {
	*cli

	stdin io.Reader
	// selected are the instances that the flags select. A trace can continue on the others of known.
	selected, known adminapi.Fleet
	credentials     *certs.Credentials
	closeFuncs      []func()
}

type (
	sessionFunc = func(ctx context.Context, s *session, args []string) error
	commandFunc = func(command *cobra.Command, args []string) error
)

// runQuery returns the RunE of a command that only reads.
func (c *cli) runQuery(run sessionFunc) commandFunc {
	return func(command *cobra.Command, args []string) error {
		s := &session{cli: c, stdin: command.InOrStdin()}
		defer s.closeTargets()
		if err := s.openTargets(command.Context()); err != nil {
			return err
		}
		return run(command.Context(), s, args)
	}
}

// runChange returns the RunE of a command that needs running instances.
func (c *cli) runChange(run sessionFunc) commandFunc {
	return func(command *cobra.Command, args []string) error {
		if c.databasePath != "" {
			return newExitError(exitUsage, "--database is read-only; '%s' needs --directory or --address", command.CommandPath())
		}
		return c.runQuery(run)(command, args)
	}
}

func (s *session) openTargets(ctx context.Context) error {
	switch {
	case s.timeout <= 0:
		return newExitError(exitUsage, "--timeout %s is not positive", s.timeout)
	case s.databasePath != "":
		return s.openDatabase(ctx)
	case s.address == "" && s.directoryFile == "":
		return newExitError(exitUsage, "no instance is selected: pass --directory, --address or --database")
	}
	if err := s.loadCredentials(); err != nil {
		return err
	}
	if s.address != "" {
		return s.selectSingleTarget(ctx, s.newRemoteTarget("", s.address))
	}
	return s.selectDirectoryTargets()
}

func (s *session) openDatabase(ctx context.Context) error {
	options := inspector.Options{Path: s.databasePath}
	if s.directoryFile != "" {
		options.GetDirectory = sync.OnceValues(s.loadDirectory)
	}
	reader, err := inspector.Open(options)
	if err != nil {
		return err
	}
	s.closeFuncs = append(s.closeFuncs, reader.Close)
	return s.selectSingleTarget(ctx, adminapi.Target{Inspector: reader})
}

func (s *session) loadCredentials() (err error) {
	switch {
	case s.isInsecure: // Plain TCP needs no credentials.
	case s.caFile == "" || s.certFile == "":
		err = newExitError(exitUsage, "no credentials: pass --ca and an operator's --cert, or --insecure for instances without TLS")
	default:
		s.credentials, err = certs.LoadCredentials(s.caFile, s.certFile, s.getKeyFile())
	}
	return err
}

// selectSingleTarget asks target for its name, which --instance and --service must allow.
func (s *session) selectSingleTarget(ctx context.Context, target adminapi.Target) error {
	summary, err := target.Inspector.GetSummary(ctx)
	if err != nil {
		return err
	}
	isRestricted := s.instanceNames != nil || s.serviceNames != nil
	if isRestricted && !slices.Contains(s.instanceNames, summary.Instance) && !slices.Contains(s.serviceNames, summary.Service) {
		return newExitError(exitUsage, "%s is instance %s, which --instance and --service do not select", s.address+s.databasePath, summary.Instance)
	}
	target.Name = summary.Instance
	s.selected, s.known = adminapi.Fleet{target}, adminapi.Fleet{target}
	return nil
}

func (s *session) selectDirectoryTargets() error {
	snapshot, err := s.loadDirectory()
	if err != nil {
		return err
	}
	selected, err := s.selectInstances()
	for _, instance := range snapshot.ListInstances() {
		target := s.newRemoteTarget(instance.Name, instance.AdminAddress)
		s.known = append(s.known, target)
		if slices.Contains(selected, instance) {
			s.selected = append(s.selected, target)
		}
	}
	return err
}

func (s *session) newRemoteTarget(name, address string) adminapi.Target {
	options := adminapi.ClientOptions{Instance: name, Address: address, Timeout: s.timeout, Token: strings.TrimSpace(os.Getenv(tokenVariable))}
	if s.credentials != nil {
		options.TLS = s.credentials.NewClientConfig(name)
	}
	client := adminapi.NewClient(options)
	s.closeFuncs = append(s.closeFuncs, client.Close)
	return adminapi.Target{Name: name, Inspector: client, Controller: client}
}

func (s *session) closeTargets() {
	for _, closeFunc := range s.closeFuncs {
		closeFunc()
	}
}

func (s *session) getTarget(name string) (adminapi.Target, error) {
	target, ok := s.selected.GetTarget(name)
	if !ok {
		return target, newExitError(exitUsage, "instance %q is not among the selected instances", name)
	}
	return target, nil
}

// reportFailures prints each failure, and returns the error of a command whose result lacks them.
func (s *session) reportFailures(failures []adminapi.Failure) error {
	for _, failure := range failures {
		s.printNotice("%s: %v", failure.Instance, failure.Error)
	}
	return s.checkFailures(failures)
}

func (s *session) checkFailures(failures []adminapi.Failure) error {
	if len(failures) == 0 {
		return nil
	}
	return newExitError(getExitCode(failures[0].Error), "the request failed on %d of %d instances", len(failures), len(s.selected))
}
