package replication

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
)

// identityFilePrefix starts the name of an empty file in the log directory. The rest of the name is a hash of the file identity of the
// log, which differs in a copy of the directory.
const identityFilePrefix = "identity-"

// checkLogIdentity refuses a copy of the log directory if this node is the sole voter of a group. That copy can be outdated, and would pass
// for the original after a reboot. In any other group, the confirmation handles it like a rollback.
func (n *Node) checkLogIdentity() error {
	files, directory := n.options.Environment.FileSystem, n.options.LogDirectory
	identity, err := database.ResolveFileIdentity(filepath.Join(directory, logFileNames[0]), n.options.Environment)
	if err != nil {
		return err
	}
	storedNames, err := n.listIdentityFiles()
	if err != nil {
		return err
	}
	ownName := fmt.Sprintf("%s%016x", identityFilePrefix, xxhash.Sum64String(identity))
	if slices.Equal(storedNames, []string{ownName}) {
		return nil
	}
	if len(storedNames) > 0 && slices.ContainsFunc(n.groups, (*group).isSolelyHeld) {
		return base.Errorf(base.CodeWrongDatabase, "%s is a copy of a data directory, and no other replica can confirm that it has every commit of %s. "+
			"If other nodes have these instances, start with an empty directory. "+
			`To restore from it, run "callkernel backup" on each of its databases, and start the node with only the resulting files. `+
			"If you have moved the directory, and its original has not run since, delete %s",
			directory, strings.Join(n.listSolelyHeldInstances(), ", "), filepath.Join(directory, storedNames[0]))
	}
	if err := n.removeLogIdentity(); err != nil {
		return err
	}
	file, err := files.CreateFile(filepath.Join(directory, ownName))
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), files.SyncDirectory(directory))
}

func (n *Node) listIdentityFiles() ([]string, error) {
	names, err := n.options.Environment.FileSystem.ListDirectory(n.options.LogDirectory)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, identityFilePrefix) }), err
}

// removeLogIdentity makes the next checkLogIdentity accept any files, for which it needs no mutex.
func (n *Node) removeLogIdentity() error {
	names, err := n.listIdentityFiles()
	for _, name := range names {
		err = errors.Join(err, n.options.Environment.FileSystem.Remove(filepath.Join(n.options.LogDirectory, name)))
	}
	return err
}

// listSolelyHeldInstances returns the instances whose commits no other voter has.
func (n *Node) listSolelyHeldInstances() (instances []string) {
	for _, g := range n.groups {
		if g.isSolelyHeld() {
			instances = append(instances, g.instance)
		}
	}
	return instances
}

func (g *group) isSolelyHeld() bool {
	return g.Configuration.isSoleVoter(g.node.options.Name) && !g.Configuration.IsForming
}
