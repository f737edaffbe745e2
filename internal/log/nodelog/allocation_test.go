package nodelog

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/log/logfile"
)

func TestOnlyAFullDiskIsReportedAsFull(t *testing.T) {
	for cause, expected := range map[syscall.Errno]failure.Code{
		syscall.ENOSPC: failure.BacklogFull, syscall.EDQUOT: failure.BacklogFull,
		syscall.EMFILE: failure.Unavailable, syscall.EIO: failure.Unavailable,
	} {
		err := describeAppendError(fmt.Errorf("%w: %w", logfile.ErrAllocation, cause))
		require.Equal(t, expected, failure.CodeOf(err), "%v", err)
		require.ErrorIs(t, err, cause)
	}
}
