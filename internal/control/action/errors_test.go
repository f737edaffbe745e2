package action

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/log/stream"
)

func TestOnlyUncodedInterruptionsBecomeRetryable(t *testing.T) {
	for cause, expected := range map[error]failure.Code{
		syscall.ENOSPC:                       failure.BacklogFull,
		stream.ErrFenced:                     failure.Unavailable,
		MarkOutcomeUnknown(context.Canceled): failure.OutcomeUnknown,
		errors.New("defect"):                 failure.Internal,
	} {
		require.Equal(t, expected, failure.CodeOf(MarkTransient(fmt.Errorf("step: %w", cause))), cause)
	}
}

func TestRequestWithAPartialEffectIsNeverRetryable(t *testing.T) {
	for _, code := range []failure.Code{failure.NotOwner, failure.BacklogFull, failure.Unavailable, failure.Internal} {
		require.Equal(t, failure.OutcomeUnknown, failure.CodeOf(MarkPartialEffect(failure.Errorf(code, "cause"))), code)
	}
	require.Equal(t, failure.TenantExists, failure.CodeOf(MarkPartialEffect(failure.Errorf(failure.TenantExists, "cause"))))
	require.NoError(t, MarkPartialEffect(nil))
}
