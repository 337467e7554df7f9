package node

import (
	"cmp"
	"errors"
	"maps"
	"path/filepath"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// A node that DNS no longer lists can still hold replicas, and can restart. Two such nodes may then each have to confirm the
// other. So a node keeps its address on disk, and nodes pass on the addresses that DNS lacks. They are only hints.

// addressBytes is the fixed size of the file, which is overwritten in place and padded with zeros.
const addressBytes = 128

func (t *memberTable) getAddressPath() string {
	return filepath.Join(t.node.getReplicaDirectory(), "address")
}

func (t *memberTable) loadOwnAddress() {
	file, err := t.node.options.Environment.FileSystem.OpenFile(t.getAddressPath())
	if err != nil {
		return
	}
	defer file.Close()
	content := make([]byte, addressBytes)
	if _, err := file.ReadAt(content, 0); err == nil {
		t.ownAddress = string(content[:max(slices.Index(content, 0), 0)])
	}
}

// saveOwnAddress writes the file in the background if the node has a new address.
func (t *memberTable) saveOwnAddress() {
	n, address := t.node, t.ownAddress
	if self := t.byName[n.options.Self.Name]; self != nil {
		address = cmp.Or(self.address, address)
	}
	for _, m := range t.listMembers(responseTimeout) { // DNS can drop a node before it has seen itself there.
		address = cmp.Or(address, m.report.Addresses[n.options.Self.Name])
	}
	if address == t.ownAddress || n.options.IsObserver {
		return
	}
	t.ownAddress = address
	content := make([]byte, addressBytes)
	copy(content, address)
	n.scheduler.Go(func() {
		files := n.options.Environment.FileSystem
		file, err := files.CreateFile(t.getAddressPath())
		if err == nil {
			_, err = file.WriteAt(content, 0)
			err = errors.Join(err, file.Sync(), file.Close(), files.SyncDirectory(n.getReplicaDirectory()))
		}
		if err != nil && n.lifetime.Err() == nil {
			n.logger.Warn("saving the node's address failed", "error", err)
		}
	})
}

// collectUnlistedAddresses returns report.Addresses. It covers only connected nodes, so an address is forgotten with its node.
func (t *memberTable) collectUnlistedAddresses() map[string]string {
	addresses := map[string]string{t.node.options.Self.Name: t.ownAddress}
	for _, m := range t.listMembers(responseTimeout) {
		if name := m.report.Node; t.isConnected(name) {
			addresses[name] = cmp.Or(m.report.Addresses[name], m.address)
		}
	}
	maps.DeleteFunc(addresses, func(_, address string) bool { return address == "" || slices.Contains(t.addresses, address) })
	return addresses
}

// listUnlistedAddresses returns the sorted addresses that only other nodes know.
func (t *memberTable) listUnlistedAddresses() (addresses []string) {
	if t.node.getService().DNS == "" {
		return nil
	}
	for _, m := range t.listMembers(responseTimeout) {
		for name, address := range m.report.Addresses {
			if name != t.node.options.Self.Name && base.IsAddress(address) && !slices.Contains(t.addresses, address) {
				addresses = append(addresses, address)
			}
		}
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}
