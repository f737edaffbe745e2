package objectstore

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"bilberry.dev/bilberry/internal/base/failure"
)

const (
	// maxSigningSkew is the SDK's threshold for attributing a refusal to the signing time.
	maxSigningSkew    = 4 * time.Minute
	signingTimeLayout = "20060102T150405Z"
)

var (
	// errStaleSignature marks a refusal of the credentials or the time with which a request was signed.
	// The next attempt has reloaded credentials, and the time that the SDK derives from the Date header.
	errStaleSignature = errors.New("the request's credentials or signing time are outdated")
	errWrongRegion    = errors.New("wrong region")
)

// refusalClassifier is a middleware that finds the failures that a request's credentials, signing time,
// region or trusted certificates explain. It needs the signed request, since a HEAD response has no error code.
type refusalClassifier struct {
	credentials *reloadableCredentials
	region      string
}

func (c refusalClassifier) addToStack(stack *middleware.Stack) error {
	return stack.Finalize.Add(middleware.FinalizeMiddlewareFunc("ClassifyRefusal", c.handleFinalize), middleware.After)
}

func (c refusalClassifier) handleFinalize(
	ctx context.Context, input middleware.FinalizeInput, next middleware.FinalizeHandler,
) (middleware.FinalizeOutput, middleware.Metadata, error) {
	output, metadata, err := next.HandleFinalize(ctx, input)
	if request, ok := input.Request.(*smithyhttp.Request); ok && err != nil {
		err = c.classifyError(ctx, request.Request, err)
	}
	return output, metadata, err
}

func (c refusalClassifier) classifyError(ctx context.Context, request *http.Request, err error) error {
	if isCertificateError(err) {
		return fmt.Errorf("%w; name a private certificate authority with store_ca_file or --store-ca-file", err)
	}
	if isKMSError(err) {
		return failure.Errorf(failure.Unavailable, "the store cannot use its KMS key; check the key's state, "+
			"the permissions kms:Decrypt and kms:GenerateDataKey, and the KMS request quota: %w", err)
	}
	responseError, ok := errors.AsType[*smithyhttp.ResponseError](err)
	if !ok || !isRefusalStatus(responseError.HTTPStatusCode()) {
		return err
	}
	response, code := responseError.Response.Response, getErrorCode(err)
	if region := response.Header.Get("X-Amz-Bucket-Region"); region != "" && region != c.region &&
		response.StatusCode != http.StatusForbidden && !isRetryable(err) && !isExpiryCode(code) {
		return fmt.Errorf("%w: the bucket is in %s, not %s; set region=%s in the store URL: %w",
			errWrongRegion, region, c.region, region, err)
	}
	isStale := code == "RequestTimeTooSkewed" || isExpiryCode(code) || isSigningTimeSkewed(request, response)
	if isExpiryCode(code) || isUnknownCredentialsCode(code) || request.Method == http.MethodHead {
		current, reloadErr := c.credentials.reload(ctx)
		isStale = isStale || reloadErr != nil || !isSignedWith(request, current)
	}
	if isStale {
		return fmt.Errorf("%w: %w", errStaleSignature, err)
	}
	return err
}

func isCertificateError(err error) bool {
	_, ok := errors.AsType[*tls.CertificateVerificationError](err)
	return ok
}

func isRefusalStatus(status int) bool {
	return status >= http.StatusMultipleChoices && status <= http.StatusForbidden
}

func isExpiryCode(code string) bool {
	return code == "ExpiredToken" || code == "ExpiredTokenException" || code == "TokenRefreshRequired" ||
		code == "RequestExpired"
}

// isUnknownCredentialsCode covers a rotated key, and MinIO, which forgets temporary credentials when they expire.
func isUnknownCredentialsCode(code string) bool {
	return code == "InvalidAccessKeyId" || code == "InvalidToken" || code == "InvalidTokenId"
}

func isSigningTimeSkewed(request *http.Request, response *http.Response) bool {
	signingTime, signingErr := time.Parse(signingTimeLayout, request.Header.Get("X-Amz-Date"))
	serverTime, serverErr := http.ParseTime(response.Header.Get("Date"))
	return signingErr == nil && serverErr == nil && serverTime.Sub(signingTime).Abs() > maxSigningSkew
}

func isSignedWith(request *http.Request, credentials aws.Credentials) bool {
	return request.Header.Get("X-Amz-Security-Token") == credentials.SessionToken &&
		strings.Contains(request.Header.Get("Authorization"), "Credential="+credentials.AccessKeyID+"/")
}
