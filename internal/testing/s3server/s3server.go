// Package s3server runs SeaweedFS, an S3-compatible server, on loopback for the duration of a test.
package s3server

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// Bucket exists on each server.
const Bucket = "archive"

const (
	region    = "us-east-1"
	accessKey = "test-access-key"
	secretKey = "test-secret-key"
)

// StartServer returns the parameters that select the server in a location of package s3archive, and puts its credentials into the environment,
// so the test cannot be parallel. It skips the test unless the program weed is on PATH.
func StartServer(t *testing.T) (parameters string) {
	t.Helper()
	program, err := exec.LookPath("weed")
	if err != nil {
		t.Skip("needs weed, the program of SeaweedFS, on PATH")
	}
	t.Setenv("AWS_ACCESS_KEY_ID", accessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", secretKey)
	t.Setenv("AWS_SESSION_TOKEN", "")
	directory := t.TempDir()
	identities := fmt.Sprintf(`{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin"]}]}`,
		accessKey, secretKey)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "s3.json"), []byte(identities), 0o600))
	host, port, _ := net.SplitHostPort(kerneltest.ReserveAddress(t))
	args := []string{
		"server", "-dir=.", "-ip=" + host, "-master.telemetry=false", "-master.peers=none", "-master.volumeSizeLimitMB=256", "-volume.max=100",
		"-volume.minFreeSpace=1MiB", "-filer.localSocket=filer.sock", "-s3", "-s3.config=s3.json", "-s3.localSocket=s3.sock", "-s3.port.iceberg=0",
		"-s3.port=" + port, "-master.electionTimeout=500ms", "-master.heartbeatInterval=50ms",
	}
	for flag := range strings.FieldsSeq("master.port master.port.grpc volume.port volume.port.grpc filer.port filer.port.grpc s3.port.grpc") {
		_, port, _ := net.SplitHostPort(kerneltest.ReserveAddress(t))
		args = append(args, "-"+flag+"="+port)
	}
	var output bytes.Buffer
	server := exec.CommandContext(t.Context(), program, args...)
	server.Dir, server.Stdout, server.Stderr = directory, &output, &output
	require.NoError(t, server.Start())
	t.Cleanup(func() {
		if _ = server.Wait(); t.Failed() { // The end of the test's context has killed it.
			t.Logf("SeaweedFS printed:\n%s", output.Bytes()[max(0, output.Len()-8<<10):])
		}
	})
	address := net.JoinHostPort(host, port)
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, ""), Region: region, MaxRetries: 1})
	require.NoError(t, err)
	kerneltest.WaitUntil(t, "the S3 server stores an object", func() bool {
		_ = client.MakeBucket(t.Context(), Bucket, minio.MakeBucketOptions{}) // An earlier attempt may have created it.
		_, err := client.PutObject(t.Context(), Bucket, "ready", bytes.NewReader(make([]byte, 1<<16)), 1<<16, minio.PutObjectOptions{})
		return err == nil
	})
	return "?region=" + region + "&endpoint=http://" + address
}
