package objectstore

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestFailureOfTheCredentialServiceSaysNothingAboutTheObject(t *testing.T) {
	provider := aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
		response := &smithyhttp.Response{Response: &http.Response{StatusCode: http.StatusNotFound}}
		return aws.Credentials{}, &smithyhttp.ResponseError{Response: response, Err: errors.New("no role")}
	})
	_, err := newReloadableCredentials(provider, nil).Retrieve(t.Context())
	err = translateError(MethodHead, err)
	require.ErrorContains(t, err, "no role")
	assert.NotErrorIs(t, err, ErrNotFound)
	assert.True(t, isRetryable(err))
	assert.False(t, mayBeCausedByObject(err))
}

func TestReloadsAreRateLimitedAndAFailedOneKeepsTheCredentials(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loadCount := 0
		initial := credentials.NewStaticCredentialsProvider("initial", "secret", "")
		reloadable := newReloadableCredentials(initial, func(context.Context) (aws.CredentialsProvider, error) {
			loadCount++
			return nil, errors.New("the file is being replaced")
		})
		for range 30 {
			current, err := reloadable.reload(t.Context())
			require.NoError(t, err)
			require.Equal(t, "initial", current.AccessKeyID)
			time.Sleep(minReloadInterval / 10)
		}
		assert.Equal(t, 3, loadCount)
	})
}
