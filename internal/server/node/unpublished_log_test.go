package node

import (
	"context"
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
)

func TestStopWhoseSealTimesOutIsUnavailable(t *testing.T) {
	timeout := fmt.Errorf("GET nodes/node-1/index.0: %w", context.DeadlineExceeded)
	require.Equal(t, failure.Unavailable, failure.CodeOf(newUnpublishedLogError(timeout)))
	require.Equal(t, failure.Internal, failure.CodeOf(newUnpublishedLogError(io.ErrUnexpectedEOF)))
	require.Equal(t, failure.ObjectMissing, failure.CodeOf(newUnpublishedLogError(failure.NewMissing("key"))))
}
