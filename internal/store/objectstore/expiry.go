package objectstore

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"bilberry.dev/bilberry/internal/store/deletion"
)

const (
	// presignedLifetime is the time from a presigned request's date to its deadline. It exceeds
	// the usual differences between clocks, because a store may refuse a date in its future.
	presignedLifetime = 10 * time.Minute
	// maxExpiryProbeCount bounds the requests with which the probe tries to arrive in the second of their deadline.
	maxExpiryProbeCount = 4
)

// ErrDeadlineRefused reports that a Put with a Deadline was refused, or that
// the store is not known to enforce one. An earlier request of it may still be applied.
var ErrDeadlineRefused = errors.New("the store has not accepted the request before its deadline")

type deadlineKey struct{}

// deadlineSigner signs a request whose context has a deadlineKey in its query, the only form that has an expiry.
type deadlineSigner struct{ *v4.Signer }

func newDeadlineSigner() deadlineSigner {
	return deadlineSigner{v4.NewSigner(func(options *v4.SignerOptions) {
		options.DisableHeaderHoisting, options.DisableURIPathEscaping = true, true
	})}
}

// SignHTTP implements s3.HTTPSignerV4.
func (s deadlineSigner) SignHTTP(
	ctx context.Context, credentials aws.Credentials, request *http.Request,
	payloadHash, service, region string, signingTime time.Time, options ...func(*v4.SignerOptions),
) error {
	deadline, hasDeadline := ctx.Value(deadlineKey{}).(time.Time)
	if !hasDeadline {
		return s.Signer.SignHTTP(ctx, credentials, request, payloadHash, service, region, signingTime, options...)
	}
	query := request.URL.Query()
	query.Set("X-Amz-Expires", strconv.Itoa(int(presignedLifetime.Seconds())))
	request.URL.RawQuery = query.Encode()
	signingTime = deadline.Truncate(time.Second).Add(-presignedLifetime)
	signedURL, _, err := s.PresignHTTP(ctx, credentials, request, payloadHash, service, region, signingTime, options...)
	if err == nil {
		request.URL, err = url.Parse(signedURL)
	}
	return err
}

// sendPresigned is sendAttempt for a request that the store must refuse after deadline, rounded down to a second.
func (u *upload) sendPresigned(
	ctx context.Context, target *endpoint, expectedETag string, deadline time.Time,
) (*s3.PutObjectOutput, error) {
	output, err := u.sendAttempt(context.WithValue(ctx, deadlineKey{}, deadline), target, expectedETag)
	if urlError, isURLError := errors.AsType[*url.Error](err); isURLError {
		return nil, urlError.Err // The URL has the signature and the session token.
	}
	if status := getStatusCode(err); status == http.StatusForbidden || status == http.StatusBadRequest {
		return nil, fmt.Errorf("%w: %w", ErrDeadlineRefused, err)
	}
	return output, err
}

// EnforcesDeadlines reports whether the store has passed CheckDeadlines. Until then, a Put with a Deadline sends nothing.
func (c *Client) EnforcesDeadlines() bool { return c.enforcesDeadlines.Load() }

// CheckDeadlines tests whether every endpoint enforces PutOptions.Deadline. It follows CheckChecksums.
func (c *Client) CheckDeadlines(ctx context.Context) error {
	for _, target := range c.endpoints {
		key := c.generateProbeKey(target)
		passes, err := c.probeDeadline(ctx, target, key)
		if err = errors.Join(err, deletion.DeleteDisposable(ctx, c, key)); err != nil {
			return fmt.Errorf("check the object store: %w", err)
		} else if !passes {
			return nil
		}
	}
	c.enforcesDeadlines.Store(true)
	return nil
}

func (c *Client) generateProbeKey(target *endpoint) string {
	for {
		if key := probePrefix + rand.Text(); c.selectEndpoint(c.BucketKey(key)) == target {
			return key
		}
	}
}

// probeAnswer is the status of a probe's request, and the store's time in whole seconds.
type probeAnswer struct {
	status int
	date   time.Time
}

// probeDeadline reports whether target applies the deadline of a presigned
// request within its second, and the condition and checksum as for any other.
func (c *Client) probeDeadline(ctx context.Context, target *endpoint, key string) (passes bool, err error) {
	// Every request is create-only, because a bucket policy may refuse a PUT without a condition.
	send := func(checksum string, deadline time.Time) (answer probeAnswer) {
		if err != nil {
			return answer
		}
		probe := &upload{client: c, key: key, data: []byte(key), checksum: checksum}
		options := callOptions{method: MethodPut, key: key, class: classWrite, stallAfter: bulkStallAfter}
		answer, err = executeCall(ctx, target, options, func(ctx context.Context) (probeAnswer, error) {
			return readProbeAnswer(probe.sendPresigned(ctx, target, "", deadline))
		})
		return answer
	}
	checksum, future := computeCRC32C([]byte(key)), time.Now().Add(presignedLifetime/2)
	if target.validatesChecksums.Load() && send(computeCRC32C(nil), future).status != http.StatusBadRequest {
		return false, err
	}
	// The condition fails if the response to an earlier attempt was lost.
	if status := send(checksum, future).status; status != http.StatusOK && status != http.StatusPreconditionFailed {
		return false, err
	}
	answer := send(checksum, future)
	if answer.status != http.StatusPreconditionFailed {
		return false, err
	}
	for range maxExpiryProbeCount {
		deadline := answer.date
		if answer = send(checksum, deadline); answer.status != http.StatusForbidden || deadline.IsZero() {
			return false, err
		} else if answer.date.Equal(deadline) {
			return true, nil
		}
	}
	return false, nil
}

// readProbeAnswer returns an error only for a request that should be repeated.
func readProbeAnswer(_ *s3.PutObjectOutput, err error) (probeAnswer, error) {
	if err == nil {
		return probeAnswer{status: http.StatusOK}, nil
	}
	responseError, hasResponse := errors.AsType[*smithyhttp.ResponseError](err)
	if !hasResponse || isRetryable(err) {
		return probeAnswer{}, err
	}
	date, _ := http.ParseTime(responseError.Response.Header.Get("Date"))
	return probeAnswer{responseError.HTTPStatusCode(), date}, nil
}
