package objectstore

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"golang.org/x/sync/errgroup"
)

const (
	// maxDeleteBatchSize is a fifth of S3's limit. A store answers only after the last key, so
	// this size lets one that deletes 14 keys a second stay within defaultProgressTimeout.
	maxDeleteBatchSize = 200
	// overwriteAfterFailureCount is the number of partly failed attempts after which overwriteUndeletable runs.
	overwriteAfterFailureCount = 3
)

// Delete implements Store, with one request per endpoint and maxDeleteBatchSize keys.
func (c *Client) Delete(ctx context.Context, keys ...string) error {
	objectsByEndpoint := map[*endpoint][]types.ObjectIdentifier{}
	for _, key := range keys {
		bucketKey := c.BucketKey(key)
		target := c.selectEndpoint(bucketKey)
		objectsByEndpoint[target] = append(objectsByEndpoint[target], types.ObjectIdentifier{Key: &bucketKey})
	}
	var group errgroup.Group
	for target, objects := range objectsByEndpoint {
		group.Go(func() error {
			for batch := range slices.Chunk(objects, maxDeleteBatchSize) {
				if err := c.deleteBatch(ctx, target, batch); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func (c *Client) deleteBatch(ctx context.Context, target *endpoint, batch []types.ObjectIdentifier) error {
	options := callOptions{method: MethodDelete, key: fmt.Sprintf("%d keys", len(batch)), class: classWrite, stallAfter: 2 * bulkStallAfter}
	var partialFailureCount atomic.Int32
	// Attempts may overlap. Every key that is absent from the failures of any one of them is deleted.
	var remaining atomic.Pointer[[]types.ObjectIdentifier]
	remaining.Store(&batch)
	_, err := executeCall(ctx, target, options, func(ctx context.Context) (struct{}, error) {
		sent := *remaining.Load()
		// The S3 reference requires Content-MD5, and the SDK sends only a CRC32.
		output, err := target.api.DeleteObjects(ctx, &s3.DeleteObjectsInput{
			Bucket: &c.location.Bucket, Delete: &types.Delete{Objects: sent, Quiet: aws.Bool(true)},
		}, s3.WithAPIOptions(smithyhttp.AddContentChecksumMiddleware))
		if err != nil {
			return struct{}{}, err
		}
		// A 200 response lists the keys that were not deleted.
		failures := slices.DeleteFunc(output.Errors, func(failed types.Error) bool { return aws.ToString(failed.Code) == "NoSuchKey" })
		if len(failures) == 0 {
			return struct{}{}, nil
		}
		remaining.Store(new(selectFailedObjects(sent, failures)))
		if partialFailureCount.Add(1) == overwriteAfterFailureCount {
			c.overwriteUndeletable(ctx, failures)
		}
		cause := &smithy.GenericAPIError{Code: aws.ToString(failures[0].Code), Message: aws.ToString(failures[0].Message)}
		return struct{}{}, fmt.Errorf("key %s: %w", aws.ToString(failures[0].Key), cause)
	})
	return err
}

// selectFailedObjects returns all of sent if a failure names none of its keys.
func selectFailedObjects(sent []types.ObjectIdentifier, failures []types.Error) (selected []types.ObjectIdentifier) {
	for _, failed := range failures {
		hasKey := func(object types.ObjectIdentifier) bool { return *object.Key == aws.ToString(failed.Key) }
		if !slices.ContainsFunc(sent, hasKey) {
			return sent
		}
		selected = append(selected, types.ObjectIdentifier{Key: failed.Key})
	}
	return selected
}

// overwriteUndeletable empties the objects whose deletion fails with an internal error. MinIO cannot
// delete an object with corrupt metadata, but can overwrite it. The next attempt reports any failure.
func (c *Client) overwriteUndeletable(ctx context.Context, failures []types.Error) {
	for _, failed := range failures {
		if aws.ToString(failed.Code) == "InternalError" {
			key := strings.TrimPrefix(aws.ToString(failed.Key), c.location.Prefix)
			if _, err := c.Put(ctx, key, nil, PutOptions{IfMatch: UnknownETag}); err != nil {
				return
			}
		}
	}
}
