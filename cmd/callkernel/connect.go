package main

import (
	"context"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/certs"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/inspector"
	"github.com/gulmarfreight/callkernel/internal/system"
)

// tokenVariable has no flag, because other users can read a process's arguments.
const tokenVariable = "CALLKERNEL_TOKEN"

// nodeCommands show or repair the state of nodes, so they also work with a directory that differs from the nodes' lock. Every other command
// refuses one that lacks instances, since it would skip them.
var nodeCommands = []string{"status", "ui", "nodes", "replicas", "init", "drain", "retire", "force", "confirm", "recover", "restore"}

func getToken() string { return strings.TrimSpace(os.Getenv(tokenVariable)) }

// session holds the instances that one command works on.
type session struct {
	*cli

	stdin io.Reader
	// selected are the instances that the flags select. A trace can continue on the others of known.
	selected, known adminapi.Fleet
	// services are those of the selected instances, and knownServices those of known.
	services, knownServices []adminapi.Service
	credentials             *certs.Credentials
	remote                  *adminapi.Remote
	closeFuncs              []func()
	// requiresCompleteDirectory is adminapi.RemoteOptions.RequiresCompleteDirectory.
	requiresCompleteDirectory bool
}

type (
	sessionFunc = func(ctx context.Context, s *session, args []string) error
	commandFunc = func(command *cobra.Command, args []string) error
)

// runQuery returns the RunE of a command that only reads.
func (c *cli) runQuery(run sessionFunc) commandFunc {
	return func(command *cobra.Command, args []string) error {
		s := &session{cli: c, stdin: command.InOrStdin(), requiresCompleteDirectory: !slices.Contains(nodeCommands, command.Name())}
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
		return newExitError(exitUsage, "no instance is selected: pass --directory, --address or --database%s", s.describeMissingCredentials())
	}
	if err := s.loadCredentials(); err != nil {
		return err
	}
	s.openRemote(ctx)
	if s.address == "" {
		return s.selectDirectoryTargets()
	}
	deployment, err := s.remote.GetDeploymentAt(ctx, s.address)
	if err != nil {
		return err
	}
	return s.selectLocalTargets(deployment)
}

// describeMissingCredentials completes the error of a missing selection, so that one correction is enough.
func (c *cli) describeMissingCredentials() string {
	if c.isInsecure || c.caFile != "" && (c.certFile != "" || getToken() != "") {
		return ""
	}
	return ". The first two also need --ca and an operator's --cert, or --insecure for instances without TLS"
}

func (s *session) openRemote(ctx context.Context) {
	options := adminapi.RemoteOptions{
		LookupHost: system.GetEnvironment(ctx).LookupHost, Timeout: s.timeout, Token: getToken(),
		RequiresCompleteDirectory: s.requiresCompleteDirectory,
	}
	if options.LookupHost == nil {
		options.LookupHost = net.DefaultResolver.LookupHost
	}
	if s.credentials != nil {
		options.NewTLSConfig = s.credentials.NewNodeClientConfig
	}
	ctx, cancel := context.WithCancel(ctx)
	s.remote, s.closeFuncs = adminapi.NewRemote(ctx, options), append(s.closeFuncs, cancel)
}

func (s *session) openDatabase(ctx context.Context) error {
	options := inspector.Options{Path: s.databasePath}
	if s.directoryFile != "" {
		options.GetDirectory = sync.OnceValues(s.loadLockedDirectory)
	}
	reader, err := inspector.Open(options)
	if err != nil {
		return err
	}
	s.closeFuncs = append(s.closeFuncs, reader.Close)
	summary, err := reader.GetSummary(ctx)
	if err != nil {
		return err
	}
	return s.selectLocalTargets(adminapi.Deployment{Instances: adminapi.Fleet{{Name: summary.Instance, Service: summary.Service, Inspector: reader}}})
}

func (s *session) loadCredentials() (err error) {
	switch {
	case s.isInsecure: // Plain TCP needs no credentials.
	case s.caFile == "" || s.certFile == "" && getToken() == "":
		err = newExitError(exitUsage, "no credentials: pass --ca and an operator's --cert, or --insecure for instances without TLS")
	case s.certFile == "":
		s.credentials, err = certs.LoadAuthorities(s.caFile)
	default:
		s.credentials, err = certs.LoadCredentials(s.caFile, s.certFile, s.getKeyFile())
	}
	if errors.As(err, new(x509.UnknownAuthorityError)) || errors.As(err, new(x509.CertificateInvalidError)) {
		return exitError{err, exitDenied}
	}
	return err
}

// selectLocalTargets applies --instance and --service to the instances of --address or --database.
func (s *session) selectLocalTargets(deployment adminapi.Deployment) error {
	s.known, s.selected, s.services = deployment.Instances, s.filterDeployment(deployment).Instances, deployment.Services
	s.knownServices = deployment.Services
	if len(s.selected) > 0 || len(s.known) == 0 {
		return nil
	}
	var names []string
	for _, target := range s.known {
		names = append(names, target.Name)
	}
	return newExitError(exitUsage, "%s is instance %s, which --instance and --service do not select",
		s.address+s.databasePath, strings.Join(names, ", "))
}

// loadLockedDirectory returns the directory with the instances and shards of its lock files.
func (s *session) loadLockedDirectory() (*directory.Snapshot, error) {
	snapshot, err := s.loadDirectory()
	if err != nil {
		return nil, err
	}
	return snapshot.WithLocks(snapshot.LoadLocks(s.directoryFile)), nil
}

func (s *session) selectDirectoryTargets() error {
	snapshot, err := s.loadLockedDirectory()
	if err != nil {
		return err
	}
	deployment := s.remote.GetDeployment(snapshot)
	for _, name := range s.instanceNames {
		target, isListed := deployment.Instances.GetTarget(name)
		if err := s.checkInstanceFlag(name, target.Service, isListed); err != nil {
			return err
		}
	}
	selected := s.filterDeployment(deployment)
	s.known, s.selected, s.services = deployment.Instances, selected.Instances, selected.Services
	s.knownServices = deployment.Services
	return s.checkSelection(snapshot, len(s.selected))
}

// filterDeployment returns the instances that --instance and --service select, with their services.
func (s *session) filterDeployment(deployment adminapi.Deployment) (selected adminapi.Deployment) {
	isSelectedService := map[string]bool{}
	for _, target := range deployment.Instances {
		if s.isSelected(target.Name, target.Service) {
			selected.Instances, isSelectedService[target.Service] = append(selected.Instances, target), true
		}
	}
	selected.Services = slices.DeleteFunc(slices.Clone(deployment.Services), func(service adminapi.Service) bool {
		return !isSelectedService[service.Name]
	})
	return selected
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
