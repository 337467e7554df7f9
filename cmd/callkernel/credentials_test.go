package main

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTokenReplacesCertificate(t *testing.T) {
	d := startAccountNodes(t, 1, 0)
	args := []string{"status", "--directory", d.getPath("directory.yaml"), "--ca", d.getPath("ca.crt"), "--timeout=1m"}
	for token, expected := range map[string]int{testToken: 0, "another-token": exitDenied, "": exitUsage} {
		t.Setenv(tokenVariable, token)
		output := captureCommand(t, args...)
		require.Equal(t, expected, output.exitCode, "%s%s", output.stdout, output.stderr)
	}
}

func TestExpiredCertificateIsDenied(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	d.runCLI(exitUnhealthy, "certs", "operator", "bo", "--certs-dir", d.certsDirectory, "--validity", "1ns")
	assert.Contains(t, d.runCLI(exitDenied, "status", "--cert", d.getPath("operators/bo.crt")).stderr, "expired")
}
