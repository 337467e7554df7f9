package sqlite

import (
	"sync"

	"modernc.org/libc"
	sqlite3 "modernc.org/sqlite/lib"
)

// MemoryIndex is the WAL index of the connections to one database in a VFS without shared memory, which is every
// VFS that is written in Go. The zero value is ready, and holds memory only while a connection uses it.
type MemoryIndex struct {
	mutex   sync.Mutex
	regions []buffer
	users   map[*Conn]heldLocks
}

type heldLocks struct{ shared, exclusive IndexLocks }

func (m *MemoryIndex) mapRegion(conn *Conn, regionIndex int, output *uintptr) int32 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.users == nil {
		m.users = map[*Conn]heldLocks{}
	}
	if _, ok := m.users[conn]; !ok {
		m.users[conn] = heldLocks{}
	}
	for len(m.regions) <= regionIndex {
		var region buffer
		if region.reserve(conn.tls, indexRegionBytes) != nil {
			return sqlite3.SQLITE_IOERR_NOMEM
		}
		clear(getBytes(region.address, indexRegionBytes))
		m.regions = append(m.regions, region)
	}
	*output = m.regions[regionIndex].address
	return sqlite3.SQLITE_OK
}

func (m *MemoryIndex) unmap(conn *Conn) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if delete(m.users, conn); len(m.users) == 0 {
		for _, region := range m.regions {
			region.free(conn.tls)
		}
		m.regions = nil
	}
}

func (m *MemoryIndex) setLocks(conn *Conn, locks IndexLocks, flags int32) int32 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	held, isMapped := m.users[conn]
	if !isMapped {
		return sqlite3.SQLITE_IOERR_SHMLOCK
	}
	if flags&sqlite3.SQLITE_SHM_UNLOCK != 0 {
		m.users[conn] = heldLocks{shared: held.shared &^ locks, exclusive: held.exclusive &^ locks}
		return sqlite3.SQLITE_OK
	}
	for other, otherHeld := range m.users {
		if other != conn && (otherHeld.exclusive&locks != 0 || flags == lockExclusive && otherHeld.shared&locks != 0) {
			return sqlite3.SQLITE_BUSY
		}
	}
	if flags == lockExclusive {
		held.exclusive |= locks
	} else {
		held.shared |= locks
	}
	m.users[conn] = held
	return sqlite3.SQLITE_OK
}

// handleMemoryBarrier orders memory accesses by an uncontended lock.
func handleMemoryBarrier(_ *libc.TLS, address uintptr) {
	mutex := &findFile(address).conn.options.MemoryIndex.mutex
	mutex.Lock()
	defer mutex.Unlock()
}
