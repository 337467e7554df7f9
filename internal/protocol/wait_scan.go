package protocol

import (
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol/undo"
)

// A deploy can remove or change the step in which an evicted run waits for a signal, and nothing else would wake that run. So another
// executable than Meta.WaitBuild starts an attempt of each, in batches.
const (
	waitScanInterval  = 100 * time.Millisecond
	waitScanBatchSize = 64
)

type waitScan struct {
	timer timer
	// nextID is the lowest id that the scan has yet to visit, or 0 without a scan. lastID is the highest.
	nextID undo.Value[base.RecordID]
	lastID base.RecordID
	// batch has the runs of the latest batch.
	batch []base.RecordID
}

// startWaitScan is part of Start.
func (m *Machine) startWaitScan() {
	hasEvictedRuns := slices.ContainsFunc(m.channels, func(ch *channel) bool { return ch.evicted.Get().Runs > 0 })
	if !hasEvictedRuns || m.meta.WaitBuild != 0 && m.meta.WaitBuild == m.getBuild() {
		return
	}
	m.editMeta().WaitBuild = 0
	m.waitScan.lastID = m.lastID
	m.waitScan.nextID.Set(&m.transaction.undo, 1)
	m.armTimer(&m.waitScan.timer, 0, timerFunc((*Machine).advanceWaitScan))
}

func (m *Machine) advanceWaitScan() {
	scan := &m.waitScan
	if scan.nextID.Get() == 0 {
		return
	}
	m.armTimer(&scan.timer, waitScanInterval, timerFunc((*Machine).advanceWaitScan))
	isQueued := func(id base.RecordID) bool { return m.runs[id] != nil && m.runs[id].task.entry.IsQueued() }
	if !m.canExecute() || slices.ContainsFunc(scan.batch, isQueued) {
		return
	}
	scan.batch = m.storage.ListEvictedRuns(scan.nextID.Get(), scan.lastID, waitScanBatchSize)
	for _, id := range scan.batch {
		if stored, _ := m.storage.LoadRun(id); stored.IsEvicted && stored.Wait != nil && len(stored.Wait.Signals) > 0 {
			if r := m.restoreRun(id); r != nil && r.Wait != nil {
				m.endRunWait(r)
			}
		}
	}
	if len(scan.batch) == waitScanBatchSize {
		scan.nextID.Set(&m.transaction.undo, scan.batch[len(scan.batch)-1]+1)
	} else {
		scan.nextID.Set(&m.transaction.undo, 0)
		m.saveWaitBuild()
	}
}

// saveWaitBuild records that this executable began each evicted wait for a signal, unless the scan is incomplete.
func (m *Machine) saveWaitBuild() {
	if m.waitScan.nextID.Get() == 0 && m.meta.WaitBuild != m.getBuild() {
		m.editMeta().WaitBuild = m.getBuild()
	}
}
