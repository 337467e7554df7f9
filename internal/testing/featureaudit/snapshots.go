package main

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"hash/crc64"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	_ "modernc.org/sqlite" // The driver "sqlite".
)

type snapshotSource string

const (
	sourceRestore        snapshotSource = "restore"
	sourceEarlierRestore snapshotSource = "restore --allow-earlier"
	sourceSingleRestore  snapshotSource = "restore --instance"
	sourceMerge          snapshotSource = "restore --merge"
	sourceBackup         snapshotSource = "backup"
	sourceSQL            snapshotSource = "sql"
	sourcePages          snapshotSource = "paged query"
)

// snapshot is what one restore or read has returned of calleeService.
type snapshot struct {
	Source snapshotSource
	// Time is the argument of --at, or else when the read began.
	Time   time.Time
	States map[string]instanceState
}

// instanceState summarizes the effects of one instance.
type instanceState struct {
	RowCount int
	Digest   uint64
	// Damage is set if the file fails SQLite's integrity check, or if its tables contradict each other.
	Damage string
}

var digestTable = crc64.MakeTable(crc64.ECMA)

func (s instanceState) addEffect(e effect) instanceState {
	return instanceState{RowCount: s.RowCount + 1, Digest: crc64.Update(s.Digest, digestTable, fmt.Append(nil, e))}
}

func summarizeEffects(effects []effect) map[string]instanceState {
	states := map[string]instanceState{}
	for _, e := range effects {
		states[e.Instance] = states[e.Instance].addEffect(e)
	}
	return states
}

// readDatabase returns the effects in an SQLite file, and its damage.
func readDatabase(path string) (effects []effect, damage string) {
	db, err := sql.Open("sqlite", "file:"+path+"?mode=ro")
	requireNoError(err)
	defer db.Close()
	var integrity string
	var balanceError int
	err = db.QueryRow(`SELECT (SELECT group_concat(integrity_check) FROM pragma_integrity_check),
		(SELECT total(deposit_count) FROM balances) - (SELECT count(*) FROM effects WHERE kind = ?)`,
		depositMethod.String()).Scan(&integrity, &balanceError)
	if err == nil {
		effects, err = queryEffects(context.Background(), db, selectEffects+` ORDER BY sequence`)
	}
	if err != nil || integrity != "ok" || balanceError != 0 {
		damage = fmt.Sprintf("error %v, integrity check %q, balances off by %d", err, integrity, balanceError)
	}
	return effects, damage
}

// recordFiles records a directory with a file per instance.
func (d *driver) recordFiles(source snapshotSource, at time.Time, directory string) snapshot {
	paths, err := filepath.Glob(filepath.Join(directory, "*.db"))
	requireNoError(err)
	s := snapshot{source, at, map[string]instanceState{}}
	for _, path := range paths {
		name := strings.TrimSuffix(filepath.Base(path), ".db")
		effects, damage := readDatabase(path)
		state := summarizeEffects(effects)[name]
		state.Damage = damage
		s.States[name] = state
	}
	appendRecord(d, &d.record.Snapshots, s)
	return s
}

// recordRows records rows of all instances, in which an empty instance does not appear.
func (d *driver) recordRows(source snapshotSource, at time.Time, effects []effect) {
	states := summarizeEffects(effects)
	for _, name := range d.record.Instances {
		states[name] = instanceState{RowCount: states[name].RowCount, Digest: states[name].Digest}
	}
	appendRecord(d, &d.record.Snapshots, snapshot{source, at, states})
}

func (d *driver) newPath(prefix string) string { return fmt.Sprint(prefix, "-", d.keyCount.Add(1)) }

// saveBackup records a backup, which faults and a kill of the command can interrupt.
func (d *driver) saveBackup() (directory string, _ snapshot) {
	directory, start := d.newPath("backup"), time.Now()
	d.interruptCommand("backup", "-s", calleeService, directory)
	files, _ := filepath.Glob(filepath.Join(directory, "*.db")) // The pattern is valid.
	if _, err := os.Stat(filepath.Join(directory, "INCOMPLETE")); err == nil || len(files) == 0 {
		d.repeatCommand("backup", "-s", calleeService, directory)
	}
	return directory, d.recordFiles(sourceBackup, start, directory)
}

func formatTimeFlag(t time.Time) string { return t.Format(time.RFC3339Nano) }

var gapPattern = regexp.MustCompile(`it has a gap from (\S+) until (\S+)\. `)

// restoreFiles records a restore of the time at, unless that is outside the archive. It then returns the command's message.
func (d *driver) restoreFiles(at time.Time, directory string) (_ snapshot, refusal string) {
	result := d.runCommand("restore", "-s", calleeService, "--at", formatTimeFlag(at), "--to", directory)
	if result.ExitCode != exitNotFound {
		subject := fmt.Sprintf("the exit code of a restore of %s with the message %q", formatTime(at), result.Error)
		d.expectEqual(promiseRestoreTime, subject, 0, result.ExitCode)
	}
	if result.ExitCode != 0 {
		return snapshot{}, fmt.Sprint("exit code ", result.ExitCode, ": ", result.Error)
	}
	return d.recordFiles(sourceRestore, at, directory), ""
}

// requireRestore repeats a restore until the archive has the time at. At deadline, it records the gap that the command names, or a violation.
func (d *driver) requireRestore(at, deadline time.Time) {
	directory := d.newPath("restore")
	defer os.RemoveAll(directory)
	_, refusal := d.restoreFiles(at, directory)
	for ; refusal != "" && time.Now().Before(deadline); _, refusal = d.restoreFiles(at, directory) {
		time.Sleep(500 * time.Millisecond)
	}
	bounds := gapPattern.FindStringSubmatch(refusal)
	if bounds == nil {
		d.expectEqual(promiseRestoreTime, "the refusal of the time "+formatTime(at), "", refusal)
		return
	}
	var gap period
	requireNoError(errors.Join(gap.Start.UnmarshalText([]byte(bounds[1])), gap.End.UnmarshalText([]byte(bounds[2]))))
	appendRecord(d, &d.record.Gaps, gap)
}

// recordSingleRestore records a restore of one instance, unless that is refused.
func (d *driver) recordSingleRestore(name string, at time.Time) {
	directory := d.newPath("restore")
	if d.runCommand("restore", "-i", name, "--at", formatTimeFlag(at), "--to", directory).ExitCode == 0 {
		d.recordFiles(sourceSingleRestore, at, directory)
	}
}

// restoreRandomTimes restores count times of p.
func (d *driver) restoreRandomTimes(p period, count int) {
	for range count {
		d.requireRestore(p.Start.Add(d.drawDuration(0, p.End.Sub(p.Start))), p.End.Add(10*time.Second))
	}
}
