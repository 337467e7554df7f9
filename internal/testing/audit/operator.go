package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/subprocess"
)

const (
	settleTimeout       = 2 * time.Minute
	exitCodeUnreachable = 3
)

func (c *cluster) restoreBackup(ctx context.Context, n *node, backupAge time.Duration) error {
	backupPath := c.getPath(fmt.Sprintf("%s.%d.backup", n.Name, n.Process))
	// A process that was started a moment ago may not have created its table yet.
	if err := c.waitForRemoteCall(ctx, n); err != nil {
		return err
	}
	kept, err := c.takeBackup(ctx, n, backupPath)
	if err != nil {
		return err
	}
	sleep(ctx, backupAge)
	if err := c.discardDatabase(ctx, n, len(kept)); err != nil {
		return err
	}
	if _, err := subprocess.Run(ctx, "cp", backupPath, n.DatabasePath); err != nil {
		return err
	}
	return c.recoverInstance(ctx, n, kept)
}

// takeBackup returns the rows of the backup that it writes to path.
func (c *cluster) takeBackup(ctx context.Context, n *node, path string) ([]event, error) {
	if _, err := subprocess.Run(ctx, c.getPath("callkernel"), "backup", "--database", n.DatabasePath, path); err != nil {
		return nil, err
	}
	return readDatabase(ctx, path, "true")
}

func (c *cluster) emptyDatabase(ctx context.Context, n *node, _ time.Duration) error {
	if err := errors.Join(c.waitForRemoteCall(ctx, n), c.discardDatabase(ctx, n, 0)); err != nil {
		return err
	}
	if err := os.WriteFile(n.DatabasePath, nil, 0o600); err != nil { // It stands for the missing backup.
		return err
	}
	return c.recoverInstance(ctx, n, nil)
}

