package supervisor

import "time"

// CopyRecord is a period in which the disk of a node had a database of a replicated instance.
type CopyRecord struct {
	Node, Instance string
	// To is zero if the copy still exists.
	From, To time.Time
	// IsDestroyed says that a fault ended the period, and not the library or an action that it reported as safe.
	IsDestroyed bool `json:",omitempty"`
}

// recordCopies compares the disks with the ledger. The copies that destroyed, which may be nil, has lost are due to a
// fault. The caller holds diskMutex.
func (s *supervisor) recordCopies(destroyed *member) {
	type copyKey struct{ node, instance string }
	exists := make(map[copyKey]bool)
	for _, node := range s.manifest.ListLocalNodes() {
		// On several hosts, the analysis would lack the other hosts' disks.
		if s.manifest.HostCount == 1 && s.Plan.GetService(node.Service).IsReplicated() {
			for name := range s.manifest.ListReplicaFiles(node) {
				exists[copyKey{node.Name, name}] = true
			}
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	for _, record := range s.ledger.Copies {
		if key := (copyKey{record.Node, record.Instance}); record.To.IsZero() {
			if !exists[key] {
				record.To, record.IsDestroyed = now, destroyed != nil && destroyed.name == record.Node
			}
			delete(exists, key)
		}
	}
	for key := range exists {
		s.ledger.Copies = append(s.ledger.Copies, &CopyRecord{Node: key.node, Instance: key.instance, From: now})
	}
}

func (s *supervisor) scanDisks() {
	s.diskMutex.Lock()
	defer s.diskMutex.Unlock()
	s.recordCopies(nil)
}

// changeDisk calls change between two scans of the disks. isFault says that the library has not allowed the change.
func (m *member) changeDisk(isFault bool, change func() error) error {
	m.diskMutex.Lock()
	defer m.diskMutex.Unlock()
	m.recordCopies(nil)
	err := change()
	if isFault {
		m.recordCopies(m)
	} else {
		m.recordCopies(nil)
	}
	return err
}
