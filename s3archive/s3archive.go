// Package s3archive keeps a service's archive in a bucket of Amazon S3 or a compatible server. Only a program that imports it links the S3 client.
//
//	store, err := s3archive.Open("s3://backups/callkernel")
//	config.Archive = &callkernel.ArchiveConfig{Store: store}
//
// The server must list keys in byte order, and show each write to later reads. A general purpose bucket of S3 does, but a directory bucket does not.
// Nodes need the permissions s3:PutObject, s3:GetObject, s3:ListBucket and s3:DeleteObject, and a restore needs the second and the third.
package s3archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/url"
	"os"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
)

const (
	defaultEndpoint = "https://s3.amazonaws.com"
	// attemptCount is low, since a node repeats a failed request itself, with the commits that have followed.
	attemptCount = 3
	// maxObjectBytes is far above any object of an archive.
	maxObjectBytes = 128 << 20
)

// Open returns the store at location, which has the form s3://BUCKET/PREFIX. It sends no request.
//
// The parameters "endpoint" and "region" select a server, as in s3://backups/callkernel?endpoint=https://s3.example.com&region=eu-1. They default to
// AWS_ENDPOINT_URL_S3 or AWS_ENDPOINT_URL, and to AWS_REGION or AWS_DEFAULT_REGION. The credentials are the first of AWS_ACCESS_KEY_ID with
// AWS_SECRET_ACCESS_KEY, the shared credentials file, and the role of the pod, container or machine.
func Open(location string) (callkernel.ArchiveStore, error) {
	parsed, err := url.Parse(location)
	if err != nil || parsed.Scheme != "s3" || parsed.User != nil || parsed.Fragment != "" { // The error must not repeat a password.
		return nil, base.Errorf(base.CodeInvalidArgument, "the location of the archive does not have the form s3://BUCKET/PREFIX")
	}
	parameters, err := url.ParseQuery(parsed.RawQuery)
	if err != nil {
		return nil, base.Errorf(base.CodeInvalidArgument, "the parameters of the archive's location: %w", err)
	}
	for _, name := range slices.Sorted(maps.Keys(parameters)) {
		if name != "endpoint" && name != "region" {
			return nil, base.Errorf(base.CodeInvalidArgument, `the location of the archive has the parameter %q; only "endpoint" and "region" exist`, name)
		}
	}
	address := cmp.Or(parameters.Get("endpoint"), os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), defaultEndpoint)
	endpoint, err := url.Parse(address)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, base.Errorf(base.CodeInvalidArgument, "the S3 endpoint %q does not have the form https://HOST[:PORT] or http://HOST[:PORT]", address)
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds:  credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}, &credentials.IAM{}}),
		Secure: endpoint.Scheme == "https", MaxRetries: attemptCount,
		Region: cmp.Or(parameters.Get("region"), os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
	})
	if err != nil {
		return nil, base.Errorf(base.CodeInvalidArgument, "the S3 endpoint %q: %w", address, err)
	}
	return New(client, parsed.Host, parsed.Path)
}

// New returns the store whose keys in bucket begin with prefix, which may be empty. It suits other credentials or TLS settings than those of [Open].
func New(client *minio.Client, bucket, prefix string) (callkernel.ArchiveStore, error) {
	if err := s3utils.CheckValidBucketName(bucket); err != nil {
		return nil, base.Errorf(base.CodeInvalidArgument, "the archive's bucket %q: %w", bucket, err)
	}
	if prefix = strings.Trim(prefix, "/"); prefix != "" {
		prefix += "/"
	}
	return &bucketStore{client: client, bucket: bucket, prefix: prefix}, nil
}

type bucketStore struct {
	client         *minio.Client
	bucket, prefix string
}

// Put sends Content-MD5, which a bucket with Object Lock requires. The client may read its body after it has returned, so that is a copy.
func (s *bucketStore) Put(ctx context.Context, name string, data []byte) error {
	_, err := s.client.PutObject(ctx, s.bucket, s.prefix+name, bytes.NewReader(bytes.Clone(data)), int64(len(data)), minio.PutObjectOptions{
		SendContentMd5: true, DisableMultipart: true, DisableContentSha256: true,
	})
	return s.describeError(err)
}

func (s *bucketStore) Get(ctx context.Context, name string) ([]byte, error) {
	body, info, _, err := minio.Core{Client: s.client}.GetObject(ctx, s.bucket, s.prefix+name, minio.GetObjectOptions{})
	if err != nil {
		return nil, s.describeError(err)
	}
	defer body.Close()
	content := bytes.NewBuffer(make([]byte, 0, min(max(info.Size, 0), maxObjectBytes)+bytes.MinRead))
	_, err = content.ReadFrom(io.LimitReader(body, maxObjectBytes))
	return content.Bytes(), s.describeError(err)
}

func (s *bucketStore) List(ctx context.Context, prefix, startAfter string, limit int) (objects []callkernel.ArchiveObject, _ error) {
	options := minio.ListObjectsOptions{Prefix: s.prefix + prefix, Recursive: true, MaxKeys: limit, FetchOwner: new(false)}
	if startAfter != "" {
		options.StartAfter = s.prefix + startAfter
	}
	for info := range s.client.ListObjectsIter(ctx, s.bucket, options) {
		if info.Err != nil {
			return nil, s.describeError(info.Err)
		}
		object := callkernel.ArchiveObject{Name: strings.TrimPrefix(info.Key, s.prefix), Size: info.Size, ModifiedAt: info.LastModified}
		if objects = append(objects, object); len(objects) == limit {
			break
		}
	}
	return objects, ctx.Err() // The iterator ends without an error when ctx does.
}

func (s *bucketStore) Delete(ctx context.Context, name string) error {
	if err := s.describeError(s.client.RemoveObject(ctx, s.bucket, s.prefix+name, minio.RemoveObjectOptions{})); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// describeError keeps nil.
func (s *bucketStore) describeError(err error) error {
	switch code := minio.ToErrorResponse(err).Code; {
	case err == nil:
		return nil
	case code == minio.NoSuchKey:
		return fs.ErrNotExist
	case code != "":
		return fmt.Errorf("bucket %s at %s: %s: %w", s.bucket, s.client.EndpointURL(), code, err)
	}
	return fmt.Errorf("bucket %s: %w", s.bucket, err)
}
