package main

import (
	"context"
	"io"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
)

func TestShutdownErrorOfANodeKeepsItsExitCode(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for name, expected := range map[string]int{"node": exitCodes[failure.Unavailable], "doctor": exitInterrupted} {
		root := newRootCommand()
		root.SetErr(io.Discard)
		command, _, err := root.Find([]string{name})
		require.NoError(t, err)
		command.RunE = func(*cobra.Command, []string) error {
			return failure.Errorf(failure.Unavailable, "the store is unavailable")
		}
		require.Equal(t, expected, executeCommand(ctx, root, []string{name}), name)
	}
}
