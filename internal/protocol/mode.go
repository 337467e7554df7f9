package protocol

import (
	"fmt"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// GetMode returns how far the instance trusts its database.
func (m *Machine) GetMode() base.Mode {
	switch {
	case m.fencing.reason != "":
		return base.ModeFenced
	case m.fencing.verifying:
		return base.ModeVerifying
	case m.IsCopy():
		return base.ModeQuarantined
	case !m.meta.Confirmed:
		return base.ModeUnconfirmed
	}
	return base.ModeActive
}

// IsCopy reports whether the database is not in the file in which it was last trusted.
func (m *Machine) IsCopy() bool { return m.meta.FileIdentity != m.fileIdentity }

// canExecute reports whether handlers, hooks and durable timers may run.
func (m *Machine) canExecute() bool { return m.started && m.allowsTransactions() }

func (m *Machine) allowsTransactions() bool {
	mode := m.GetMode()
	return mode == base.ModeActive || mode == base.ModeUnconfirmed
}

// isReady reports whether sessions may be established.
func (m *Machine) isReady() bool {
	isCatchingUp := m.recovery != nil && m.recovery.isCatchingUp && m.meta.Fence == ""
	return (m.started || isCatchingUp) && m.GetMode() == base.ModeActive
}

// CheckAvailable returns an error unless the application may read and write the database.
func (m *Machine) CheckAvailable() error {
	if m.allowsTransactions() {
		return nil
	}
	return m.CheckActive()
}

// CheckActive returns an error that explains any mode but ModeActive.
func (m *Machine) CheckActive() error {
	switch mode := m.GetMode(); mode {
	case base.ModeActive:
		return nil
	case base.ModeFenced:
		return base.Errorf(base.CodeFenced, "the database of instance %s has lost commits: %s. "+
			"Start the instance on its current database if that still exists; otherwise run \"callkernel recover\" on this one",
			m.self.Name, m.fencing.reason)
	case base.ModeQuarantined:
		if self := m.getPeer(m.self.Name); self.responded && m.needsConfirmation(self) {
			return base.Errorf(base.CodeFenced, "the database of instance %s is a copy, and another process of that name runs at %s",
				m.self.Name, m.self.Address)
		}
		return base.Errorf(base.CodeFenced, "the database of instance %s is a copy, and %s must still confirm that it lost nothing. "+
			"It then resumes; run \"callkernel retire\" for a peer that is gone for good", m.self.Name, m.describeUnconfirmedPeers())
	case base.ModeUnconfirmed:
		return base.Errorf(base.CodeFenced, "the database of instance %s is new, so it sends and accepts no call until one of its witnesses answers: %s. "+
			"Start one of them, or use a directory that lists only running instances", m.self.Name, m.describeUnconfirmedPeers())
	default:
		return base.Errorf(base.CodeFenced, "instance %s is %s", m.self.Name, mode)
	}
}

func (m *Machine) describeUnconfirmedPeers() string {
	return describePeers(m.listUnconfirmedPeers())
}

// describePeers lists a few of peers for an error message.
func describePeers(peers []*peer) string {
	const maxNames = 5
	if len(peers) == 1 {
		return "peer " + peers[0].name
	}
	var names []string
	for _, p := range peers[:min(len(peers), maxNames)] {
		names = append(names, p.name)
	}
	if len(peers) > maxNames {
		names = append(names, "...")
	}
	return fmt.Sprintf("%d peers (%s)", len(peers), strings.Join(names, ", "))
}