// discardDatabase kills n and deletes its database and log. The table is append-only, so the rows after
// keptRowCount are those that the replacement lacks.
func (c *cluster) discardDatabase(ctx context.Context, n *node, keptRowCount int) error {
	n.stop(syscall.SIGKILL)
	rows, err := c.takeBackup(ctx, n, c.getPath(fmt.Sprintf("%s.%d.discarded", n.Name, n.Process)))
	if err != nil || len(rows) < keptRowCount {
		return errors.Join(fmt.Errorf("%s has %d rows, and its backup %d", n.Name, len(rows), keptRowCount), err)
	}
	for _, row := range rows[keptRowCount:] {
		row.Lost = true
		c.history.record(row)
	}
	n.record(diskReplaced, "")
	paths, err := filepath.Glob(n.DatabasePath + "*")
	for _, path := range paths {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}

// recoverInstance first starts n without a recovery, which must fence it, and then follows docs/recovery.md.
func (c *cluster) recoverInstance(ctx context.Context, n *node, keptRows []event) error {
	if err := n.start(loadMode); err != nil {
		return err
	}
	if n.waitForExit() == nil {
		return fmt.Errorf("%s exited without an error on a database that has lost commits", n.Name)
	}
	ctx, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	for isComplete := false; !isComplete; {
		output, err := subprocess.Run(ctx, c.getPath("callkernel"), "recover", "--json", "--database", n.DatabasePath,
			"--directory", n.DirectoryPath, "--ca", n.TLS.CAFile, "--cert", n.TLS.CertFile)
		var report callkernel.RecoveryReport
		if decodeErr := json.Unmarshal(output, &report); decodeErr != nil {
			return errors.Join(err, decodeErr)
		}
		exit, hasExited := errors.AsType[*exec.ExitError](err)
		isComplete = !hasExited || exit.ExitCode() != exitCodeUnreachable
		// The command fails if a peer cannot account for a period. In this run, only one that has lost a disk itself may say so.
		isExplained := len(report.Unaccounted) > 0
		for _, period := range report.Unaccounted {
			isExplained = isExplained && mayHaveLostSharedCalls(c.history.getEvents(), period.Peer, keptRows)
		}
		if isComplete && err != nil && !isExplained {
			return err
		}
		for list, entries := range map[string][]callkernel.RecoveryEntry{
			"recovered": report.Recovered, "lost_effects": report.LostEffects, "lost_calls": report.LostCalls,
			"abandoned_runs": report.AbandonedRuns, "in_doubt": report.InDoubt,
		} {
			for _, entry := range entries {
				c.history.record(event{Kind: callReported, Instance: n.Name, CallID: entry.CallID, State: entry.State, Value: list})
			}
		}
	}
	n.record(diskRecovered, "")
	return n.start(loadMode)
}

// collectFinalState stops the load, lets every call end, looks each one up again, and records all rows.
func (c *cluster) collectFinalState(ctx context.Context) error {
	if err := applyToNodes(c.nodes, func(n *node) error { n.stop(syscall.SIGTERM); return n.start(serveMode) }); err != nil {
		return err
	}
	settleErr := retryUntilSettled(ctx, func(ctx context.Context) error {
		if c.topology.isReplicated() { // No operator may be needed.
			return c.drainInstances(ctx)
		}
		return errors.Join(c.resolveCalls(ctx), c.drainInstances(ctx))
	})
	if c.topology.isReplicated() {
		return errors.Join(settleErr, c.sweepReplicatedInstances(ctx))
	}
	return errors.Join(settleErr, applyToNodes(c.nodes, func(n *node) error {
		n.stop(syscall.SIGTERM)
		if settleErr == nil {
			if err := errors.Join(c.writeUnconfirmedCancels(n.Name), n.start(sweepMode)); err != nil {
				return err
			}
			if err := n.waitForExit(); err != nil {
				return err
			}
		}
		rows, err := readDatabase(ctx, n.DatabasePath, "true")
		for _, row := range rows {
			c.history.record(row)
		}
		return err
	}))
}

func (c *cluster) writeUnconfirmedCancels(instance string) error {
	return writeJSON(c.getPath(instance+cancelsSuffix), listUnconfirmedCancels(c.history.getEvents(), instance))
}

func (c *cluster) sweepReplicatedInstances(ctx context.Context) error {
	names := c.listInstanceNames()
	for _, name := range names {
		if err := c.writeUnconfirmedCancels(name); err != nil {
			return err
		}
	}
	if err := applyToNodes(c.nodes, func(n *node) error { n.stop(syscall.SIGTERM); return n.start(sweepMode) }); err != nil {
		return err
	}
	rows := make([][]event, len(names))
	err := retryUntilSettled(ctx, func(context.Context) (err error) {
		for index, name := range names {
			if rows[index] == nil {
				err = errors.Join(err, readJSON(c.getPath(name+rowsSuffix), &rows[index]))
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	for _, row := range slices.Concat(rows...) {
		c.history.record(row)
	}
	return nil
}

// retryUntilSettled repeats settle until it returns nil.
func retryUntilSettled(ctx context.Context, settle func(context.Context) error) (err error) {
	for deadline := time.Now().Add(settleTimeout); ctx.Err() == nil && time.Now().Before(deadline); {
		sleep(ctx, time.Second)
		if err = settle(ctx); err == nil {
			return nil
		}
	}
	return errors.Join(fmt.Errorf("calls did not end within %v", settleTimeout), err)
}

func (c *cluster) drainInstances(ctx context.Context) error {
	// A draining instance accepts no call, so all calls have to end first.
	if open, err := c.listCalls(ctx); err != nil || len(open) > 0 {
		return errors.Join(fmt.Errorf("%d calls are open: %v", len(open), open[:min(len(open), 5)]), err)
	}
	var group errgroup.Group
	for _, name := range c.listInstanceNames() {
		group.Go(func() error {
			_, err := c.runAsOperator(ctx, "drain", name, "--wait", "5s", "--abandon-failed", "--abandon-keys", "--abandon-service")
			return err
		})
	}
	return group.Wait()
}

// resolveCalls decides each call in doubt that no callee still runs, from the effects that were
// committed, including the lost ones. It returns nil only if it found no call in doubt.
func (c *cluster) resolveCalls(ctx context.Context) error {
	inDoubt, err := c.listCalls(ctx, "--state", "in_doubt")
	if err != nil || len(inDoubt) == 0 {
		return err
	}
	running, err := c.listCalls(ctx, "--runs")
	evidence := c.history.getEvents()
	for _, n := range c.nodes {
		rows, readErr := readDatabase(ctx, n.DatabasePath, "kind = ?", effectRow)
		evidence, err = append(evidence, rows...), errors.Join(err, readErr)
	}
	if err != nil {
		return err
	}
	evidenceByCall := map[string][]event{}
	for _, observed := range evidence {
		if observed.Kind == effectRow || observed.Kind == attemptStarted || observed.Lost {
			evidenceByCall[observed.CallID.String()] = append(evidenceByCall[observed.CallID.String()], observed)
		}
	}
	var group errgroup.Group
	group.SetLimit(4)
	for _, id := range inDoubt {
		if !slices.Contains(running, id) {
			group.Go(func() error { return c.resolveCall(ctx, id, evidenceByCall[id]) })
		}
	}
	return errors.Join(fmt.Errorf("%d calls were in doubt, among them %s", len(inDoubt), inDoubt[0]), group.Wait())
}

func (c *cluster) resolveCall(ctx context.Context, text string, evidence []event) error {
	state, arguments := callkernel.StatePending, []string{"resolve", "--force", text} // The evidence is complete.
	if index := slices.IndexFunc(evidence, func(observed event) bool { return observed.Kind == effectRow }); index >= 0 {
		state, arguments = callkernel.StateDone, append(arguments, "--response", strconv.Quote(evidence[index].Value))
	} else if len(evidence) > 0 {
		state = callkernel.StateCancelled
	}
	id, err := callkernel.ParseCallID(text)
	if err != nil {
		return err
	}
	c.history.record(event{Kind: callResolved, CallID: id, State: state})
	_, err = c.runAsOperator(ctx, append(arguments, "--state", state.String())...)
	return err
}

func (c *cluster) listCalls(ctx context.Context, filter ...string) ([]string, error) {
	output, err := c.runAsOperator(ctx, append([]string{"calls", "list", "--ids", "--limit", "100000"}, filter...)...)
	return strings.Fields(string(output)), err
}

func (c *cluster) runAsOperator(ctx context.Context, arguments ...string) ([]byte, error) {
	return subprocess.Run(ctx, c.getPath("callkernel"), append(arguments,
		"--directory", c.getPath("directory.json"), "--ca", c.getPath("ca.crt"), "--cert", c.getPath("operators", "auditor.crt"))...)
}
