// Package deployment creates what a set of instance processes needs: addresses, certificates and a
// directory file.
package deployment

import (
	"os"
	"path/filepath"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/certs"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/testing/loopback"
)

// CertificateValidity outlasts any run.
const CertificateValidity = 30 * 24 * time.Hour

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
func (l Layout) DatabaseFile(instance string) string { return l.InstanceFile(instance, "instance.db") }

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
	names := make([]string, len(deployed))
	for index := range deployed {
		deployed[index].Address, names[index] = addresses[index], deployed[index].Name
	}
	if err = l.WriteCredentials(authority, names); err == nil {
		err = l.WriteDirectory(deployed)
	}
	if err != nil {
		release()
		return nil, nil, err
	}
	return deployed, release, nil
}

// WriteCredentials creates the subdirectory, certificate and key of each instance in names, and
// writes the certificate of authority.
func (l Layout) WriteCredentials(authority *certs.Authority, names []string) error {
	for _, name := range names {
		if err := os.MkdirAll(l.InstanceFile(name, ""), 0o700); err != nil {
			return err
		}
		keyPair, err := authority.IssueKeyPair(certs.Identity{Role: certs.RoleInstance, Name: name}, CertificateValidity)
		if err != nil {
			return err
		}
		if err := keyPair.WriteFiles(l.CertFile(name), l.KeyFile(name)); err != nil {
			return err
		}
	}
	return authority.WriteCertFile(l.CAFile())
}

// WriteDirectory writes the directory file. Call it after [Layout.WriteCredentials].
func (l Layout) WriteDirectory(instances []directory.Instance) error {
	content, err := directory.Marshal(instances)
	if err != nil {
		return err
	}
	return os.WriteFile(l.DirectoryFile(), content, 0o600)
}
