package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/client"
	"bilberry.dev/bilberry/internal/failure"
)

func newSQLCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "sql TENANT [SQL]",
		Short: "Run SQL on a tenant",
		Long: `Run SQL on a tenant: from the argument, from standard input, or at a prompt.

A script stops at its first error. With --json the output is a list with one result
per statement, in which a blob is {"base64": "..."}.`,
		Example: `  bilberry sql shop "SELECT count(*), bilberry_txid() FROM orders"
  bilberry sql shop < migration.sql
  bilberry sql shop`,
		Args:              cobra.RangeArgs(1, 2),
		ValidArgsFunction: completeArgument,
		RunE:              runSQL,
	}
	addClusterFlags(command)
	return command
}

func runSQL(command *cobra.Command, arguments []string) error {
	cluster, err := connectCluster(command)
	if err != nil {
		return err
	}
	stream := cluster.OpenStream(arguments[0])
	defer func() { _ = stream.Close(command.Context()) }() // Otherwise the stream expires.
	switch {
	case len(arguments) == 2:
		err = runScript(command, stream, arguments[1])
	case isTerminal(command.InOrStdin()):
		err = runPrompt(command, stream, arguments[0])
	default:
		var script string
		if script, err = readStandardInput(command); err == nil {
			err = runScript(command, stream, script)
		}
	}
	if err == nil && stream.InTransaction() {
		return newUsageError("the input ended inside a transaction, which is rolled back; end it with COMMIT")
	}
	return err
}

func runScript(command *cobra.Command, stream *client.Stream, script string) error {
	texts, _ := splitStatements(script)
	statements := make([]client.Statement, len(texts))
	for index, text := range texts {
		statements[index].SQL = text
	}
	results, err := stream.ExecuteBatch(command.Context(), statements)
	if err != nil && results == nil {
		return err
	}
	if err != nil && len(statements) > 1 {
		err = fmt.Errorf("statement %d (%.60q): %w", len(results)+1, texts[len(results)], err)
	}
	if len(results) > 0 && exitCodes[failure.CodeOf(err)] == exitCodes[failure.Unavailable] {
		err = failure.Errorf(failure.OutcomeUnknown, "earlier statements may have committed: %w", err)
	}
	return errors.Join(err, printSQLResults(command, results))
}

// runPrompt runs each complete entry until the input ends.
func runPrompt(command *cobra.Command, stream *client.Stream, tenant string) error {
	input := bufio.NewReader(command.InOrStdin())
	for {
		script, err := readEntry(command, input, tenant+"> ")
		if errors.Is(err, io.EOF) {
			command.PrintErrln()
			return nil
		} else if err != nil {
			return err
		}
		if err := runScript(command, stream, script); err != nil {
			command.PrintErrln("Error:", err)
		}
		if !stream.InTransaction() {
			_ = stream.Close(command.Context()) // An open stream would expire while the prompt waits.
		}
	}
}

func readEntry(command *cobra.Command, input *bufio.Reader, prompt string) (string, error) {
	for script := ""; ; prompt = "...> " {
		command.PrintErr(prompt)
		line, err := readInterruptibly(command.Context(), func() (string, error) { return input.ReadString('\n') })
		if err != nil {
			return "", err
		}
		script += line
		if _, isComplete := splitStatements(script); isComplete {
			return script, nil
		}
	}
}
