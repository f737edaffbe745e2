package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/client"
)

const completionTimeout = 2 * time.Second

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
	command.ValidArgsFunction = completeArgument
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

// completeArgument completes the TENANT, NODE and FILE placeholders of the command's usage line.
func completeArgument(command *cobra.Command, arguments []string, _ string) ([]string, cobra.ShellCompDirective) {
	placeholders := strings.Fields(command.Use)[1:]
	if len(arguments) >= len(placeholders) {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	if placeholders[len(arguments)] == "FILE" {
		return nil, cobra.ShellCompDirectiveDefault
	}
	return listCompletions(command, placeholders[len(arguments)]), cobra.ShellCompDirectiveNoFileComp
}

// listCompletions returns the names that it obtains before an error or the timeout.
func listCompletions(command *cobra.Command, placeholder string) (names []string) {
	cluster, err := connectCluster(command)
	if err != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(command.Context(), completionTimeout)
	defer cancel()
	switch placeholder {
	case "TENANT":
		tenants, _ := cluster.ListTenants(ctx, false)
		for _, tenant := range tenants {
			names = append(names, tenant.Name)
		}
	case "NODE":
		nodes, _ := cluster.ListNodes(ctx)
		for _, node := range nodes {
			names = append(names, node.ID)
		}
	}
	return names
}

// readStandardInput returns all of standard input without surrounding white space.
func readStandardInput(command *cobra.Command) (string, error) {
	return readInterruptibly(command.Context(), func() (string, error) {
		data, err := io.ReadAll(command.InOrStdin())
		return strings.TrimSpace(string(data)), err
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
		return "", ctx.Err()
	}
}
