package main

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

func TestUsageErrorsNameTheirCause(t *testing.T) {
	t.Parallel()
	d := newDeployment(t, "web-1")
	for args, expected := range map[string]string{
		"stauts":                                "Did you mean this?\nstatus",
		"calls lsit":                            `unknown command "lsit"`,
		"status --instance=web-2":               `"web-2" is not in`,
		"status --service=billing":              `"billing" is not in`,
		"status --timeout=0s":                   "not positive",
		"calls show 1207":                       "16 hexadecimal digits",
		"calls list --state=stuck":              `state "stuck"`,
		"calls list --method=charge":            "SERVICE.NAME",
		"calls list --older-than=-1h":           "negative",
		"calls list --peer=web":                 "is a service, not an instance",
		"calls list --limit=0":                  "not positive",
		"purge --yes --label=a":                 `"a" is not NAME=VALUE`,
		"redrive --yes --label=a=1 --label=a=2": "a call has one value per label",
		"cancel":                                "either call ids or a filter",
		"cancel --peer=web-1":                   "--dry-run",
		"cancel --yes --method=":                "--method is empty",
		"cancel --yes --peer=a --service=":      "--service is empty",
		"cancel --yes --state=done":             "only open calls",
		"cancel --yes --newer-than=0s":          "selects no call",
		"drain web-2":                           `"web-2" is not among`,
		"resolve " + unknownCallID:              `"state" not set`,
	} {
		assert.Contains(t, d.runCLI(exitUsage, strings.Fields(args)...).stderr, expected, args)
	}
}

func TestStoppedOrMovedInstanceCountsAsUnreachable(t *testing.T) {
	t.Parallel()
	for _, code := range []base.Code{base.CodeStopped, base.CodeMoved} {
		assert.Equal(t, exitUnreachable, getExitCode(base.Errorf(code, "the kernel has stopped")), code)
	}
}

func TestCompletionOffersDirectoryNames(t *testing.T) {
	t.Parallel()
	directoryFile := newDeployment(t, "web-1", "web-2").getPath("directory.json")
	assert.Equal(t, "web-1\nweb-2\n:4\n", captureCommand(t, "__complete", "drain", "-d", directoryFile, "").stdout)
	assert.Equal(t, "web\n:4\n", captureCommand(t, "__complete", "status", "-d", directoryFile, "--service", "").stdout)
}

func TestCertsKeepAuthorityAndRenewInstances(t *testing.T) {
	t.Parallel()
	d := newDeployment(t, "web-1")
	certsFlag := "--certs-dir=" + d.certsDirectory
	assert.Contains(t, d.runCLI(exitFailure, "certs", "init", certsFlag).stderr, "exists")
	assert.Contains(t, d.runCLI(exitFailure, "certs", "operator", "bo", "--certs-dir", t.TempDir()).stderr, "certs init")
	d.runCLI(exitUsage, "certs", "operator", "../ca", certsFlag)
	d.runCLI(exitFailure, "certs", "show", d.getPath("ca.key"))
	info, err := os.Stat(d.getPath("ca.key"))
	require.NoError(t, err)
	assert.Equal(t, os.FileMode(0o600), info.Mode())

	issued := decodeOutput[[]certificateInfo](d, 0, "certs", "show", d.getPath("instances/web-1.crt"))[0]
	renewed := decodeOutput[[]certificateInfo](d, 0, "certs", "instance", "web-1", "--validity=20000h", certsFlag)[0]
	assert.Equal(t, certificateInfo{issued.File, "instance", "web-1", []string{"127.0.0.1"}, renewed.ExpiresAt}, renewed)
	assert.Greater(t, renewed.ExpiresAt, issued.ExpiresAt.Add(year))
	d.runCLI(exitUnhealthy, "certs", "operator", "bo", "--validity=1ns", certsFlag)
}
