package objectstore

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"bilberry.dev/bilberry/internal/base/failure"
)

// Get implements Store.
func (c *Client) Get(ctx context.Context, key string) (Object, error) {
	bucketKey := c.BucketKey(key)
	target := c.selectEndpoint(bucketKey)
	return executeCall(ctx, target, target.newReadOptions(MethodGet, key), func(ctx context.Context) (Object, error) {
		output, err := target.api.GetObject(ctx, &s3.GetObjectInput{Bucket: &c.location.Bucket, Key: &bucketKey})
		if err != nil {
			return Object{}, err
		}
		defer output.Body.Close()
		data, err := readWholeBody(output)
		if err != nil {
			return Object{}, err
		}
		return Object{Data: data, ETag: aws.ToString(output.ETag)}, nil
	})
}

func readWholeBody(output *s3.GetObjectOutput) ([]byte, error) {
	if output.ContentLength == nil {
		return io.ReadAll(http.MaxBytesReader(nil, output.Body, MaxObjectSize))
	}
	if *output.ContentLength > MaxObjectSize {
		return nil, failure.Errorf(failure.TooLarge, "size is %d bytes, the limit is %d", *output.ContentLength, MaxObjectSize)
	}
	data := make([]byte, *output.ContentLength)
	_, err := io.ReadFull(output.Body, data)
	return data, err
}

// ReadRange implements Store.
func (c *Client) ReadRange(ctx context.Context, key string, offset int64, buffer []byte) error {
	if offset < 0 || len(buffer) == 0 {
		return c.checkOffset(ctx, key, offset)
	}
	bucketKey := c.BucketKey(key)
	target := c.selectEndpoint(bucketKey)
	byteRange := fmt.Sprintf("bytes=%d-%d", offset, offset+int64(len(buffer))-1)
	if err := target.rangeReads.Acquire(ctx, 1); err != nil {
		return err
	}
	defer target.rangeReads.Release(1)
	var isBufferOwned atomic.Bool
	data, err := executeCall(ctx, target, target.newReadOptions(MethodGet, key), func(ctx context.Context) ([]byte, error) {
		output, err := target.api.GetObject(ctx, &s3.GetObjectInput{Bucket: &c.location.Bucket, Key: &bucketKey, Range: &byteRange})
		if err != nil {
			return nil, err
		}
		defer output.Body.Close()
		// One attempt owns buffer until it fails; a concurrent one needs its own.
		if isBufferOwned.Swap(true) {
			private := make([]byte, len(buffer))
			return private, readRangeBody(output, offset, private)
		}
		err = readRangeBody(output, offset, buffer)
		isBufferOwned.Store(err == nil)
		return buffer, err
	})
	if err == nil && &data[0] != &buffer[0] {
		copy(buffer, data)
	}
	return err
}

func readRangeBody(output *s3.GetObjectOutput, offset int64, destination []byte) error {
	if output.ContentLength != nil && *output.ContentLength < int64(len(destination)) {
		return ErrInvalidRange
	}
	if contentRange := aws.ToString(output.ContentRange); !strings.HasPrefix(contentRange, fmt.Sprintf("bytes %d-", offset)) {
		return fmt.Errorf("%w: Content-Range is %q for offset %d", ErrUnsupportedStore, contentRange, offset)
	}
	_, err := io.ReadFull(output.Body, destination)
	return err
}

// checkOffset handles the ranges that a Range header cannot express.
func (c *Client) checkOffset(ctx context.Context, key string, offset int64) error {
	info, err := c.Head(ctx, key)
	if err == nil && (offset < 0 || offset > info.Size) {
		return fmt.Errorf("GET %s at offset %d: %w", key, offset, ErrInvalidRange)
	}
	return err
}

// Head implements Store.
func (c *Client) Head(ctx context.Context, key string) (ObjectInfo, error) {
	bucketKey := c.BucketKey(key)
	target := c.selectEndpoint(bucketKey)
	return executeCall(ctx, target, target.newReadOptions(MethodHead, key), func(ctx context.Context) (ObjectInfo, error) {
		output, err := target.api.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &c.location.Bucket, Key: &bucketKey})
		if err != nil {
			return ObjectInfo{}, err
		}
		return ObjectInfo{
			Key: key, Size: aws.ToInt64(output.ContentLength), ETag: aws.ToString(output.ETag), LastModified: aws.ToTime(output.LastModified),
		}, nil
	})
}
