package objectstore

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/smithy-go/middleware"
	"golang.org/x/sync/semaphore"
)

// minReloadInterval keeps a burst of refused requests from flooding the source of the credentials.
const minReloadInterval = time.Second

// credentialTimeout bounds a request to a credential service. It leaves time for another within a call's progress timeout.
const credentialTimeout = 5 * time.Second

// addCredentialTimeout is needed because all callers wait for one refresh, which the SDK never cancels.
func addCredentialTimeout(stack *middleware.Stack) error {
	return stack.Initialize.Add(middleware.InitializeMiddlewareFunc("CredentialTimeout", func(
		ctx context.Context, input middleware.InitializeInput, next middleware.InitializeHandler,
	) (middleware.InitializeOutput, middleware.Metadata, error) {
		ctx, cancel := context.WithTimeout(ctx, credentialTimeout)
		defer cancel()
		return next.HandleInitialize(ctx, input)
	}), middleware.Before)
}

var errNoCredentials = errors.New("get the store's credentials")

// reloadableCredentials is a provider that can resolve the credential chain again. The SDK's cache
// does not suffice: it judges expiry by the machine's clock, and reads a credentials file only once.
type reloadableCredentials struct {
	loadProvider func(context.Context) (aws.CredentialsProvider, error)
	provider     atomic.Pointer[aws.CredentialsProvider]

	// reloadLock guards reloadedAt. Waiting for it can be cancelled.
	reloadLock *semaphore.Weighted
	reloadedAt time.Time
}

func newReloadableCredentials(
	initial aws.CredentialsProvider, loadProvider func(context.Context) (aws.CredentialsProvider, error),
) *reloadableCredentials {
	credentials := &reloadableCredentials{loadProvider: loadProvider, reloadLock: semaphore.NewWeighted(1)}
	credentials.provider.Store(&initial)
	return credentials
}

// Retrieve implements aws.CredentialsProvider.
func (c *reloadableCredentials) Retrieve(ctx context.Context) (aws.Credentials, error) {
	credentials, err := (*c.provider.Load()).Retrieve(ctx)
	if err != nil {
		// The cause is not wrapped: a 404 of the credential service would be taken for an absent object.
		return aws.Credentials{}, fmt.Errorf("%w: %s", errNoCredentials, err.Error())
	}
	return credentials, nil
}

// reload returns the newest credentials. If the chain fails, the previous provider stays in use.
func (c *reloadableCredentials) reload(ctx context.Context) (aws.Credentials, error) {
	if err := c.reloadLock.Acquire(ctx, 1); err != nil {
		return aws.Credentials{}, err
	}
	defer c.reloadLock.Release(1)
	if time.Since(c.reloadedAt) >= minReloadInterval {
		if provider, err := c.loadProvider(ctx); err == nil {
			c.provider.Store(&provider)
		}
		c.reloadedAt = time.Now()
	}
	return c.Retrieve(ctx)
}
