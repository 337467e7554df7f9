// Package certs issues, loads and verifies the certificates of instances and operators.
package certs

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

const identityScheme = "callkernel"

// Role says what the holder of a certificate may do. A certificate has exactly one.
type Role string

const (
	// RoleInstance exchanges calls and serves the admin API.
	RoleInstance Role = "instance"
	// RoleService does the same as any node of the named service, for any of its instances.
	RoleService Role = "service"
	// RoleOperator uses the admin API.
	RoleOperator Role = "operator"
)

// Identity is the holder of a certificate. It is stored as the subject alternative name
// "callkernel://ROLE/NAME", because a DNS name ignores case and a common name has only 64 bytes.
type Identity struct {
	Role Role
	Name string
}

// IsNode reports whether the holder may exchange calls, and so acts as both a client and a server.
func (i Identity) IsNode() bool { return i.Role == RoleInstance || i.Role == RoleService }

// CanActAs reports whether the holder may act as the named node of service.
func (i Identity) CanActAs(node, service string) bool {
	return i == Identity{RoleInstance, node} || i == Identity{RoleService, service}
}

// String returns the role and the quoted name.
func (i Identity) String() string { return fmt.Sprintf("%s %q", i.Role, i.Name) }

func (i Identity) getURI() *url.URL {
	return &url.URL{Scheme: identityScheme, Host: string(i.Role), Path: "/" + i.Name}
}

func (i Identity) validateFields() error {
	if !i.IsNode() && i.Role != RoleOperator {
		return base.Errorf(base.CodeInvalidArgument, "role %q is not %q, %q or %q", i.Role, RoleInstance, RoleService, RoleOperator)
	}
	return base.ValidateName(string(i.Role), i.Name)
}

// GetIdentity returns the holder of certificate, which the caller must have verified.
func GetIdentity(certificate *x509.Certificate) (Identity, error) {
	var identities []Identity
	for _, uri := range certificate.URIs {
		if uri.Scheme == identityScheme {
			identities = append(identities, Identity{Role: Role(uri.Host), Name: strings.TrimPrefix(uri.Path, "/")})
		}
	}
	if len(identities) != 1 {
		return Identity{}, fmt.Errorf("certificate %q has %d alternative names of the form %s://ROLE/NAME; expected 1",
			certificate.Subject, len(identities), identityScheme)
	}
	if err := identities[0].validateFields(); err != nil {
		return Identity{}, fmt.Errorf("certificate %q: %w", certificate.Subject, err)
	}
	return identities[0], nil
}

// GetClientIdentity returns the holder of the client certificate that a server has verified. It
// fails if state is nil or has no verified certificate, or if that has expired since the handshake.
func GetClientIdentity(state *tls.ConnectionState) (Identity, error) {
	if state == nil || len(state.VerifiedChains) == 0 {
		return Identity{}, errors.New("the client presented no verified certificate")
	}
	leaf := state.VerifiedChains[0][0]
	if time.Now().After(leaf.NotAfter) {
		return Identity{}, fmt.Errorf("certificate %q expired at %s", leaf.Subject, leaf.NotAfter.Format(time.RFC3339))
	}
	return GetIdentity(leaf)
}
