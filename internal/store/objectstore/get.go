package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"bilberry.dev/bilberry/internal/base/failure"
)

// executeRead is executeCall for a read of one object, which may turn out to be unreadable.
func executeRead[T any](ctx context.Context, diagnosis *readDiagnosis, send func(context.Context, *endpoint) (T, error)) (T, error) {
	client, request := diagnosis.client, diagnosis.request
	target := client.selectEndpoint(client.BucketKey(request.key))
	options := target.newReadOptions(request.method, request.key).applyUrgency(ctx)
	options.diagnosis = diagnosis
	value, err := executeCall(ctx, target, options, func(ctx context.Context) (T, error) { return send(ctx, target) })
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
	read := &resumableRead{client: c, key: key, version: objectVersion{size: -1}}
	return executeRead(ctx, &readDiagnosis{client: c, request: readRequest{method: MethodGet, key: key}, read: read}, read.sendAttempt)
}

// sendByteRequest makes one attempt to read the byte of key at offset.
func (c *Client) sendByteRequest(ctx context.Context, target *endpoint, key string, offset int64) error {
	c.counters.byMethod[MethodGet].requests.Add(1)
	output, err := target.api.GetObject(ctx, c.buildGetInput(key, new(formatByteRange(offset, 1))))
	if err == nil {
		defer output.Body.Close()
		_, err = readWholeBody(output)
	}
	return translateError(MethodGet, err)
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
	if err := checkObjectSize(*output.ContentLength); err != nil {
		return nil, err
	}
	data := make([]byte, *output.ContentLength)
	_, err := io.ReadFull(output.Body, data)
	return data, err
}

func checkObjectSize(size int64) error {
	if size > MaxObjectSize {
		return failure.Errorf(failure.TooLarge, "size is %d bytes, the limit is %d", size, MaxObjectSize)
	}
	return nil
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
	request := readRequest{method: MethodGet, key: key, byteRange: formatByteRange(offset, len(buffer))}
	read := &resumableRead{client: c, key: key, isRange: true, offset: offset, data: buffer}
	_, err := executeRead(ctx, &readDiagnosis{client: c, request: request, read: read}, read.sendAttempt)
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
	diagnosis := &readDiagnosis{client: c, request: readRequest{method: MethodHead, key: key}}
	return executeRead(ctx, diagnosis, func(ctx context.Context, target *endpoint) (ObjectInfo, error) {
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
