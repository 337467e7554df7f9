package callkernel

// TLSConfig names the PEM files with which an instance authenticates itself and its peers over
// mutual TLS 1.3. The command "callkernel certs" creates them.
//
// The files are read again for each new connection, so replacing them rotates the credentials
// without a restart. While they are incomplete or do not match, the last good set stays in use.
// An open connection is closed within 10 seconds once its peer's certificate has expired or its
// authority has left CAFile.
type TLSConfig struct {
	// CAFile holds the certificates of the trusted authorities. List both while changing authority.
	CAFile string
	// CertFile holds this instance's certificate, followed by any intermediates. It is valid for
	// client and server use, and has the URI "callkernel://instance/NAME" as an alternative name. All
	// nodes of a service can instead share one with "callkernel://service/NAME", which a service with a DNS name needs.
	CertFile string
	// KeyFile holds the private key of CertFile.
	KeyFile string
}
