package objectstore

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"path"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"
)

// errInvalidListing has no status, so the request is retried. The SDK decodes an empty body, or a proxy's page, as an empty listing.
var errInvalidListing = errors.New("the response has a success status, but is no listing: it lacks IsTruncated")

// listCursor is the position of a listing on one endpoint.
type listCursor struct {
	endpoint   *endpoint
	input      s3.ListObjectsV2Input
	page       []types.Object
	isLastPage bool
}

// List implements Store. It merges the listings of all endpoints, and omits directory metadata.
func (c *Client) List(ctx context.Context, prefix, startAfter string) iter.Seq2[ObjectInfo, error] {
	input := s3.ListObjectsV2Input{Bucket: &c.location.Bucket, Prefix: aws.String(c.BucketKey(prefix))}
	if startAfter != "" {
		input.StartAfter = aws.String(c.BucketKey(startAfter))
	}
	return func(yield func(ObjectInfo, error) bool) {
		var cursors []*listCursor
		for _, target := range c.endpoints {
			cursors = append(cursors, &listCursor{endpoint: target, input: input})
		}
		for {
			if err := fillCursors(ctx, cursors); err != nil {
				yield(ObjectInfo{}, err)
				return
			}
			cursors = slices.DeleteFunc(cursors, func(cursor *listCursor) bool { return len(cursor.page) == 0 })
			if len(cursors) == 0 {
				return
			}
			if object := c.popFirstObject(cursors); !isDirectoryMetadata(object.Key) && !yield(object, nil) {
				return
			}
		}
	}
}

// isDirectoryMetadata recognises the directory markers and hidden files that copying tools and file managers add.
func isDirectoryMetadata(key string) bool {
	_, name := path.Split(key)
	return name == "" || name[0] == '.' || strings.HasSuffix(name, "_$folder$") ||
		name == "Thumbs.db" || name == "desktop.ini"
}

func (c *Client) popFirstObject(cursors []*listCursor) ObjectInfo {
	cursor := slices.MinFunc(cursors, func(a, b *listCursor) int {
		return strings.Compare(aws.ToString(a.page[0].Key), aws.ToString(b.page[0].Key))
	})
	object := cursor.page[0]
	cursor.page = cursor.page[1:]
	return ObjectInfo{
		Key:          strings.TrimPrefix(aws.ToString(object.Key), c.location.Prefix),
		Size:         aws.ToInt64(object.Size),
		ETag:         aws.ToString(object.ETag),
		LastModified: aws.ToTime(object.LastModified),
	}
}

func fillCursors(ctx context.Context, cursors []*listCursor) error {
	var group errgroup.Group
	for _, cursor := range cursors {
		if len(cursor.page) == 0 {
			group.Go(func() error { return cursor.fetchPage(ctx) })
		}
	}
	return group.Wait()
}

// fetchPage leaves page empty only at the end of the listing.
func (l *listCursor) fetchPage(ctx context.Context) error {
	options := callOptions{method: MethodList, key: *l.input.Prefix, class: classRead, stallAfter: bulkStallAfter}
	for len(l.page) == 0 && !l.isLastPage {
		output, err := executeCall(ctx, l.endpoint, options, func(ctx context.Context) (*s3.ListObjectsV2Output, error) {
			input := l.input
			output, err := l.endpoint.api.ListObjectsV2(ctx, &input)
			if err == nil && output.IsTruncated == nil {
				return nil, errInvalidListing
			}
			return output, err
		})
		if err != nil {
			return err
		}
		l.page, l.isLastPage = output.Contents, !aws.ToBool(output.IsTruncated)
		l.input.ContinuationToken = output.NextContinuationToken
		if !l.isLastPage && aws.ToString(output.NextContinuationToken) == "" {
			return fmt.Errorf("%w: a truncated listing has no continuation token", ErrUnsupportedStore)
		}
	}
	return nil
}
