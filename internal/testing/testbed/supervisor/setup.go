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
	"github.com/gulmarfreight/callkernel/internal/testing/loopback"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/deployment"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/instance"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/scenario"
)

const (
	defaultFirstPort = "7000"
	// secretVariable names an optional input of the hosts' common authority that is not on the command line.
	secretVariable = "CALLKERNEL_TESTBED_SECRET"
)

// WriteDeployment writes only the directory file and the local nodes' certificates, for a program that takes the place of the
// nodes. No service may use DNS. The manifest is not saved, and release frees the ports.
func WriteDeployment(options Options) (manifest *instance.Manifest, release func(), err error) {
	s := &supervisor{Options: options, manifest: options.buildManifest()}
	addresses, err := s.assignAddresses()
	if err == nil {
		err = s.writeDeployment(s.buildDirectory(addresses, nil))
	}
	return s.manifest, func() {
		for _, cleanUp := range s.cleanups {
			cleanUp()
		}
	}, err
}

func (o *Options) buildManifest() *instance.Manifest {
	return &instance.Manifest{
		Plan: *o.Plan, HostIndex: o.HostIndex, HostCount: max(len(o.Hosts), 1),
		Layout: deployment.Layout(o.DataDirectory), HistoryDirectory: o.HistoryDirectory, ProfileCPU: o.ProfileCPU,
	}
}

func (s *supervisor) writeDeployment(entries []directory.Instance, services []directory.Service) error {
	if _, err := directory.NewWithServices(services, entries...); err != nil {
		return fmt.Errorf("the list of hosts is not valid: %w", err)
	}
	return errors.Join(s.writeCredentials(), s.manifest.Layout.WriteDirectory(entries, services))
}

// prepareDirectories adds what it has to release afterwards to s.cleanups.
func (s *supervisor) prepareDirectories(ctx context.Context) error {
	s.manifest = s.buildManifest()
	if err := s.openLedger(ctx); err != nil {
		return err
	}
	addresses, err := s.assignAddresses()
	if err != nil {
		return err
	}
	dnsNames, err := s.startDNSServer(ctx, addresses)
	if err != nil {
		return err
	}
	entries, services := s.buildDirectory(addresses, dnsNames)
	if err := s.writeDeployment(entries, services); err != nil {
		return err
	}
	return errors.Join(
		s.writeRemoteLocks(entries, services),
		s.startWitness(ctx),
		s.saveLedger(),
		instance.WriteJSON(s.manifest.GetPath(instance.ManifestFile), s.manifest))
}

// splitHost parses an element of Options.Hosts.
func splitHost(entry string) (host, firstPort string) {
	host, firstPort, err := net.SplitHostPort(entry)
	if err != nil {
		return entry, defaultFirstPort
	}
	return host, firstPort
}

// assignAddresses returns the address of each node by its name.
func (s *supervisor) assignAddresses() (map[string]string, error) {
	addresses := make(map[string]string)
	if len(s.Hosts) == 0 {
		reserved, release, err := loopback.ReserveAddresses(len(s.Plan.Nodes))
		if err != nil {
			return nil, err
		}
		s.cleanups = append(s.cleanups, release)
		for index, node := range s.Plan.Nodes {
			addresses[node.Name] = reserved[index]
		}
	}
	for hostIndex, entry := range s.Hosts {
		host, portText := splitHost(entry)
		nodes := s.Plan.ListHostNodes(hostIndex)
		firstPort, err := strconv.Atoi(portText)
		if err != nil || host == "" || firstPort < 1 || firstPort+len(nodes)-1 > math.MaxUint16 {
			return nil, fmt.Errorf("host %q is not HOST or HOST:FIRST_PORT with room for %d ports", entry, len(nodes))
		}
		for index, node := range nodes {
			addresses[node.Name] = net.JoinHostPort(host, strconv.Itoa(firstPort+index))
		}
	}
	return addresses, nil
}

// buildDirectory leaves out the services that have only default settings.
func (s *supervisor) buildDirectory(addresses, dnsNames map[string]string) (entries []directory.Instance, services []directory.Service) {
	for _, node := range s.Plan.Nodes {
		if !s.Plan.GetService(node.Service).DNS {
			entries = append(entries, directory.Instance{Name: node.Name, Service: node.Service, Address: addresses[node.Name], Zone: node.Zone})
		}
	}
	entries = directory.AssignShards(entries...)
	for index, entry := range entries {
		if service := s.Plan.GetService(entry.Service); !service.Keyed || service.Nodes > 0 {
			entries[index].Shards = ""
		}
	}
	for _, service := range s.Plan.Services {
		settings := directory.Service{Name: service.Name, Replicas: service.Replicas, DNS: dnsNames[service.Name]}
		if service.Nodes > 0 {
			settings.Instances, settings.Keyed = service.Instances, service.Keyed
		}
		// The library's default for a small service changes with its nodes, and the plan's count does not.
		if service.CountInitialNodes() < scenario.DefaultReplicaCount {
			settings.Replicas = service.GetReplicaCount()
		}
		if settings != (directory.Service{Name: service.Name}) {
			services = append(services, settings)
		}
	}
	return entries, services
}

// writeCredentials also creates the history directory of each local node.
func (s *supervisor) writeCredentials() (err error) {
	var authority *certs.Authority
	if len(s.Hosts) == 0 {
		authority, err = certs.NewAuthority(deployment.CertificateValidity)
	} else {
		secret := fmt.Sprint(s.manifest.GetRunID(s.StartAt), s.Hosts, os.Getenv(secretVariable))
		authority, err = certs.DeriveAuthority([]byte(secret), deployment.CertificateValidity)
	}
	if err != nil {
		return err
	}
	for _, node := range s.manifest.ListLocalNodes() {
		identity := certs.Identity{Role: certs.RoleInstance, Name: node.Name}
		if s.Plan.GetService(node.Service).DNS {
			identity = certs.Identity{Role: certs.RoleService, Name: node.Service}
		}
		err := errors.Join(s.manifest.Layout.WriteKeyPair(authority, node.Name, identity), os.MkdirAll(s.manifest.GetPath(node.Name), 0o700))
		if err != nil {
			return err
		}
	}
	return authority.WriteCertFile(s.manifest.Layout.CAFile())
}
