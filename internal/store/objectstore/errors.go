package objectstore

import (
	"errors"
	"net"
	"net/http"
	"regexp"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"bilberry.dev/bilberry/internal/base/failure"
)

// translateError maps the responses that describe an object to this package's errors.
// Only NoSuchKey proves absence: a 404 from a proxy or for the bucket is not damage.
func translateError(method string, err error) error {
	code, status := getErrorCode(err), getStatusCode(err)
	switch {
	case status == http.StatusPreconditionFailed, code == "NoSuchKey" && method == MethodPut:
		return ErrPreconditionFailed
	case code == "NoSuchKey":
		return ErrNotFound
	case status == http.StatusRequestedRangeNotSatisfiable:
		return ErrInvalidRange
	}
	return err
}

// NewUnreadableError returns the ErrUnreadable of the object at key, whose reads fail with cause.
func NewUnreadableError(key string, cause error) error {
	// The cause is not wrapped: callers would take a dial timeout for their own deadline.
	return failure.Errorf(failure.Unavailable, "%w while the store answers other requests: %s", ErrUnreadable, cause.Error()).WithKey(key)
}

// ClassifyReadError converts the error of a read of an object that must exist. If it describes
// the object and not the store, the result is failure.ObjectMissing or failure.ObjectCorrupt.
func ClassifyReadError(key string, err error) error {
	switch {
	case failure.IsDamage(err):
		return err
	case errors.Is(err, ErrNotFound):
		return failure.NewMissing(key)
	case errors.Is(err, ErrInvalidRange):
		return failure.NewCorrupt(key, err)
	case errors.Is(err, ErrUnreadable):
		return failure.Errorf(failure.ObjectCorrupt, "%w", err).WithKey(key)
	}
	return err
}

func isArchived(err error) bool { return getErrorCode(err) == "InvalidObjectState" }

// kmsPattern matches codes such as KMS.DisabledException and kms:NotAuthorized, and messages that name KMS.
var kmsPattern = regexp.MustCompile(`(^|\s)(KMS|kms:)`)

// isKMSError reports whether the store blames its key management service.
func isKMSError(err error) bool {
	apiError, ok := errors.AsType[smithy.APIError](err)
	return ok && kmsPattern.MatchString(apiError.ErrorCode()+" "+apiError.ErrorMessage())
}

// mayBeCausedByObject excludes the failures that only the request rate, the signature or the configuration explains.
func mayBeCausedByObject(err error) bool {
	status := getStatusCode(err)
	networkErr, isNetworkError := errors.AsType[*net.OpError](err)
	switch {
	case errors.Is(err, errStaleSignature), errors.Is(err, errNoCredentials), errors.Is(err, errWrongRegion):
		return false
	case isNetworkError && networkErr.Op == "dial":
		// The store never saw the key, and a control round may pass on a connection that is still open.
		return false
	case isKMSError(err):
		// Only a key that no longer exists makes an object unreadable for good.
		return strings.Contains(getErrorCode(err), "NotFound")
	case isThrottled(err):
		// S3 sends SlowDown only for throttling. Other stores also send it for damage; if it is throttling, it fails the control rounds too.
		return getErrorCode(err) == "SlowDown" && status == http.StatusServiceUnavailable && getServerName(err) != ServerAmazon
	}
	return status != http.StatusNotImplemented && (status >= http.StatusBadRequest || isRetryable(err))
}

func isThrottled(err error) bool {
	return getStatusCode(err) == http.StatusTooManyRequests || getErrorCode(err) == "KMS.ThrottlingException" ||
		retry.IsErrorThrottles(retry.DefaultThrottles).IsErrorThrottle(err).Bool()
}

// isDefiniteResult reports whether a translated error is the response of a working store.
func isDefiniteResult(err error) bool {
	return err == nil || errors.Is(err, ErrNotFound) || errors.Is(err, ErrPreconditionFailed) ||
		errors.Is(err, ErrInvalidRange) || errors.Is(err, ErrDeadlineRefused)
}

func isRetryable(err error) bool {
	if errors.Is(err, ErrDeadlineRefused) {
		return false
	}
	if isCertificateError(err) || errors.Is(err, ErrUnsupportedStore) || errors.Is(err, errShortResponses) || failure.CodeOf(err) == failure.TooLarge {
		return false
	}
	return retry.IsErrorRetryables(retry.DefaultRetryables).IsErrorRetryable(err).Bool() || isThrottled(err) ||
		errors.Is(err, errStaleSignature) || isTransientBeyondSDK(err)
}

// isTransientBeyondSDK covers what the SDK leaves to its caller: a body that was damaged in either direction,
// a conflict between conditional writes, a key that a batch did not delete, a host name that does not
// resolve during an outage, and the statuses of proxies and of a full disk.
func isTransientBeyondSDK(err error) bool {
	switch getErrorCode(err) {
	case "IncompleteBody", "BadDigest", "XAmzContentChecksumMismatch":
		return true
	case "AccessDenied":
		return false
	}
	status := getStatusCode(err)
	return status < http.StatusMultipleChoices || status == http.StatusRequestTimeout || status == http.StatusConflict ||
		status >= http.StatusInternalServerError && status != http.StatusNotImplemented
}

func getErrorCode(err error) string {
	if apiError, ok := errors.AsType[smithy.APIError](err); ok {
		return apiError.ErrorCode()
	}
	return ""
}

// getServerName returns the Server header of the response that err carries, if any.
func getServerName(err error) string {
	if responseError, ok := errors.AsType[*smithyhttp.ResponseError](err); ok {
		return responseError.Response.Header.Get("Server")
	}
	return ""
}

// getStatusCode returns 0 if err carries no response.
func getStatusCode(err error) int {
	if responseError, ok := errors.AsType[*smithyhttp.ResponseError](err); ok {
		return responseError.HTTPStatusCode()
	}
	return 0
}
