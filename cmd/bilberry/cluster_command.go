package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/server/client"
)

// commandOutput is the result of a command, as a value for --json and as text.
type commandOutput struct {
	value any
	text  string
	// finding makes the command fail after its result is printed.
	finding error
}

func newOutput(value any, format string, arguments ...any) commandOutput {
	return commandOutput{value: value, text: fmt.Sprintf(format, arguments...)}
}

// clusterAction is the body of a command that calls a cluster. With an error, its output is ignored.
type clusterAction func(ctx context.Context, cluster *client.Client, arguments []string) (commandOutput, error)

// bindClusterAction gives command the connection flags, a progress bar and completion, and makes it run action.
func bindClusterAction(command *cobra.Command, action clusterAction) *cobra.Command {
	addClusterFlags(command)
	command.ValidArgsFunction, command.PreRunE = completeArgument, validateNames
	command.RunE = func(command *cobra.Command, arguments []string) error {
		cluster, err := connectCluster(command)
		if err != nil {
			return err
		}
		ctx, stopProgressBar := startProgressBar(command)
		output, err := action(ctx, cluster, arguments)
		stopProgressBar()
		if err != nil {
			return err
		}
		return errors.Join(printResult(command, output.value, "%s", output.text), output.finding)
	}
	return command
}

func readStandardInput(command *cobra.Command) (string, error) {
	return readInterruptibly(command.Context(), func() (string, error) {
		data, err := io.ReadAll(command.InOrStdin())
		return string(data), err
	})
}

// readInterruptibly returns when ctx ends even though read blocks, so that Ctrl-C works at a prompt.
func readInterruptibly(ctx context.Context, read func() (string, error)) (string, error) {
	var text string
	done := make(chan error, 1)
	go func() {
		var err error
		text, err = read()
		done <- err
	}()
	select {
	case err := <-done:
		return text, err
	case <-ctx.Done():
		return "", context.Cause(ctx)
	}
}
