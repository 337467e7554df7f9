package replication

import (
	"cmp"
	"errors"
	"log/slog"
	"math"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
)

var (
	// ErrNotSoleVoter is the error of ReplayLog for a database whose later commits can be on other nodes.
	ErrNotSoleVoter = errors.New("the node is not the only voter of the instance")
	// ErrNotInLog is the error of ReplayLog if there is no log, or if that knows no group of the instance.
	ErrNotInLog = errors.New("no replication log has the instance")
)

// ReplayLog applies the log in logDirectory to the database of instance at path, and closes that cleanly. The file then has every commit of
// the instance. An empty instance selects the one of the node's name. ReplayLog starts no task and appends nothing to the log. It fails
// with base.CodeDatabaseLocked while the node runs.
func ReplayLog(environment base.Environment, logDirectory, instance, path string) (err error) {
	if hasLog, err := HasLog(environment.FileSystem, logDirectory); err != nil {
		return classifyFileError(err)
	} else if !hasLog {
		return ErrNotInLog
	}
	n := newNode(Options{
		Environment: environment, Logger: slog.New(slog.DiscardHandler), LogDirectory: logDirectory, Limits: base.NewDefaultLimits().Replication,
		Storage: NewFileStorage(environment, func(string) string { return path }), Notify: func() {},
	})
	defer func() { err = errors.Join(err, n.log.closeFiles()) }()
	if err := n.loadLog(); err != nil {
		return classifyFileError(err)
	}
	instance = cmp.Or(instance, n.options.Name)
	g := n.groupsByInstance[instance]
	if g == nil {
		return ErrNotInLog
	}
	// An uncommitted configuration can have given other nodes a vote on the entries that follow it.
	if !g.HasData || !g.Configuration.isSoleVoter(n.options.Name) || len(g.listProposedVoters()) > 0 {
		return ErrNotSoleVoter
	}
	g.commitWithoutRaft(g.log.getLastIndex())
	if label, err := database.ReadLabel(path, environment); err == nil && label.IsClean && label.Position.Index >= g.changeIndex {
		return nil
	}
	opened, err := g.prepareOpen()()
	if err != nil {
		return err
	}
	return errors.Join(g.applyWholeLog(opened), opened.Close())
}

func (g *group) applyWholeLog(opened Database) error {
	index := opened.GetPosition().Index
	if index < g.log.base.Index || index > g.log.getLastIndex() {
		return base.Errorf(base.CodeCorrupt, "the database is at entry %d, but the log has the entries after %d up to %d",
			index, g.log.base.Index, g.log.getLastIndex())
	}
	var assembler changeAssembler
	for index < g.changeIndex {
		entries := g.log.selectEntries(index, g.changeIndex, math.MaxInt, g.node.limits.SliceBytes)
		if err := g.node.loadCompleteParts(entries); err != nil {
			return err
		}
		if err := applyEntries(opened, &assembler, entries); err != nil {
			return err
		}
		index += uint64(len(entries))
	}
	for {
		if err := opened.FinishRecovery(); !errors.Is(err, database.ErrVerificationPending) {
			return err
		}
	}
}
