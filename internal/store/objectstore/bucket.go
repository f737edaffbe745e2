package objectstore

import (
	"context"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// ServerAmazon is the Server header of S3 itself.
const ServerAmazon = "AmazonS3"

// ObjectSettings describes how the store keeps an object.
type ObjectSettings struct {
	// IsVersioned includes suspended versioning, which keeps the earlier versions and still adds delete markers.
	IsVersioned           bool
	UsesKMS, HasBucketKey bool
	// IsDualLayer marks DSSE-KMS, which cannot have a Bucket Key.
	IsDualLayer bool
	// UsesManagedKey marks aws:kms without a key id in Options, which selects the key aws/s3 and not the bucket's.
	UsesManagedKey bool
	// IsLocked is set if Object Lock retains the object.
	IsLocked bool
	// Server is the response's Server header, such as AmazonS3 or MinIO.
	Server string
}

// ReadObjectSettings prefers the headers of the object at key to the bucket's configuration,
// because they need no further permission.
func (c *Client) ReadObjectSettings(ctx context.Context, key string) (ObjectSettings, error) {
	target := c.selectEndpoint(c.BucketKey(key))
	options := target.newReadOptions(MethodHead, key)
	return executeCall(ctx, target, options, func(ctx context.Context) (ObjectSettings, error) {
		output, err := target.api.HeadObject(ctx, c.buildHeadInput(key))
		if err != nil {
			return ObjectSettings{}, err
		}
		settings := ObjectSettings{
			UsesKMS:        strings.HasPrefix(string(output.ServerSideEncryption), string(types.ServerSideEncryptionAwsKms)),
			HasBucketKey:   aws.ToBool(output.BucketKeyEnabled),
			IsDualLayer:    output.ServerSideEncryption == types.ServerSideEncryptionAwsKmsDsse,
			UsesManagedKey: strings.HasPrefix(c.options.ServerSideEncryption, string(types.ServerSideEncryptionAwsKms)) && c.options.KMSKeyID == "",
			IsLocked:       output.ObjectLockMode != "",
		}
		if response, ok := awsmiddleware.GetRawResponse(output.ResultMetadata).(*smithyhttp.Response); ok {
			settings.Server = response.Header.Get("Server")
		}
		// S3 sends the id "null" only while versioning is suspended. Other stores may send it always, or never.
		versionID := aws.ToString(output.VersionId)
		settings.IsVersioned = versionID != "" && (versionID != "null" || settings.Server == ServerAmazon)
		if versionID == "" || versionID == "null" {
			bucket, err := target.api.GetBucketVersioning(ctx, &s3.GetBucketVersioningInput{Bucket: &c.location.Bucket})
			if err == nil {
				settings.IsVersioned = bucket.Status == types.BucketVersioningStatusSuspended
			}
		}
		return settings, nil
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
