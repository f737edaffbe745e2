package main

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/server/client"
)

const streamCloseTimeout = 2 * time.Second

func newSQLCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "sql TENANT [SQL]",
		Short: "Run SQL on a tenant",
		Long: `Run SQL on a tenant: from the argument, from standard input, or at a prompt.

A script must be UTF-8, and stops at its first error. One of more than 100 statements
prints only its queries' rows and a summary. With --json the output is a list
with one result per statement, in which a blob is {"base64": "..."}.

The prompt has line editing, .tables and .schema. Ctrl-C cancels a statement, and ends its
transaction. The history is in bilberry/sql_history under $XDG_CACHE_HOME or ~/.cache.

With --txid or --timestamp it reads a past point, and cannot write. With --store it reads
the backup alone, needs no running node, and also takes id:ID as TENANT.`,
		Example: `  bilberry sql shop "SELECT count(*), bilberry_txid() FROM orders"
  bilberry sql shop --timeout 2h "CREATE INDEX orders_by_date ON orders(date)"
  bilberry sql shop --timestamp "10m ago" "SELECT * FROM orders WHERE id = 7"
  bilberry sql shop --store s3://backups/production --txid 1042 "SELECT count(*) FROM orders"
  bilberry sql shop < migration.sql
  bilberry sql shop`,
		Args:              checkArgumentCount,
		ValidArgsFunction: completeArgument,
		RunE:              runSQL,
	}
	command.Flags().Duration("timeout", 0, "time limit of each statement, such as 2h; needs the admin token (default: query_timeout)")
	addClusterFlags(command)
	addPointFlags(command)
	addStoreFlag(command)
	command.Flag("store").Usage = "read the backup at this store `URL` instead of a cluster"
	command.MarkFlagsMutuallyExclusive("store", "url")
	return command
}

func runSQL(command *cobra.Command, arguments []string) error {
	point, err := parsePointFlags(command)
	if err != nil {
		return err
	}
	if command.Flags().Changed("store") {
		database, err := openStoredDatabase(command, arguments[0], point)
		if err != nil {
			return err
		}
		local := client.New("http://localhost", "", client.Options{Transport: database})
		return errors.Join(runStream(command, local.OpenStream(arguments[0]), arguments), database.Close())
	}
	if err := validateNames(command, arguments); err != nil {
		return err
	}
	cluster, err := connectCluster(command)
	if err != nil {
		return err
	}
	if command.Flags().Changed("timeout") {
		timeout, _ := command.Flags().GetDuration("timeout") // It fails only for an undefined flag.
		cluster = cluster.WithQueryTimeout(timeout)
	}
	return runStream(command, cluster.OpenStream(client.FormatDatabaseName(arguments[0], point)), arguments)
}

func runStream(command *cobra.Command, stream *client.Stream, arguments []string) (err error) {
	switch {
	case len(arguments) == 2:
		err = runScript(command.Context(), command, stream, arguments[1])
	case isTerminal(command.InOrStdin()):
		err = runPrompt(command, stream, arguments[0])
	default:
		var script string
		if script, err = readStandardInput(command); err == nil {
			err = runScript(command.Context(), command, stream, script)
		}
	}
	if err == nil && stream.InTransaction() {
		err = newUsageError("the input ended inside a transaction, which is rolled back; end it with COMMIT")
	}
	closeStream(command.Context(), stream)
	return err
}

// closeStream releases the write lock of an open transaction, also after Ctrl-C.
func closeStream(ctx context.Context, stream *client.Stream) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), streamCloseTimeout)
	defer cancel()
	_ = stream.Close(ctx) // After a failure the stream expires.
}
