package cli_test

import (
	"bufio"
	"context"
	"io"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// runningCommand is a command whose combined output a test reads while it runs.
type runningCommand struct {
	t       *testing.T
	command *exec.Cmd
	output  *bufio.Reader
}

// startCommand starts a command that is killed after commandTimeout.
func (s shell) startCommand(input io.Reader, arguments ...string) runningCommand {
	ctx, cancel := context.WithTimeout(s.t.Context(), commandTimeout)
	s.t.Cleanup(cancel)
	command := s.newCommand(ctx, arguments...)
	output, err := command.StdoutPipe()
	require.NoError(s.t, err)
	command.Stdin, command.Stderr = input, command.Stdout
	require.NoError(s.t, command.Start())
	return runningCommand{s.t, command, bufio.NewReader(output)}
}

// readUntil returns the output through the next occurrence of expected.
func (r runningCommand) readUntil(expected string) string {
	r.t.Helper()
	var text strings.Builder
	for !strings.HasSuffix(text.String(), expected) {
		next, err := r.output.ReadByte()
		require.NoError(r.t, err, "expected %q after %q", expected, text.String())
		text.WriteByte(next)
	}
	return text.String()
}

func (r runningCommand) requireExitCode(expected int) {
	r.t.Helper()
	err := r.command.Wait()
	require.Equal(r.t, expected, r.command.ProcessState.ExitCode(), "error: %v", err)
}
