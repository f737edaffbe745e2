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
		Short: "Back up every commit of SQLite databases, and query, fork or restore any point",
		Long: "Back up every commit of SQLite databases, and query, fork or restore any point.\n" +
			"A cluster hosts a database, or an agent follows an application's file.\n\n" + exitCodeHelp,
		Example: `  bilberry dev
  bilberry tenant create shop
  bilberry sql shop "CREATE TABLE orders (id INTEGER PRIMARY KEY, total)"
  bilberry tenant fork shop shop-before --txid 1
  bilberry agent --directory /srv/tenants --spool-directory /var/lib/bilberry-agent`,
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
