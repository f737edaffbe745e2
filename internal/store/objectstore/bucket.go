package objectstore

import (
	"context"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// Versioning describes how the store keeps an object.
type Versioning struct {
	IsEnabled bool
	// Server is the response's Server header, such as AmazonS3 or MinIO.
	Server string
}

// ReadVersioning reports whether the object at key has a version id. Unlike GetBucketVersioning,
// that needs no further permission and takes MinIO's excluded prefixes into account.
func (c *Client) ReadVersioning(ctx context.Context, key string) (Versioning, error) {
	target := c.selectEndpoint(c.BucketKey(key))
	return executeCall(ctx, target, target.newReadOptions(MethodHead, key), func(ctx context.Context) (Versioning, error) {
		output, err := target.api.HeadObject(ctx, c.buildHeadInput(key))
		if err != nil {
			return Versioning{}, err
		}
		versionID := aws.ToString(output.VersionId)
		versioning := Versioning{IsEnabled: versionID != "" && versionID != "null"}
		if response, ok := awsmiddleware.GetRawResponse(output.ResultMetadata).(*smithyhttp.Response); ok {
			versioning.Server = response.Header.Get("Server")
		}
		return versioning, nil
	})
}

// ReadLifecycleRules returns the bucket's lifecycle rules. It needs s3:GetLifecycleConfiguration.
func (c *Client) ReadLifecycleRules(ctx context.Context) ([]types.LifecycleRule, error) {
	target := c.endpoints[0]
	options := target.newReadOptions(MethodGet, "lifecycle configuration")
	return executeCall(ctx, target, options, func(ctx context.Context) ([]types.LifecycleRule, error) {
		input := s3.GetBucketLifecycleConfigurationInput{Bucket: &c.location.Bucket}
		output, err := target.api.GetBucketLifecycleConfiguration(ctx, &input)
		if getErrorCode(err) == "NoSuchLifecycleConfiguration" {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		return output.Rules, nil
	})
}
