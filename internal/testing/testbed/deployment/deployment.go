// Package deployment creates what a set of instance processes needs: addresses, certificates and a
// directory file.
package deployment

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/certs"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/testing/loopback"
)

// CertificateValidity outlasts any run.
const CertificateValidity = 30 * 24 * time.Hour

// databaseName starts the name of everything that the library stores for a node.
const databaseName = "instance.db"

// Layout is the root directory of a deployment. Its methods return the paths below it.
type Layout string

// DirectoryFile returns the path of the directory of instances.
func (l Layout) DirectoryFile() string { return filepath.Join(string(l), "directory.yaml") }

// CAFile returns the path of the authority's certificate.
func (l Layout) CAFile() string { return filepath.Join(string(l), "ca.pem") }

// InstanceFile returns the path of a file in the subdirectory of instance.
func (l Layout) InstanceFile(instance, name string) string {
	return filepath.Join(string(l), instance, name)
}

// CertFile returns the path of the certificate of instance.
func (l Layout) CertFile(instance string) string { return l.InstanceFile(instance, "cert.pem") }

// KeyFile returns the path of the private key of instance.
func (l Layout) KeyFile(instance string) string { return l.InstanceFile(instance, "key.pem") }

// DatabaseFile returns the path of the database of instance.
func (l Layout) DatabaseFile(instance string) string { return l.InstanceFile(instance, databaseName) }

// ListDiskFiles returns the files and directories in which the library stores the data of node.
func (l Layout) ListDiskFiles(node string) (paths []string, err error) {
	entries, err := os.ReadDir(l.InstanceFile(node, ""))
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), databaseName) {
			paths = append(paths, l.InstanceFile(node, entry.Name()))
		}
	}
	return paths, err
}

// BuildConfig returns the kernel configuration of instance, with the entries of [Layout.DirectoryFile] in instances.
func (l Layout) BuildConfig(instance string, instances *callkernel.Directory) callkernel.Config {
	return callkernel.Config{
		Instance: instance, Path: l.DatabaseFile(instance), Directory: instances,
		TLS: &callkernel.TLSConfig{CAFile: l.CAFile(), CertFile: l.CertFile(instance), KeyFile: l.KeyFile(instance)},
	}
}

// WriteLocal deploys instances, of which only Name and Service are needed, on loopback addresses with
// even shards and a new authority. It returns the complete entries and the function that releases
// their ports.
func (l Layout) WriteLocal(instances []directory.Instance) (deployed []directory.Instance, release func(), err error) {
	authority, err := certs.NewAuthority(CertificateValidity)
	if err != nil {
		return nil, nil, err
	}
	addresses, release, err := loopback.ReserveAddresses(len(instances))
	if err != nil {
		return nil, nil, err
	}
	deployed = directory.AssignShards(instances...)
	for index := range deployed {
		deployed[index].Address = addresses[index]
		err = errors.Join(err, l.WriteKeyPair(authority, deployed[index].Name, certs.Identity{Role: certs.RoleInstance, Name: deployed[index].Name}))
	}
	if err := errors.Join(err, authority.WriteCertFile(l.CAFile()), l.WriteDirectory(deployed, listSingleCopyServices(deployed))); err != nil {
		release()
		return nil, nil, err
	}
	return deployed, release, nil
}

// listSingleCopyServices returns the settings that the services of one node need.
func listSingleCopyServices(instances []directory.Instance) (services []directory.Service) {
	nodeCounts := make(map[string]int)
	for _, instance := range instances {
		nodeCounts[instance.Service]++
	}
	for _, instance := range instances {
		if nodeCounts[instance.Service] == 1 {
			services = append(services, directory.Service{Name: instance.Service, Replicas: 1})
		}
	}
	return services
}

// WriteKeyPair creates the subdirectory of node, with a certificate for identity and its key.
func (l Layout) WriteKeyPair(authority *certs.Authority, node string, identity certs.Identity) error {
	if err := os.MkdirAll(l.InstanceFile(node, ""), 0o700); err != nil {
		return err
	}
	keyPair, err := authority.IssueKeyPair(identity, CertificateValidity)
	if err != nil {
		return err
	}
	return keyPair.WriteFiles(l.CertFile(node), l.KeyFile(node))
}

// WriteDirectory writes the directory file.
func (l Layout) WriteDirectory(instances []directory.Instance, services []directory.Service) error {
	content, err := directory.MarshalWithServices(services, instances)
	if err != nil {
		return err
	}
	return os.WriteFile(l.DirectoryFile(), content, 0o600)
}
