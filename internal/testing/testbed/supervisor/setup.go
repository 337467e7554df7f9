package supervisor

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"strconv"

	"github.com/gulmarfreight/callkernel/internal/certs"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/deployment"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/instance"
)

const (
	defaultFirstPort = "7000"
	// secretVariable names an optional input of the hosts' common authority that is not on the command line.
	secretVariable = "CALLKERNEL_TESTBED_SECRET"
)

func (s *supervisor) prepareDirectories(ctx context.Context) (releasePorts func(), err error) {
	s.manifest = &instance.Manifest{
		Plan: *s.Plan, HostIndex: s.HostIndex, HostCount: max(len(s.Hosts), 1),
		Layout: deployment.Layout(s.DataDirectory), HistoryDirectory: s.HistoryDirectory, ProfileCPU: s.ProfileCPU,
	}
	if err := s.openLedger(ctx); err != nil {
		return nil, err
	}
	entries := make([]directory.Instance, len(s.Plan.Instances))
	for index, planned := range s.Plan.Instances {
		entries[index] = directory.Instance{Name: planned.Name, Service: planned.Service}
	}
	if len(s.Hosts) == 0 {
		entries, releasePorts, err = s.manifest.Layout.WriteLocal(entries)
	} else {
		releasePorts = func() {}
		entries, err = s.deployOnHosts(entries)
	}
	if err != nil {
		return nil, err
	}
	if err := s.writeFiles(entries); err != nil {
		releasePorts()
		return nil, err
	}
	return releasePorts, nil
}

func (s *supervisor) deployOnHosts(entries []directory.Instance) ([]directory.Instance, error) {
	addresses := make(map[string]string)
	for hostIndex, entry := range s.Hosts {
		host, portText, err := net.SplitHostPort(entry)
		if err != nil {
			host, portText = entry, defaultFirstPort
		}
		names := s.Plan.ListHostInstances(hostIndex)
		firstPort, err := strconv.Atoi(portText)
		if err != nil || host == "" || firstPort < 1 || firstPort+len(names)-1 > math.MaxUint16 {
			return nil, fmt.Errorf("host %q is not HOST or HOST:FIRST_PORT with room for %d ports", entry, len(names))
		}
		for index, name := range names {
			addresses[name] = net.JoinHostPort(host, strconv.Itoa(firstPort+index))
		}
	}
	for index := range entries {
		entries[index].Address = addresses[entries[index].Name]
	}
	if _, err := directory.New(entries...); err != nil {
		return nil, fmt.Errorf("the list of hosts is not valid: %w", err)
	}
	secret := fmt.Sprint(s.manifest.GetRunID(s.StartAt), s.Hosts, os.Getenv(secretVariable))
	authority, err := certs.DeriveAuthority([]byte(secret), deployment.CertificateValidity)
	if err != nil {
		return nil, err
	}
	return directory.AssignShards(entries...), s.manifest.Layout.WriteCredentials(authority, s.manifest.ListLocalInstances())
}

func (s *supervisor) writeFiles(entries []directory.Instance) error {
	for index, entry := range entries {
		if !s.Plan.GetService(entry.Service).Keyed {
			entries[index].Shards = ""
		}
	}
	for _, name := range s.manifest.ListLocalInstances() {
		if err := os.MkdirAll(s.manifest.GetPath(name), 0o700); err != nil {
			return err
		}
	}
	return errors.Join(
		s.manifest.Layout.WriteDirectory(entries),
		s.saveLedger(),
		instance.WriteJSON(s.manifest.GetPath(instance.ManifestFile), s.manifest))
}
