package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"bilberry.dev/bilberry/internal/base/failure"
)

// executeRead is executeCall for a read of one object, which may turn out to be unreadable.
func executeRead[T any](
	ctx context.Context, client *Client, request readRequest, send func(context.Context, *endpoint) (T, error),
) (T, error) {
	target := client.selectEndpoint(client.BucketKey(request.key))
	options := target.newReadOptions(request.method, request.key).applyUrgency(ctx)
	options.diagnosis = &readDiagnosis{client: client, request: request}
	value, err := executeCall(ctx, target, options, func(ctx context.Context) (T, error) {
		ctx, endAttempt := options.diagnosis.trackAttempt(ctx)
		defer endAttempt()
		return send(ctx, target)
	})
	if isDefiniteResult(err) {
		client.evidence.clearRequest(request)
	}
	if err == nil && request.method == MethodGet {
		client.controlKeys.addKey(request.key)
	}
	return value, err
}

// Get implements Store.
func (c *Client) Get(ctx context.Context, key string) (Object, error) {
	request := readRequest{method: MethodGet, key: key}
	return executeRead(ctx, c, request, func(ctx context.Context, target *endpoint) (Object, error) {
		return c.sendGet(ctx, target, key, nil)
	})
}

// sendGet reads the whole object if byteRange is nil.
func (c *Client) sendGet(ctx context.Context, target *endpoint, key string, byteRange *string) (Object, error) {
	output, err := target.api.GetObject(ctx, c.buildGetInput(key, byteRange))
	if err != nil {
		return Object{}, err
	}
	defer output.Body.Close()
	data, err := readWholeBody(output)
	if err != nil {
		return Object{}, err
	}
	return Object{Data: data, ETag: aws.ToString(output.ETag)}, nil
}

func (c *Client) buildGetInput(key string, byteRange *string) *s3.GetObjectInput {
	return &s3.GetObjectInput{Bucket: &c.location.Bucket, Key: aws.String(c.BucketKey(key)), Range: byteRange}
}

func formatByteRange(offset int64, size int) string {
	return fmt.Sprintf("bytes=%d-%d", offset, offset+int64(size)-1)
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
	rangeReads := c.selectEndpoint(c.BucketKey(key)).rangeReads
	if err := rangeReads.Acquire(ctx, 1); err != nil {
		return err
	}
	defer rangeReads.Release(1)
	var isBufferOwned atomic.Bool
	request := readRequest{method: MethodGet, key: key, byteRange: formatByteRange(offset, len(buffer))}
	data, err := executeRead(ctx, c, request, func(ctx context.Context, target *endpoint) ([]byte, error) {
		output, err := target.api.GetObject(ctx, c.buildGetInput(key, &request.byteRange))
		if err != nil {
			return nil, err
		}
		defer output.Body.Close()
		// One attempt owns buffer until it fails; a concurrent one needs its own.
		if isBufferOwned.Swap(true) {
			private := make([]byte, len(buffer))
			return private, c.completeRange(ctx, target, key, output, offset, private)
		}
		err = c.completeRange(ctx, target, key, output, offset, buffer)
		isBufferOwned.Store(err == nil)
		return buffer, err
	})
	if err == nil && &data[0] != &buffer[0] {
		copy(buffer, data)
	}
	return err
}

// completeRange fills destination from output, and requests the rest if the store answers with part of the range.
func (c *Client) completeRange(
	ctx context.Context, target *endpoint, key string, output *s3.GetObjectOutput, offset int64, destination []byte,
) error {
	count, err := readRangeBody(output, offset, destination)
	for err == nil && count < len(destination) {
		offset, destination = offset+int64(count), destination[count:]
		target.counters.byMethod[MethodGet].requests.Add(1)
		output, err = target.api.GetObject(ctx, c.buildGetInput(key, aws.String(formatByteRange(offset, len(destination)))))
		if err == nil {
			count, err = readRangeBody(output, offset, destination)
			_ = output.Body.Close()
		}
	}
	return err
}

// readRangeBody returns the number of bytes in the response. Only the object's size proves that it is too short.
func readRangeBody(output *s3.GetObjectOutput, offset int64, destination []byte) (int, error) {
	contentRange := aws.ToString(output.ContentRange)
	_, sizeText, _ := strings.Cut(contentRange, "/")
	size, err := strconv.ParseInt(sizeText, 10, 64)
	if contentRange == "" && output.ContentLength != nil { // The response is the whole object.
		size, err = *output.ContentLength, nil
	}
	if err == nil && size < offset+int64(len(destination)) {
		return 0, ErrInvalidRange
	}
	if !strings.HasPrefix(contentRange, fmt.Sprintf("bytes %d-", offset)) {
		return 0, fmt.Errorf("%w: Content-Range is %q for offset %d", ErrUnsupportedStore, contentRange, offset)
	}
	if length := aws.ToInt64(output.ContentLength); length > 0 && length < int64(len(destination)) {
		destination = destination[:length]
	}
	return io.ReadFull(output.Body, destination)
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
	request := readRequest{method: MethodHead, key: key}
	return executeRead(ctx, c, request, func(ctx context.Context, target *endpoint) (ObjectInfo, error) {
		return c.sendHead(ctx, target, key)
	})
}

func (c *Client) buildHeadInput(key string) *s3.HeadObjectInput {
	return &s3.HeadObjectInput{Bucket: &c.location.Bucket, Key: aws.String(c.BucketKey(key))}
}

func (c *Client) sendHead(ctx context.Context, target *endpoint, key string) (ObjectInfo, error) {
	output, err := target.api.HeadObject(ctx, c.buildHeadInput(key))
	switch status := getStatusCode(err); {
	case status == http.StatusNotFound:
		err = c.explainFailedHead(ctx, target, key)
	case (status == http.StatusBadRequest || status == http.StatusForbidden) && mayBeCausedByObject(err):
		if cause := c.explainFailedHead(ctx, target, key); isKMSError(cause) {
			err = cause
		}
	}
	if err != nil {
		return ObjectInfo{}, err
	}
	return ObjectInfo{
		Key: key, Size: aws.ToInt64(output.ContentLength), ETag: aws.ToString(output.ETag), LastModified: aws.ToTime(output.LastModified),
	}, nil
}

// errHeadContradicted has no status, so the HEAD request is retried.
var errHeadContradicted = errors.New("HEAD returned status 404 for an object that GET finds")

// explainFailedHead returns the error of a GET after a failed HEAD. That response has no body, so it does
// not tell an absent key from an absent bucket or a proxy without a route, nor a refusal by KMS from another.
func (c *Client) explainFailedHead(ctx context.Context, target *endpoint, key string) error {
	output, err := target.api.GetObject(ctx, c.buildGetInput(key, aws.String(formatByteRange(0, 1))))
	if err == nil {
		_ = output.Body.Close()
	} else if getStatusCode(err) != http.StatusRequestedRangeNotSatisfiable { // The object is empty.
		return err
	}
	return errHeadContradicted
}
