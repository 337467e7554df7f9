package certs

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/system"
	"github.com/gulmarfreight/callkernel/internal/textfile"
)

const (
	// clockSkewAllowance backdates a certificate, so that a host with a slow clock accepts it.
	clockSkewAllowance = 24 * time.Hour

	// developmentUnit is the organizational unit in the subject of a development authority.
	developmentUnit = "callkernel development"

	certificateBlockType = "CERTIFICATE"
	certFileMode         = 0o644
	keyFileMode          = 0o600
)

// KeyPair is a certificate and its private key, in PEM.
type KeyPair struct {
	CertPEM, KeyPEM []byte
}

// Authority is a certificate authority. Its KeyPair is its own certificate and key.
type Authority struct {
	KeyPair

	signer tls.Certificate
}

// NewAuthority creates a self-signed authority that expires after validity.
func NewAuthority(validity time.Duration) (*Authority, error) {
	return DeriveAuthority([]byte(rand.Text()+rand.Text()), validity)
}

// NewDevelopmentAuthority is NewAuthority for one whose nodes may use development mode on any address.
func NewDevelopmentAuthority(validity time.Duration) (*Authority, error) {
	return deriveAuthority([]byte(rand.Text()+rand.Text()), validity, []string{developmentUnit})
}

// DeriveAuthority creates an authority whose key and subject depend only on secret, so that hosts
// that share secret trust each other's certificates. Whoever can guess secret has the key.
func DeriveAuthority(secret []byte, validity time.Duration) (*Authority, error) {
	return deriveAuthority(secret, validity, nil)
}

func deriveAuthority(secret []byte, validity time.Duration, organizationalUnits []string) (*Authority, error) {
	scalar := sha256.Sum256(secret)
	key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), scalar[:])
	if err != nil {
		return nil, fmt.Errorf("derive key: %w", err)
	}
	pair, err := createKeyPair(&x509.Certificate{
		// A unique subject distinguishes two authorities while one replaces the other.
		Subject:  pkix.Name{CommonName: fmt.Sprintf("callkernel CA %.8x", sha256.Sum256(scalar[:])), OrganizationalUnit: organizationalUnits},
		KeyUsage: x509.KeyUsageCertSign,
		IsCA:     true,
	}, key, validity, nil)
	if err != nil {
		return nil, err
	}
	return parseAuthority(pair)
}

// LoadAuthority reads an authority that [KeyPair.WriteFiles] has written.
func LoadAuthority(certFile, keyFile string) (*Authority, error) {
	pair, err := readKeyPair(certFile, keyFile)
	if err != nil {
		return nil, err
	}
	authority, err := parseAuthority(pair)
	if err != nil {
		return nil, fmt.Errorf("load authority from %s and %s: %w", certFile, keyFile, err)
	}
	return authority, nil
}

func parseAuthority(pair KeyPair) (*Authority, error) {
	signer, err := tls.X509KeyPair(pair.CertPEM, pair.KeyPEM)
	switch {
	case err != nil:
		return nil, err
	case !signer.Leaf.IsCA:
		return nil, fmt.Errorf("certificate %q is not a certificate authority", signer.Leaf.Subject)
	case time.Now().After(signer.Leaf.NotAfter):
		return nil, fmt.Errorf("the authority expired at %s", signer.Leaf.NotAfter.Format(time.RFC3339))
	}
	return &Authority{KeyPair: pair, signer: signer}, nil
}

// IssueKeyPair creates a key and a certificate for identity that expires after validity. hosts are
// optional DNS names and IP addresses for browsers and other HTTP clients; instances ignore them.
func (a *Authority) IssueKeyPair(identity Identity, validity time.Duration, hosts ...string) (KeyPair, error) {
	if err := identity.validateFields(); err != nil {
		return KeyPair{}, err
	}
	template := &x509.Certificate{
		// The subject is for display only.
		Subject:     pkix.Name{CommonName: fmt.Sprintf("%.64s", string(identity.Role)+" "+identity.Name)},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	template.URIs = append(template.URIs, identity.getURI())
	if identity.IsNode() {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else if host != "" {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	// Keys are ECDSA P-256, because browsers do not accept Ed25519.
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return KeyPair{}, fmt.Errorf("generate key: %w", err)
	}
	return createKeyPair(template, key, validity, &a.signer)
}

// createKeyPair certifies key with signer, or with key itself if signer is nil.
func createKeyPair(template *x509.Certificate, key *ecdsa.PrivateKey, validity time.Duration, signer *tls.Certificate) (KeyPair, error) {
	if validity <= 0 {
		return KeyPair{}, base.Errorf(base.CodeInvalidArgument, "validity is %s; it must be positive", validity)
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	now := time.Now()
	template.NotBefore, template.NotAfter = now.Add(-clockSkewAllowance), now.Add(validity)
	template.BasicConstraintsValid = true
	certDER, certErr := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey)
	keyDER, keyErr := x509.MarshalPKCS8PrivateKey(key)
	if err := errors.Join(certErr, keyErr); err != nil {
		return KeyPair{}, fmt.Errorf("create certificate: %w", err)
	}
	return KeyPair{
		CertPEM: pem.EncodeToMemory(&pem.Block{Type: certificateBlockType, Bytes: certDER}),
		KeyPEM:  pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}),
	}, nil
}

func readKeyPair(certFile, keyFile string) (pair KeyPair, err error) {
	if pair.CertPEM, err = textfile.Read(certFile); err == nil {
		pair.KeyPEM, err = textfile.Read(keyFile)
	}
	return pair, err
}

// WriteFiles creates or atomically replaces each file. Only the owner can read keyFile.
func (p KeyPair) WriteFiles(certFile, keyFile string) error {
	if err := system.ReplaceFile(keyFile, p.KeyPEM, keyFileMode); err != nil {
		return err
	}
	return system.ReplaceFile(certFile, p.CertPEM, certFileMode)
}

// WriteCertFile creates or atomically replaces certFile, without writing the key.
func (p KeyPair) WriteCertFile(certFile string) error {
	return system.ReplaceFile(certFile, p.CertPEM, certFileMode)
}
