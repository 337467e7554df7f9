package certs_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/certs"
	"github.com/gulmarfreight/callkernel/internal/certs/certstest"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestExpiringCertificateAndUnusableFilesAreProblems(t *testing.T) {
	files := certstest.IssueFiles(t, certstest.NewAuthority(t), certs.RoleService, "payments")
	credentials, now := files.LoadCredentials(t), time.Now()
	require.Empty(t, credentials.ExplainProblem(now.Add(50*time.Minute)))
	require.Contains(t, credentials.ExplainProblem(now.Add(55*time.Minute)), "Renew it")

	require.NoError(t, os.WriteFile(files.KeyFile, nil, 0o600))
	kerneltest.WaitUntil(t, "the files are read", func() bool {
		credentials.ReloadFiles()
		return credentials.GetReloadError() != nil
	})
	require.Contains(t, credentials.ExplainProblem(now), "keeps its previous certificate")
}
