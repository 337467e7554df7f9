package base

import (
	"regexp"
	"strings"
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)

// ValidateName checks an instance, service, method or timer name. kind names it in the error.
func ValidateName(kind, name string) error {
	if len(name) > MaxNameBytes {
		return Errorf(CodeInvalidArgument, "%s name has %d bytes; the limit is %d", kind, len(name), MaxNameBytes)
	}
	if !namePattern.MatchString(name) {
		return Errorf(CodeInvalidArgument,
			"%s name %q must start with an ASCII letter or digit and contain only those, '.', '_' and '-'", kind, name)
	}
	return nil
}

// FormatServicePeer returns the result of Conn.Peer for a client that has the certificate of service. It is not a valid name.
func FormatServicePeer(service string) string { return "service/" + service }

// IsAddress reports whether a dialed peer is the HOST:PORT of a node whose name is not known, as opposed to a name.
func IsAddress(peer string) bool { return strings.Contains(peer, ":") }

// ValidateKey checks a routing, ordering or idempotency key, or a step name. kind names it in the
// error.
func ValidateKey(kind, key string) error {
	if key == "" || len(key) > MaxKeyBytes {
		return Errorf(CodeInvalidArgument, "%s has %d bytes; it needs 1 to %d", kind, len(key), MaxKeyBytes)
	}
	return nil
}

// ValidateLabel checks one label of a call.
func ValidateLabel(name, value string) error {
	if err := ValidateName("label", name); err != nil {
		return err
	}
	return ValidateKey("the value of label "+name, value)
}
