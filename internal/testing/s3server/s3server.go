// Package s3server runs SeaweedFS, an S3-compatible server, on loopback for tests.
package s3server

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
	"github.com/gulmarfreight/callkernel/internal/testing/loopback"
)

// Bucket exists on each server.
const Bucket = "archive"

const (
	region    = "us-east-1"
	accessKey = "test-access-key"
	secretKey = "test-secret-key"
)

// Environment has the variables that give a client the credentials of each server.
var Environment = map[string]string{"AWS_ACCESS_KEY_ID": accessKey, "AWS_SECRET_ACCESS_KEY": secretKey, "AWS_SESSION_TOKEN": ""}

// StartServer is Start for a test, whose environment gets the credentials, so the test cannot be parallel. It skips the test unless the
// program weed is on PATH.
func StartServer(t *testing.T) (parameters string) {
	t.Helper()
	if _, err := exec.LookPath("weed"); err != nil {
		t.Skip("needs weed, the program of SeaweedFS, on PATH")
	}
	for name, value := range Environment {
		t.Setenv(name, value)
	}
	var output bytes.Buffer
	address, stop, err := Start(t.TempDir(), &output)
	require.NoError(t, err, "SeaweedFS printed:\n%s", &output)
	t.Cleanup(func() {
		if stop(); t.Failed() {
			t.Logf("SeaweedFS printed:\n%s", output.Bytes()[max(0, output.Len()-8<<10):])
		}
	})
	return FormatParameters(address)
}

// FormatParameters returns the parameters that select the server at address in a location of package s3archive.
func FormatParameters(address string) string {
	return "?region=" + region + "&endpoint=http://" + address
}

// Start returns the address of a server that stores its objects in directory, and writes its log to output until stop returns.
func Start(directory string, output io.Writer) (address string, stop func(), err error) {
	identities := fmt.Sprintf(`{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin"]}]}`,
		accessKey, secretKey)
	if err := os.WriteFile(filepath.Join(directory, "s3.json"), []byte(identities), 0o600); err != nil {
		return "", nil, err
	}
	portFlags := strings.Fields("s3.port master.port master.port.grpc volume.port volume.port.grpc filer.port filer.port.grpc s3.port.grpc")
	addresses, release, err := loopback.ReserveAddresses(len(portFlags))
	if err != nil {
		return "", nil, err
	}
	host, _, _ := net.SplitHostPort(addresses[0])
	args := []string{
		"server", "-dir=.", "-ip=" + host, "-master.telemetry=false", "-master.peers=none", "-master.volumeSizeLimitMB=256", "-volume.max=100",
		"-volume.minFreeSpace=1MiB", "-filer.localSocket=filer.sock", "-s3", "-s3.config=s3.json", "-s3.localSocket=s3.sock", "-s3.port.iceberg=0",
		"-master.electionTimeout=500ms", "-master.heartbeatInterval=50ms",
	}
	for index, flag := range portFlags {
		_, port, _ := net.SplitHostPort(addresses[index])
		args = append(args, "-"+flag+"="+port)
	}
	server := exec.Command("weed", args...)
	server.Dir, server.Stdout, server.Stderr = directory, output, output
	if err := server.Start(); err != nil {
		release()
		return "", nil, err
	}
	stop = func() {
		_ = server.Process.Kill() // It may have exited.
		_ = server.Wait()
		release()
	}
	if err := createBucket(addresses[0]); err != nil {
		stop()
		return "", nil, err
	}
	return addresses[0], stop, nil
}

// createBucket returns once the server stores an object in Bucket.
func createBucket(address string) error {
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, ""), Region: region, MaxRetries: 1})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), kerneltest.Timeout)
	defer cancel()
	for ; ; time.Sleep(20 * time.Millisecond) {
		_ = client.MakeBucket(ctx, Bucket, minio.MakeBucketOptions{}) // An earlier attempt may have created it.
		_, err := client.PutObject(ctx, Bucket, "ready", bytes.NewReader(make([]byte, 1<<16)), 1<<16, minio.PutObjectOptions{})
		if err == nil || ctx.Err() != nil {
			return err
		}
	}
}
