package main

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/gulmarfreight/callkernel/internal/directory"
)

// cli holds the flags that all commands share, and their output streams.
type cli struct {
	stdout, stderr io.Writer

	directoryFile string
	instanceNames []string
	serviceNames  []string
	address       string
	databasePath  string

	caFile, certFile, keyFile string
	isInsecure                bool

	isJSON  bool
	timeout time.Duration
}

func (c *cli) registerFlags(root *cobra.Command) {
	flags := root.PersistentFlags()
	flags.StringVarP(&c.directoryFile, "directory", "d", os.Getenv("CALLKERNEL_DIRECTORY"), "directory `FILE` (CALLKERNEL_DIRECTORY)")
	flags.StringSliceVarP(&c.instanceNames, "instance", "i", nil, "use only the instances with these `NAMES`")
	flags.StringSliceVarP(&c.serviceNames, "service", "s", nil, "use only the instances of the services with these `NAMES`")
	flags.StringVar(&c.address, "address", "", "use the admin API at `HOST:PORT` instead of the directory")
	flags.StringVar(&c.databasePath, "database", "", "use an instance's database `FILE` instead of the admin API")
	flags.StringVar(&c.caFile, "ca", os.Getenv("CALLKERNEL_CA"), "certificate `FILE` of the authority (CALLKERNEL_CA)")
	flags.StringVar(&c.certFile, "cert", os.Getenv("CALLKERNEL_CERT"), "client certificate `FILE` (CALLKERNEL_CERT)")
	flags.StringVar(&c.keyFile, "key", os.Getenv("CALLKERNEL_KEY"), "private key `FILE`; default: --cert with the extension .key (CALLKERNEL_KEY)")
	flags.BoolVar(&c.isInsecure, "insecure", false, "connect without TLS, to instances that set Config.Insecure")
	flags.BoolVar(&c.isJSON, "json", false, "print JSON instead of tables")
	flags.DurationVar(&c.timeout, "timeout", 5*time.Second, "timeout of each request to an instance")
	root.MarkFlagsMutuallyExclusive("address", "database")
	cobra.CheckErr(root.RegisterFlagCompletionFunc("instance", c.completeInstanceName))
	cobra.CheckErr(root.RegisterFlagCompletionFunc("service", c.completeServiceName))
}

// rejectEmptyFlags keeps an unset shell variable from turning a filter into "everything".
func rejectEmptyFlags(command *cobra.Command) (err error) {
	command.Flags().Visit(func(flag *pflag.Flag) {
		list, isList := flag.Value.(pflag.SliceValue)
		if flag.Value.String() == "" || isList && len(list.GetSlice()) == 0 {
			err = fmt.Errorf("--%s is empty", flag.Name)
		}
	})
	return err
}

// rejectRepeatedFlags returns an error if args has two values for a scalar flag of its command, since pflag keeps only the last.
// It leaves other errors to the execution of the command.
func rejectRepeatedFlags(args []string) (command *cobra.Command, err error) {
	if command, args, _ = newRootCommand(&cli{}).Find(args); !command.HasParent() { // Completion, help or an unknown command.
		return command, nil
	}
	flags, values := command.Flags(), map[string]string{}
	flags.AddFlagSet(command.InheritedFlags())
	flags.SetOutput(io.Discard)
	_ = flags.ParseAll(args, func(flag *pflag.Flag, value string) error {
		_, isList := flag.Value.(pflag.SliceValue)
		if earlier, isRepeated := values[flag.Name]; isRepeated && !isList && earlier != value {
			err = fmt.Errorf("--%s takes one value, but has %q and %q; remove one, or run the command once for each", flag.Name, earlier, value)
		}
		values[flag.Name] = value
		return err
	})
	return command, err
}

// getKeyFile returns --key or its default.
func (c *cli) getKeyFile() string {
	return cmp.Or(c.keyFile, strings.TrimSuffix(c.certFile, filepath.Ext(c.certFile))+keyExtension)
}

var errNoDirectory = newExitError(exitUsage, "no directory file: pass --directory or set CALLKERNEL_DIRECTORY")

// loadDirectory reads --directory.
func (c *cli) loadDirectory() (*directory.Snapshot, error) {
	if c.directoryFile == "" {
		return nil, errNoDirectory
	}
	return directory.Load(c.directoryFile)
}

// isSelected reports whether the named instance or node matches both --instance and --service.
func (c *cli) isSelected(name, service string) bool {
	return (c.instanceNames == nil || slices.Contains(c.instanceNames, name)) && (c.serviceNames == nil || slices.Contains(c.serviceNames, service))
}

// checkInstanceFlag refuses a name of --instance that the directory does not list, or whose service --service excludes.
func (c *cli) checkInstanceFlag(name, service string, isListed bool) error {
	switch {
	case !isListed:
		return newExitError(exitUsage, "--instance %q is not in %s", name, c.directoryFile)
	case !c.isSelected(name, service):
		return newExitError(exitUsage,
			"--instance %q belongs to service %q, which --service excludes; a command uses only the instances that match both flags", name, service)
	}
	return nil
}

// checkSelection refuses an unknown --service, and an empty directory.
func (c *cli) checkSelection(snapshot *directory.Snapshot, selectedCount int) error {
	for _, service := range c.serviceNames {
		if _, isListed := snapshot.GetService(service); !isListed {
			return newExitError(exitUsage, "--service %q is not in %s", service, c.directoryFile)
		}
	}
	if selectedCount == 0 {
		return newExitError(exitUsage, "%s lists no instance", c.directoryFile)
	}
	return nil
}

// selectListedNodes returns the entries of --directory that --instance and --service select.
func (c *cli) selectListedNodes() ([]directory.Instance, error) {
	snapshot, err := c.loadDirectory()
	if err != nil {
		return nil, err
	}
	for _, name := range c.instanceNames {
		node, isListed := snapshot.GetNode(name)
		if err := c.checkInstanceFlag(name, node.Service, isListed); err != nil {
			return nil, err
		}
	}
	nodes := slices.DeleteFunc(slices.Clone(snapshot.ListInstances()), func(node directory.Instance) bool {
		return !c.isSelected(node.Name, node.Service)
	})
	return nodes, c.checkSelection(snapshot, len(nodes))
}

func (c *cli) completeInstanceName(*cobra.Command, []string, string) ([]string, cobra.ShellCompDirective) {
	return c.completeFromDirectory(func(instance directory.Instance) string { return instance.Name })
}

func (c *cli) completeServiceName(*cobra.Command, []string, string) ([]string, cobra.ShellCompDirective) {
	return c.completeFromDirectory(func(instance directory.Instance) string { return instance.Service })
}

func (c *cli) completeFromDirectory(getName func(directory.Instance) string) (names []string, _ cobra.ShellCompDirective) {
	if snapshot, err := c.loadDirectory(); err == nil {
		for _, name := range snapshot.ListNames() {
			instance, _ := snapshot.GetInstance(name)
			names = append(names, getName(instance))
		}
	}
	slices.Sort(names)
	return slices.Compact(names), cobra.ShellCompDirectiveNoFileComp
}
