package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"bitlark.example/bitlark/internal/jsonfile"
	"bitlark.example/bitlark/internal/media/vod"
)

// bucketTimeout bounds one read or write, with the retries of the S3 client.
const bucketTimeout = 30 * time.Second

// Store holds files by their slash-separated names.
type Store interface {
	// ReadFile returns fs.ErrNotExist only if that is certain.
	ReadFile(ctx context.Context, name string) ([]byte, error)
	// WriteFile replaces the file atomically, and returns nil once it is durable.
	WriteFile(ctx context.Context, name, contentType string, content []byte) error
}

// StoreOptions selects a Store.
type StoreOptions struct {
	To         string `required:"" placeholder:"DIRECTORY|s3://BUCKET/PREFIX" help:"Where to write the recordings."`
	S3Endpoint string `name:"s3-endpoint" default:"https://s3.amazonaws.com" help:"URL of the S3 server."`
	S3Region   string `name:"s3-region" help:"Region of the bucket. Default: the one that the server reports."`
}

// OpenStore sends no request. A bucket gets the credentials of the AWS_* variables, or else of the shared credentials file.
func OpenStore(options StoreOptions) (Store, error) {
	location, isBucket := strings.CutPrefix(options.To, "s3://")
	if !isBucket {
		if options.To == "" || strings.Contains(options.To, "://") {
			return nil, fmt.Errorf("to is %q, expected a directory or s3://BUCKET/PREFIX", options.To)
		}
		return directoryStore(options.To), os.MkdirAll(options.To, 0o777)
	}
	endpoint, err := url.Parse(options.S3Endpoint)
	if err != nil || (endpoint.Scheme != "http" && endpoint.Scheme != "https") || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("s3-endpoint is %q, expected http://HOST[:PORT] or https://HOST[:PORT]", options.S3Endpoint)
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Secure: endpoint.Scheme == "https", Region: options.S3Region,
		Creds: credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}),
	})
	if err != nil {
		return nil, fmt.Errorf("s3-endpoint: %w", err)
	}
	bucket, prefix, _ := strings.Cut(location, "/")
	return bucketStore{client, bucket, strings.Trim(prefix, "/")}, nil
}

type directoryStore string

func (d directoryStore) ReadFile(_ context.Context, name string) ([]byte, error) {
	return os.ReadFile(filepath.Join(string(d), name))
}

func (d directoryStore) WriteFile(_ context.Context, name, _ string, content []byte) error {
	target := filepath.Join(string(d), name)
	if err := os.MkdirAll(filepath.Dir(target), 0o777); err != nil {
		return err
	}
	return jsonfile.ReplaceFile(target, content, 0o666)
}

type bucketStore struct {
	client         *minio.Client
	bucket, prefix string
}

func (b bucketStore) ReadFile(ctx context.Context, name string) (content []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, bucketTimeout)
	defer cancel()
	object, err := b.client.GetObject(ctx, b.bucket, path.Join(b.prefix, name), minio.GetObjectOptions{})
	if err == nil {
		defer object.Close()
		content, err = io.ReadAll(object)
	}
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		err = errors.Join(fs.ErrNotExist, err)
	}
	return content, b.wrapError("read", name, err)
}

func (b bucketStore) WriteFile(ctx context.Context, name, contentType string, content []byte) error {
	ctx, cancel := context.WithTimeout(ctx, bucketTimeout)
	defer cancel()
	options := minio.PutObjectOptions{ContentType: contentType, SendContentMd5: true, DisableMultipart: true}
	if contentType == vod.ContentType {
		options.CacheControl = "no-cache"
	}
	_, err := b.client.PutObject(ctx, b.bucket, path.Join(b.prefix, name), bytes.NewReader(content), int64(len(content)), options)
	return b.wrapError("write", name, err)
}

func (b bucketStore) wrapError(operation, name string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s s3://%s/%s: %w", operation, b.bucket, path.Join(b.prefix, name), err)
}
