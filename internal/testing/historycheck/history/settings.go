package history

import "time"

// NodeSettings is the argument of the service program, as JSON.
type NodeSettings struct {
	Name, Service                string
	DirectoryPath, DataDirectory string
	CertificateDirectory         string
	// SocketPath is the Unix socket at which the node takes requests, which no network fault affects.
	SocketPath string
	// EventPath is the file to which all nodes append each Event.
	EventPath string
	// RepairDirectory has a file for the token of each order with Fails that now succeeds.
	RepairDirectory string
	Retention       time.Duration
	KeepOldFormats  bool
}
