package objectstore

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"bilberry.dev/bilberry/internal/base/failure"
)

const (
	maxPutRoundCount = 16
	// Progress is invisible while the socket buffer drains, so an upload counts
	// as stalled only after the time that takes at 1 MB/s.
	maxSocketBufferSize = 4 << 20
	drainTimePerByte    = time.Microsecond
)

var errContentDiffers = errors.New("stored content differs from the uploaded content")

// Put implements Store. Except with UnknownETag, every request that it sends is conditional, even
// if options has no condition, so a delayed duplicate cannot tear an object that was confirmed.
func (c *Client) Put(ctx context.Context, key string, data []byte, options PutOptions) (string, error) {
	if len(data) > MaxObjectSize {
		return "", failure.Errorf(failure.TooLarge, "PUT %s: size is %d bytes, the limit is %d", key, len(data), MaxObjectSize)
	}
	if options.IfAbsent && options.IfMatch != "" {
		return "", fmt.Errorf("PUT %s: IfAbsent and IfMatch exclude each other", key)
	}
	current := &upload{client: c, key: key, data: data, options: options, checksum: computeCRC32C(data)}
	expectedETag := options.IfMatch
	for range maxPutRoundCount {
		etag, err := current.send(ctx, expectedETag)
		if etag != "" {
			c.controlKeys.addKey(key)
		}
		if etag != "" || err != nil && !current.needsReadBack(err) {
			return etag, err
		}
		stored, isEqual, err := current.readBack(ctx)
		switch {
		case err != nil:
			return "", err
		case isEqual:
			return stored.ETag, nil
		case !current.mayReplace(stored):
			return "", fmt.Errorf("PUT %s: %w", key, ErrPreconditionFailed)
		}
		expectedETag = stored.ETag
	}
	return "", failure.Errorf(failure.Unavailable, "PUT %s: the store did not hold the object after %d uploads", key, maxPutRoundCount)
}

func computeCRC32C(data []byte) string {
	checksum := crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli))
	return base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, checksum))
}

// upload is the state of one Put.
type upload struct {
	client       *Client
	key          string
	data         []byte
	checksum     string
	options      PutOptions
	attemptCount atomic.Int32
}

// send uploads over the object with expectedETag, or creates it if that is empty.
// It returns an ETag only if the store has validated the checksum.
func (u *upload) send(ctx context.Context, expectedETag string) (string, error) {
	options := callOptions{method: MethodPut, key: u.key, class: classWrite, stallAfter: bulkStallAfter}
	if u.options.HedgeAfter > 0 {
		options.class, options.hedgeAfter = classUrgentWrite, u.options.HedgeAfter
		options.stallAfter = max(urgentStallAfter, u.options.HedgeAfter)
	}
	options.stallAfter += time.Duration(min(len(u.data), maxSocketBufferSize)) * drainTimePerByte
	target := u.client.selectEndpoint(u.client.BucketKey(u.key))
	if u.options.Deadline != nil && !u.client.EnforcesDeadlines() {
		return "", fmt.Errorf("PUT %s: %w", u.key, ErrDeadlineRefused)
	}
	return executeCall(ctx, target, options, func(ctx context.Context) (_ string, err error) {
		u.attemptCount.Add(1)
		var output *s3.PutObjectOutput
		if u.options.Deadline != nil {
			output, err = u.sendPresigned(ctx, target, expectedETag, u.options.Deadline())
		} else {
			output, err = u.sendAttempt(ctx, target, expectedETag)
		}
		if err != nil || !target.confirmsUpload(output.ChecksumCRC32C, u.checksum) {
			return "", err
		}
		return aws.ToString(output.ETag), nil
	})
}

func (u *upload) sendAttempt(ctx context.Context, target *endpoint, expectedETag string) (*s3.PutObjectOutput, error) {
	// The signed checksum header covers the body, which saves a SHA-256 pass over it.
	return target.api.PutObject(ctx, u.buildInput(expectedETag), s3.WithAPIOptions(v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware))
}

func (u *upload) buildInput(expectedETag string) *s3.PutObjectInput {
	input := &s3.PutObjectInput{
		Bucket:               &u.client.location.Bucket,
		Key:                  aws.String(u.client.BucketKey(u.key)),
		Body:                 bytes.NewReader(u.data),
		ContentLength:        aws.Int64(int64(len(u.data))),
		ChecksumAlgorithm:    types.ChecksumAlgorithmCrc32c, // A bucket with Object Lock requires this header.
		ChecksumCRC32C:       &u.checksum,
		ServerSideEncryption: types.ServerSideEncryption(u.client.options.ServerSideEncryption),
	}
	if u.client.options.KMSKeyID != "" {
		input.SSEKMSKeyId = &u.client.options.KMSKeyID
	}
	switch expectedETag {
	case "":
		input.IfNoneMatch = aws.String("*")
	case UnknownETag:
	default:
		input.IfMatch = &expectedETag
	}
	return input
}

func (u *upload) isUnconditional() bool { return !u.options.IfAbsent && u.options.IfMatch == "" }

// needsReadBack reports whether err is a failed condition that the caller did not
// set, or that another attempt of this upload may have caused.
func (u *upload) needsReadBack(err error) bool {
	return errors.Is(err, ErrPreconditionFailed) && (u.isUnconditional() || u.attemptCount.Load() > 1)
}

// readBack returns the stored object, which is zero if absent, and whether it equals the upload.
func (u *upload) readBack(ctx context.Context) (stored Object, isEqual bool, err error) {
	u.client.counters.readBacks.Add(1)
	stored, err = GetValidated(ctx, u.client, u.key, func(data []byte) error {
		if !bytes.Equal(data, u.data) {
			return errContentDiffers
		}
		return nil
	})
	if failure.IsDamage(err) {
		return stored, false, nil
	}
	if errors.Is(err, ErrUnreadable) && u.isUnconditional() {
		stored.ETag, err = ReadETag(ctx, u.client, u.key)
		return stored, false, err
	}
	return stored, err == nil, err
}

func (u *upload) mayReplace(stored Object) bool {
	// An empty object is a prefix of any upload, so it may be that of the writer who won the key.
	isTorn := u.options.IfAbsent && !u.options.KeepTorn && len(stored.Data) > 0 && bytes.HasPrefix(u.data, stored.Data)
	return u.isUnconditional() || stored.ETag == u.options.IfMatch || isTorn
}
