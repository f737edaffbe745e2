package objectstore

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"github.com/aws/aws-sdk-go-v2/aws"

	"bilberry.dev/bilberry/internal/store/deletion"
)

// checksumRefusalCodes are the errors with which stores refuse a body that does not match its checksum.
var checksumRefusalCodes = []string{"BadDigest", "InvalidDigest", "XAmzContentChecksumMismatch"}

// CheckChecksums implements Store.
func (c *Client) CheckChecksums(ctx context.Context) (isValidated bool, _ error) {
	isValidated = true
	for _, target := range c.endpoints {
		isRefused, err := c.sendWrongChecksum(ctx, target)
		if err != nil {
			return false, fmt.Errorf("check the object store: %w", err)
		}
		target.validatesChecksums.Store(isRefused)
		isValidated = isValidated && isRefused
	}
	return isValidated, nil
}

// sendWrongChecksum reports whether target refuses an upload because of its checksum.
func (c *Client) sendWrongChecksum(ctx context.Context, target *endpoint) (isRefused bool, _ error) {
	key := c.generateProbeKey(target)
	probe := &upload{client: c, key: key, data: []byte(key), checksum: computeCRC32C([]byte("other content"))}
	options := callOptions{method: MethodPut, key: key, class: classWrite, stallAfter: bulkStallAfter}
	isRefused, err := executeCall(ctx, target, options, func(ctx context.Context) (bool, error) {
		_, err := probe.sendAttempt(ctx, target, "") // A bucket policy may refuse every PUT without a condition.
		if getStatusCode(err) == http.StatusPreconditionFailed {
			return false, nil // The store has accepted an earlier attempt.
		}
		if getStatusCode(err) == http.StatusBadRequest && slices.Contains(checksumRefusalCodes, getErrorCode(err)) {
			return true, nil
		}
		if getStatusCode(err) == http.StatusBadRequest && !isRetryable(err) {
			return false, nil // A refusal for another reason proves no validation.
		}
		return false, err
	})
	if err != nil || isRefused {
		return isRefused, err
	}
	return false, deletion.DeleteDisposable(ctx, c, key)
}

// confirmsUpload reports whether echo, the checksum in a response of e, proves that e holds a body with checksum.
func (e *endpoint) confirmsUpload(echo *string, checksum string) bool {
	return aws.ToString(echo) == checksum && e.validatesChecksums.Load()
}
