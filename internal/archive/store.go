package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"bitlark.example/bitlark/internal/jsonfile"
	"bitlark.example/bitlark/internal/media/vod"
)

// bucketTimeout bounds one read or write, with the retries of the S3 client.
const bucketTimeout = 30 * time.Second

// Version identifies the content of a file.
type Version string

const (
	// VersionAbsent is that of a file that does not exist.
	VersionAbsent Version = ""
	// VersionAny makes a write unconditional.
	VersionAny Version = "*"
)

// Store holds files by their slash-separated names.
type Store interface {
	// ReadFile returns fs.ErrNotExist only if that is certain.
	ReadFile(ctx context.Context, name string) ([]byte, Version, error)
	// WriteFile replaces the file atomically if it has the version expected, and returns the new one once that is durable.
	// After an error the write may still take effect, under the same condition.
	WriteFile(ctx context.Context, name, contentType string, content []byte, expected Version) (Version, error)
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
	return NewBucketStore(client, bucket, prefix), nil
}

// NewBucketStore returns the Store below prefix in bucket.
func NewBucketStore(client *minio.Client, bucket, prefix string) Store {
	return &bucketStore{client: minio.Core{Client: client}, bucket: bucket, prefix: strings.Trim(prefix, "/")}
}

type directoryStore string

func computeVersion(content []byte) Version {
	return Version(fmt.Sprintf("%x", sha256.Sum256(content)))
}

func (d directoryStore) ReadFile(_ context.Context, name string) ([]byte, Version, error) {
	content, err := os.ReadFile(filepath.Join(string(d), name))
	if err != nil {
		return nil, VersionAbsent, err
	}
	return content, computeVersion(content), nil
}

// WriteFile does not compare and replace in one step, because no write to a directory outlasts its call.
func (d directoryStore) WriteFile(ctx context.Context, name, _ string, content []byte, expected Version) (Version, error) {
	target := filepath.Join(string(d), name)
	if expected != VersionAny {
		if _, actual, err := d.ReadFile(ctx, name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return VersionAbsent, err
		} else if actual != expected {
			return VersionAbsent, fmt.Errorf("write %s: another process has changed the file", target)
		}
	}
	if err := os.MkdirAll(filepath.Dir(target), 0o777); err != nil {
		return VersionAbsent, err
	}
	return computeVersion(content), jsonfile.ReplaceFile(target, content, 0o666)
}

// bucketStore uses ETags as versions.
type bucketStore struct {
	client         minio.Core
	bucket, prefix string
	// lacksConditions is true once the server has answered a conditional write with 501.
	lacksConditions atomic.Bool
}

func (b *bucketStore) ReadFile(ctx context.Context, name string) (content []byte, _ Version, err error) {
	ctx, cancel := context.WithTimeout(ctx, bucketTimeout)
	defer cancel()
	body, info, _, err := b.client.GetObject(ctx, b.bucket, path.Join(b.prefix, name), minio.GetObjectOptions{})
	if err == nil {
		defer body.Close()
		content, err = io.ReadAll(body)
	}
	// The client also reports NoSuchKey for a 404 without an S3 error document, such as that of a proxy.
	if response := minio.ToErrorResponse(err); response.Code == minio.NoSuchKey && response.XMLName.Local == "Error" {
		err = fs.ErrNotExist
	}
	return content, Version(info.ETag), b.checkResponse("read", name, info.ETag, err)
}

func (b *bucketStore) WriteFile(ctx context.Context, name, contentType string, content []byte, expected Version) (Version, error) {
	ctx, cancel := context.WithTimeout(ctx, bucketTimeout)
	defer cancel()
	options := minio.PutObjectOptions{ContentType: contentType, SendContentMd5: true, DisableMultipart: true}
	if contentType == vod.ContentType {
		options.CacheControl = "no-cache"
	}
	isConditional := expected != VersionAny && !b.lacksConditions.Load()
	if isConditional && expected == VersionAbsent {
		options.SetMatchETagExcept("*")
	} else if isConditional {
		options.SetMatchETag(string(expected))
	}
	info, err := b.client.Client.PutObject(ctx, b.bucket, path.Join(b.prefix, name), bytes.NewReader(content), int64(len(content)), options)
	if isConditional && minio.ToErrorResponse(err).StatusCode == http.StatusNotImplemented {
		b.lacksConditions.Store(true)
		return b.WriteFile(ctx, name, contentType, content, expected)
	}
	return Version(info.ETag), b.checkResponse("write", name, info.ETag, err)
}

// checkResponse takes no success without an ETag for that of an S3 server.
func (b *bucketStore) checkResponse(operation, name, etag string, err error) error {
	if err == nil && etag != "" {
		return nil
	} else if err == nil {
		err = errors.New("the response has no ETag")
	} else if response := minio.ToErrorResponse(err); response.StatusCode == http.StatusNotFound && response.XMLName.Local == "" {
		err = errors.New("status is 404 without an S3 error document")
	}
	return fmt.Errorf("%s s3://%s/%s: %w", operation, b.bucket, path.Join(b.prefix, name), err)
}
