package main

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"runtime"
	"syscall"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/server/node"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

func init() {
	if len(os.Args) > 1 && os.Args[1] == "node" {
		resource.ReduceMonitorWakeups()
	}
}

// heapSampleBytes is the interval of the heap profile. At Go's default, most buffers of a large transaction are sampled.
const heapSampleBytes = 4 << 20

func newNodeCommand() *cobra.Command {
	var configPath string
	var overrides []string
	command := &cobra.Command{
		Use:   "node",
		Short: "Run a node, or manage the nodes of a cluster",
		Long:  "Run a node. On SIGINT or SIGTERM it publishes the tail of its log and exits. It ignores SIGHUP.",
		Example: `  bilberry node --config /etc/bilberry/node.yaml
  bilberry node --config node.yaml --set retention=168h`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			signal.Ignore(syscall.SIGHUP) // Log rotation and a closed terminal send it.
			settings, err := config.Load(configPath, overrides)
			if err != nil {
				return markUsageError(err)
			}
			handler := slog.NewTextHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: settings.LogLevel})
			slog.SetDefault(slog.New(handler).With("node", settings.NodeID))
			repeatedStop, stopWatching := watchRepeatedSignal(command.Context())
			defer stopWatching()
			machine := resource.Capacities{}.ApplyDefaults()
			runtime.MemProfileRate = heapSampleBytes
			go resource.LimitRuntimeMemory(command.Context(), machine.MemoryBytes, engine.GetMappedHeapBytes)
			go resource.AdjustProcessors(command.Context(), machine.CPUs, engine.CountNonPreemptibleStatements, runtime.GOMAXPROCS)
			return node.Run(command.Context(), settings, getVersion(), node.Environment{Capacities: machine, RepeatedStop: repeatedStop})
		},
	}
	command.Flags().StringVar(&configPath, "config", "", "YAML `FILE` with the node's settings")
	command.Flags().StringArrayVar(&overrides, "set", nil, "override one setting, as `KEY=VALUE`")
	command.AddCommand(newNodeSubcommands()...)
	return command
}

// watchRepeatedSignal returns a channel that the first SIGINT or SIGTERM after the end of ctx closes.
func watchRepeatedSignal(ctx context.Context) (_ <-chan struct{}, stop func()) {
	watching, stop := context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() {
		defer stop()
		signaled, stopSignals := signal.NotifyContext(watching, os.Interrupt, syscall.SIGTERM)
		defer stopSignals()
		<-signaled.Done()
	})
	return watching.Done(), stop
}
