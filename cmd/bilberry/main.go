// Command bilberry is the node, the operator CLI and the test tools of Bilberry backup.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "bilberry",
		Short: "Host SQLite databases with continuous backup, point-in-time restore and forks",
		Long:  "Host SQLite databases with continuous backup, point-in-time restore and forks.\n\n" + exitCodeHelp,
		Example: `  bilberry dev
  bilberry tenant create shop
  bilberry sql shop "CREATE TABLE orders (id INTEGER PRIMARY KEY, total)"
  bilberry tenant fork shop shop-before --timestamp "10m ago"`,
		Version:       getVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.PersistentFlags().Bool("json", false, "print results and errors as JSON")
	root.AddCommand(
		newAgentCommand(), newAuditCommand(), newBenchCommand(), newCheckCommand(), newClusterCommand(), newDevCommand(), newDoctorCommand(), newEmulatorCommand(),
		newFleetCommand(), newInspectCommand(), newNodeCommand(), newRestoreCommand(), newSQLCommand(), newStoreCommand(), newTenantCommand(),
		newStaffTokenCommand(), newTokenCommand(), newReportCommand(), newUsageCommand(), newVerifyCommand(), newVersionCommand(),
	)
	return root
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	exitCode := executeCommand(ctx, newRootCommand(), os.Args[1:])
	stop()
	os.Exit(exitCode)
}
