// Command bilberry is the node, the operator CLI and the test tools of Bilberry backup.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// commandConstructors holds the top-level commands. Each command's file registers it in init.
var commandConstructors []func() *cobra.Command

func registerCommand(constructor func() *cobra.Command) {
	commandConstructors = append(commandConstructors, constructor)
}

func main() {
	root := &cobra.Command{Use: "bilberry", SilenceUsage: true, SilenceErrors: true}
	for _, constructor := range commandConstructors {
		root.AddCommand(constructor())
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "bilberry:", err)
		os.Exit(1)
	}
}
