package main

import (
	"errors"
	"log/slog"
	"os"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/server/agent"
)

// maxAgentCoreCount applies unless GOMAXPROCS is set. The agent's steps are short, so with more cores
// the scheduler's search for work costs more than it gains: see journal/agent-benchmark.md.
const maxAgentCoreCount = 4

// sizeFlag is a positive number of bytes.
type sizeFlag struct{ byteCount *int64 }

func (f sizeFlag) String() string { return formatBytes(*f.byteCount) }

func (sizeFlag) Type() string { return "SIZE" }

func (f sizeFlag) Set(text string) (err error) {
	if *f.byteCount, err = config.ParseByteCount(text); err != nil || *f.byteCount == 0 {
		return errors.New("expected a positive size such as 500MB")
	}
	return nil
}

func newAgentCommand() *cobra.Command {
	var directory agent.Directory
	var listen string
	options := agent.Options{
		MaxSpoolBytes: agent.DefaultMaxSpoolBytes, MaxWALBytes: agent.DefaultMaxWALBytes, WriteLockWALBytes: agent.DefaultWriteLockWALBytes,
	}
	command := &cobra.Command{
		Use:   "agent --directory DIR --spool-directory DIR",
		Short: "Back up the SQLite files of an application, where they are",
		Long: `Back up the SQLite files of an application, where they are.

Each matching file, which must be in WAL mode, feeds a read-only tenant that has the file's name without its extension,
after --name-prefix. With an agent token, that must start with the token's prefix.
Every commit becomes a txid. The application needs no change, and files may come and go. A file that cannot be
followed is logged with the cause, and tried again. Run the agent as the application's user.`,
		Example: `  bilberry agent --directory /srv/tenants --pattern '*.db' --spool-directory /var/lib/bilberry-agent`,
		Args:    checkArgumentCount,
		RunE:    func(command *cobra.Command, _ []string) error { return runAgent(command, options, directory, listen) },
	}
	flags := command.Flags()
	flags.StringVar(&directory.Path, "directory", "", "`DIR` that holds the databases")
	flags.StringVar(&directory.Pattern, "pattern", "*.db", "`GLOB` for their file names")
	flags.StringVar(&directory.NamePrefix, "name-prefix", "", "start each tenant's name with `PREFIX`")
	flags.StringVar(&options.SpoolDirectory, "spool-directory", "", "`DIR` that keeps commits until they are published")
	flags.Var(sizeFlag{&options.MaxSpoolBytes}, "max-spool-bytes", "limit of the spool")
	flags.Var(sizeFlag{&options.MaxWALBytes}, "max-wal-bytes", "limit of each WAL while the spool is full")
	flags.StringVar((*string)(&options.OnSpoolFull), "on-spool-full", string(agent.RefuseWrites),
		"`ACTION` at both limits: refuse_writes, or resync, which leaves a period uncaptured")
	flags.Var(sizeFlag{&options.WriteLockWALBytes}, "write-lock-wal-bytes", "growth after which the agent briefly takes the write lock to let a WAL restart")
	flags.DurationVar(&options.AuditInterval, "audit-interval", agent.DefaultAuditInterval, "time between two comparisons of every page of a file")
	flags.StringVar(&listen, "listen", "", "serve /metrics at `HOST:PORT`")
	for _, name := range []string{"pattern", "name-prefix", "max-spool-bytes", "max-wal-bytes", "write-lock-wal-bytes", "audit-interval", "listen"} {
		setFlagCompletions(command, name)
	}
	setFlagCompletions(command, "on-spool-full", string(agent.RefuseWrites), string(agent.Resync))
	for _, name := range []string{"directory", "spool-directory"} {
		cobra.CheckErr(errors.Join(command.MarkFlagRequired(name), command.MarkFlagDirname(name)))
	}
	addClusterFlags(command)
	return command
}

func runAgent(command *cobra.Command, options agent.Options, directory agent.Directory, listen string) (err error) {
	if options.OnSpoolFull != agent.RefuseWrites && options.OnSpoolFull != agent.Resync {
		return newUsageError("--on-spool-full is %q, expected %s or %s", options.OnSpoolFull, agent.RefuseWrites, agent.Resync)
	} else if options.AuditInterval < time.Second {
		return newUsageError("--audit-interval is %s, expected at least 1s", options.AuditInterval)
	}
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), maxAgentCoreCount))
	}
	running, err := newAgent(command, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, running.Close()) }()
	if listen != "" {
		server, err := serveMetrics(command.Context(), listen, running.NewMetricsHandler())
		if err != nil {
			return err
		}
		defer server.Close()
	}
	go notifyWatchdog(command.Context(), func() { running.GetStatus() })
	return running.FollowDirectory(command.Context(), directory)
}

func newAgent(command *cobra.Command, options agent.Options) (*agent.Agent, error) {
	nodes, err := connectNodes(command, false)
	if err != nil {
		return nil, err
	}
	for _, node := range nodes {
		options.Nodes = append(options.Nodes, node)
	}
	if options.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil)); isJSONOutput(command) {
		options.Logger = slog.New(slog.NewJSONHandler(command.ErrOrStderr(), nil))
	}
	return agent.New(options)
}
