package main

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel/internal/certs"
	"github.com/gulmarfreight/callkernel/internal/textfile"
)

// certificateInfo describes one certificate of a file.
type certificateInfo struct {
	File      string    `json:"file"`
	Role      string    `json:"role"`
	Name      string    `json:"name"`
	Hosts     []string  `json:"hosts,omitempty"`
	ExpiresAt time.Time `json:"expires_at"`
}

func (c *cli) printCertificates(files ...string) error {
	var infos []certificateInfo
	for _, file := range files {
		fileInfos, err := readCertificates(file)
		if err != nil {
			return err
		}
		infos = append(infos, fileInfos...)
	}
	err := c.printResult(infos, func(p *printer) {
		p.printRow("FILE", "ROLE", "NAME", "HOSTS", "EXPIRES")
		for _, info := range infos {
			p.printRow(info.File, info.Role, info.Name, strings.Join(info.Hosts, ","), info.ExpiresAt.Format(time.RFC3339))
		}
	})
	if index := slices.IndexFunc(infos, func(info certificateInfo) bool { return time.Now().After(info.ExpiresAt) }); index >= 0 {
		return errors.Join(err, newExitError(exitUnhealthy, "certificate %s has expired", infos[index].File))
	}
	return err
}

func readCertificates(file string) (infos []certificateInfo, err error) {
	content, err := textfile.Read(file)
	if err != nil {
		return nil, err
	}
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("the %q block of %s is not a certificate: %w", block.Type, file, err)
		}
		holder := certs.Identity{Role: "authority", Name: certificate.Subject.CommonName}
		if !certificate.IsCA {
			if holder, err = certs.GetIdentity(certificate); err != nil {
				return nil, fmt.Errorf("%s: %w", file, err)
			}
		}
		info := certificateInfo{File: file, Role: string(holder.Role), Name: holder.Name, Hosts: certificate.DNSNames, ExpiresAt: certificate.NotAfter}
		for _, address := range certificate.IPAddresses {
			info.Hosts = append(info.Hosts, address.String())
		}
		infos = append(infos, info)
	}
	if len(infos) == 0 {
		return nil, fmt.Errorf("%s has no PEM certificate", file)
	}
	return infos, nil
}
