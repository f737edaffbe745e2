package main

import (
	"bufio"
	"errors"
	"io"
	"regexp"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/sqlite/sqlscript"
)

var (
	quitPattern     = regexp.MustCompile(`(?i)^\s*\.?(quit|exit)[\s;]*$`)
	rollbackPattern = regexp.MustCompile(`(?i)^\s*rollback(\s+transaction)?[\s;]*$`)
)

// runPrompt runs each complete entry until the input ends.
func runPrompt(command *cobra.Command, stream *client.Stream, tenant string) error {
	// A wrong tenant, token or URL fails before the first prompt.
	if _, err := stream.ExecuteBatch(command.Context(), []client.Statement{{SQL: "SELECT 1"}}); err != nil {
		return err
	}
	command.PrintErrln("End each statement with a semicolon. Exit with .quit or Ctrl-D.")
	input := bufio.NewReader(command.InOrStdin())
	for inTransaction := false; ; {
		if !inTransaction {
			closeStream(command.Context(), stream) // An open stream would expire while the prompt waits.
		}
		script, err := readEntry(command, input, tenant+"> ")
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		inTransaction = runEntry(command, stream, script, inTransaction)
	}
}

// runEntry keeps a stream that failed inside a transaction until the user enters
// ROLLBACK, so that the rest of that transaction cannot run in autocommit mode.
func runEntry(
	command *cobra.Command, stream *client.Stream, script string, wasInTransaction bool,
) (inTransaction bool) {
	wasRolledBack := wasInTransaction && !stream.InTransaction()
	switch err := runScript(command, stream, script); {
	case err == nil:
		return stream.InTransaction() || wasRolledBack
	case !wasInTransaction && !stream.InTransaction():
		command.PrintErrln("Error:", err)
		return false
	case rollbackPattern.MatchString(script):
		command.PrintErrln("The transaction has ended. The next statement opens a new connection.")
		return false
	default:
		command.PrintErrf("Error: %v\nEnter ROLLBACK; by itself to leave the transaction.\n", err)
		return true
	}
}

// readEntry returns io.EOF at the end of the input and for a quit command.
func readEntry(command *cobra.Command, input *bufio.Reader, prompt string) (string, error) {
	for script := ""; ; prompt = "...> " {
		command.PrintErr(prompt)
		line, err := readInterruptibly(command.Context(), func() (string, error) { return input.ReadString('\n') })
		if err != nil {
			command.PrintErrln()
			return "", err
		}
		if script += line; quitPattern.MatchString(script) {
			return "", io.EOF
		}
		if sqlscript.IsComplete(script) {
			return script, nil
		}
	}
}
