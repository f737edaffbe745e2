package main

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestErrorsOfUndoCommandsNameFlags(t *testing.T) {
	for _, test := range []struct{ command, message, expected string }{
		{"revert", "on_conflict skip reverts the other rows, and merge_columns also", "--on-conflict skip reverts the other rows, and --merge-columns also"},
		{"revert", "only 0 may be skipped (max_conflict_count)", "only 0 may be skipped (--max-conflict-count)"},
		{"revert", "the rows of table \"a \\\" dry_run\"; set table", "the rows of table \"a \\\" dry_run\"; pass --table"},
		{"revert", "t.dry_run: key_reused", "t.dry_run: key_reused"},
		{"restore-table", "set replace to drop it, or new_name to keep it", "pass --replace to drop it, or --new-name to keep it"},
		{"revert", "use restore-table with new_name", "use restore-table with --new-name"},
		{"status", "set json", "set json"},
	} {
		command, _, err := newRootCommand().Find([]string{"tenant", test.command})
		require.NoError(t, err)
		require.Equal(t, test.expected, formatError(command, errors.New(test.message)))
	}
}
