package main

import (
	"context"
	"fmt"
	"os"
	"time"
)

// repair is a deletion of all bookings, and its repair from an earlier copy.
type repair struct {
	Key  string
	Copy snapshot
}

// namedRow is a row of the tables bookings and repairs.
type namedRow struct{ Instance, Key string }

// runRepairScenario begins with the rollout that adds the archive.
func runRepairScenario(d *driver) {
	d.startServices()
	runPhase(5*time.Second, d.newDepositLoop(100), func(context.Context) {
		createDirectoryArchive(d)
		d.restartInTurn(calleeService)
		d.restartInTurn(callerService)
	})
	d.waitForBaseCopies()
	runPhase(d.loadDuration, d.addNodeFaults(d.newDepositLoop(100), d.newClosedLoop(4*time.Second, d.deleteAndRepairBookings))...)
	d.waitForOpenCalls()
	d.recordEffects()
	d.record.Bookings = queryService[namedRow](d, calleeService, `SELECT key FROM bookings`)
	d.record.AppliedRepairs = queryService[namedRow](d, calleeService, `SELECT key FROM repairs`)
}

// deleteAndRepairBookings repairs from a backup and from the archive in turn. Its script is not idempotent.
func (d *driver) deleteAndRepairBookings() {
	r, directory, at := repair{Key: d.newPath("repair")}, d.newPath("restore"), time.Now()
	usesBackup := len(d.record.Repairs)%2 == 0
	if usesBackup {
		directory, r.Copy = d.saveBackup()
	}
	d.callEveryInstance(deleteBookingsMethod, r.Key)
	d.waitUntil("the archive has the time before the deletion", func() bool {
		var refusal string
		if !usesBackup {
			r.Copy, refusal = d.restoreFiles(at, directory)
		}
		return refusal == ""
	})
	script := fmt.Sprintf(`INSERT OR IGNORE INTO bookings SELECT * FROM restored.bookings; INSERT INTO repairs VALUES ('%s')`, r.Key)
	requireNoError(os.WriteFile(r.Key, []byte(script), 0o600))
	d.repeatCommand("repair", "-s", calleeService, "--from", directory, r.Key, "--dry-run")
	d.expectEqual(promiseRepair, "the rows that a dry run has committed", 0,
		len(queryService[namedRow](d, calleeService, fmt.Sprintf(`SELECT key FROM repairs WHERE key = '%s'`, r.Key))))
	for range 2 {
		d.interruptAndRepeatCommand("repair", "-s", calleeService, "--from", directory, r.Key, "--yes")
	}
	appendRecord(d, &d.record.Repairs, r)
	requireNoError(os.RemoveAll(directory))
}
