package objectstore

import (
	"crypto/tls"
	"errors"
	"net/http"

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
	case code == "NoSuchKey", status == http.StatusNotFound && method == MethodHead:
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

// mayBeCausedByObject excludes the failures that only the request rate or the configuration explains.
func mayBeCausedByObject(err error) bool {
	status := getStatusCode(err)
	return status != http.StatusTooManyRequests && status != http.StatusNotImplemented &&
		(status >= http.StatusBadRequest || isRetryable(err))
}

// isDefiniteResult reports whether a translated error is the response of a working store.
func isDefiniteResult(err error) bool {
	return err == nil || errors.Is(err, ErrNotFound) || errors.Is(err, ErrPreconditionFailed) || errors.Is(err, ErrInvalidRange)
}

func isRetryable(err error) bool {
	_, isCertificateError := errors.AsType[*tls.CertificateVerificationError](err)
	if isCertificateError || errors.Is(err, ErrUnsupportedStore) || failure.CodeOf(err) == failure.TooLarge {
		return false
	}
	switch getErrorCode(err) {
	case "RequestTimeout", "IncompleteBody", "BadDigest", "XAmzContentChecksumMismatch":
		return true
	case "AccessDenied":
		return false
	}
	switch status := getStatusCode(err); status {
	case http.StatusRequestTimeout, http.StatusConflict, http.StatusTooManyRequests:
		return true
	case http.StatusNotImplemented:
		return false
	default:
		return status < http.StatusMultipleChoices || status >= http.StatusInternalServerError
	}
}

func getErrorCode(err error) string {
	if apiError, ok := errors.AsType[smithy.APIError](err); ok {
		return apiError.ErrorCode()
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
