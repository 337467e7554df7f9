package main

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel/internal/certs"
	"github.com/gulmarfreight/callkernel/internal/directory"
)

const (
	certExtension = ".crt"
	keyExtension  = ".key"
	year          = 365 * 24 * time.Hour
)

// issueFlags are the flags of the commands that write certificates.
type issueFlags struct {
	certsDirectory string
	validity       time.Duration
}

func (f *issueFlags) registerFlags(command *cobra.Command, validity time.Duration) *cobra.Command {
	command.Flags().StringVar(&f.certsDirectory, "certs-dir", "certs", "`PATH` of the authority's files and the issued certificates")
	command.Flags().DurationVar(&f.validity, "validity", validity, "time until the certificate expires")
	return command
}

func (f *issueFlags) getAuthorityStem() string { return filepath.Join(f.certsDirectory, "ca") }

func newCertsCommand(c *cli) *cobra.Command {
	return newGroupCommand("certs", "Create a certificate authority and issue certificates",
		newCertsInitCommand(c), newCertsInstanceCommand(c), newCertsServiceCommand(c), newCertsOperatorCommand(c),
		&cobra.Command{
			Use:   "show FILE...",
			Short: "Print the holder and the expiry of certificates",
			Args:  cobra.MinimumNArgs(1),
			RunE:  func(_ *cobra.Command, files []string) error { return c.printCertificates(files...) },
		})
}

func newCertsInitCommand(c *cli) *cobra.Command {
	var flags issueFlags
	var isDevelopment bool
	command := flags.registerFlags(&cobra.Command{
		Use:   "init",
		Short: "Create the authority: ca.crt and ca.key",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			stem := flags.getAuthorityStem()
			for _, path := range []string{stem + keyExtension, stem + certExtension} {
				if _, err := os.Lstat(path); err == nil {
					return fmt.Errorf("%s exists; pass another --certs-dir to create a second authority", path)
				}
			}
			newAuthority := certs.NewAuthority
			if isDevelopment {
				newAuthority = certs.NewDevelopmentAuthority
			}
			authority, err := newAuthority(flags.validity)
			if err != nil {
				return err
			}
			if err := writeKeyPair(authority.KeyPair, stem); err != nil {
				return err
			}
			return c.printCertificates(stem + certExtension)
		},
	}, 10*year)
	command.Flags().BoolVar(&isDevelopment, "development", false, "let its nodes set Config.Development on any address")
	return command
}

func newCertsInstanceCommand(c *cli) *cobra.Command {
	var flags issueFlags
	return flags.registerFlags(&cobra.Command{
		Use:               "instance [NAME...]",
		Short:             "Issue or renew instances/NAME.crt and .key; default: every instance of --directory",
		ValidArgsFunction: c.completeInstanceName,
		RunE: func(_ *cobra.Command, names []string) error {
			c.instanceNames = append(c.instanceNames, names...)
			if c.directoryFile == "" && len(c.instanceNames) > 0 {
				return c.issueCertificates(flags, certs.RoleInstance, convertToHolders(c.instanceNames))
			}
			nodes, err := c.selectListedNodes()
			if err != nil {
				return err
			}
			var holders []certificateHolder
			for _, node := range nodes {
				holders = append(holders, certificateHolder{node.Name, listAdminHosts(node)})
			}
			return c.issueCertificates(flags, certs.RoleInstance, holders)
		},
	}, year)
}

func newCertsServiceCommand(c *cli) *cobra.Command {
	var flags issueFlags
	return flags.registerFlags(&cobra.Command{
		Use:               "service NAME...",
		Short:             "Issue or renew services/NAME.crt and .key, which every node of the service can use",
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: c.completeServiceName,
		RunE: func(_ *cobra.Command, names []string) error {
			holders, err := c.listServiceHolders(names)
			if err != nil {
				return err
			}
			return c.issueCertificates(flags, certs.RoleService, holders)
		},
	}, year)
}

func newCertsOperatorCommand(c *cli) *cobra.Command {
	var flags issueFlags
	return flags.registerFlags(&cobra.Command{
		Use:   "operator NAME...",
		Short: "Issue or renew operators/NAME.crt and .key",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, names []string) error {
			return c.issueCertificates(flags, certs.RoleOperator, convertToHolders(names))
		},
	}, 90*24*time.Hour)
}

// certificateHolder has the hosts of its admin servers as alternative names, for HTTP clients that verify host names.
type certificateHolder struct {
	name  string
	hosts []string
}

func convertToHolders(names []string) (holders []certificateHolder) {
	for _, name := range names {
		holders = append(holders, certificateHolder{name: name})
	}
	return holders
}

func listAdminHosts(nodes ...directory.Instance) (hosts []string) {
	for _, node := range nodes {
		host, _, _ := net.SplitHostPort(node.AdminAddress) // Empty without an admin address.
		hosts = append(hosts, host)
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

// listServiceHolders covers a DNS name and the names below it, which a StatefulSet gives its pods.
func (c *cli) listServiceHolders(names []string) ([]certificateHolder, error) {
	holders := convertToHolders(names)
	if c.directoryFile == "" {
		return holders, nil
	}
	snapshot, err := c.loadDirectory()
	if err != nil {
		return nil, err
	}
	for index, name := range names {
		holders[index].hosts = listAdminHosts(snapshot.ListNodes(name)...)
		if service, _ := snapshot.GetService(name); service.DNS != "" {
			host, _, _ := net.SplitHostPort(service.DNS) // The directory has validated it.
			host = strings.TrimSuffix(host, ".")
			holders[index].hosts = []string{host, "*." + host}
		}
	}
	return holders, nil
}

// issueCertificates writes a key pair for each holder.
func (c *cli) issueCertificates(flags issueFlags, role certs.Role, holders []certificateHolder) error {
	authority, err := certs.LoadAuthority(flags.getAuthorityStem()+certExtension, flags.getAuthorityStem()+keyExtension)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w; run 'callkernel certs init' or pass --certs-dir", err)
	} else if err != nil {
		return err
	}
	var files []string
	for _, holder := range holders {
		pair, err := authority.IssueKeyPair(certs.Identity{Role: role, Name: holder.name}, flags.validity, holder.hosts...)
		if err != nil {
			return err
		}
		stem := filepath.Join(flags.certsDirectory, string(role)+"s", holder.name)
		if err := writeKeyPair(pair, stem); err != nil {
			return err
		}
		files = append(files, stem+certExtension)
	}
	return c.printCertificates(files...)
}

func writeKeyPair(pair certs.KeyPair, stem string) error {
	if err := os.MkdirAll(filepath.Dir(stem), 0o755); err != nil {
		return err
	}
	return pair.WriteFiles(stem+certExtension, stem+keyExtension)
}
