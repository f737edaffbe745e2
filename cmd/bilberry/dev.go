package main

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/base/timestamp"
	"bilberry.dev/bilberry/internal/server/console"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/devcluster/storechange"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

const (
	defaultDevPort      = 8001
	maxListedChildCount = 8
)

func newDevCommand() *cobra.Command {
	var options devcluster.Options
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a local cluster and its object store in the foreground",
		Long: `Run a local cluster and its object store in the foreground, as separate processes on loopback.

DIR/cluster.json describes the cluster once it accepts writes. Running dev again with the same
directory reopens the cluster with its data and earlier flags; --set KEY= removes an override.
A child that exits is not restarted. BILBERRY_TOKEN_KEYS replaces the generated token key.`,
		Example: `  bilberry dev
  bilberry dev --mirror
  bilberry dev --nodes 1 --port 0 --store-profile none --set retention=1h`,
		Args: checkArgumentCount,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := completeDevOptions(command, &options); err != nil {
				return err
			}
			return runDevCluster(command, options)
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.NodeCount, "nodes", devcluster.DefaultNodeCount, "number of nodes; with fewer than 3 the log is not replicated")
	flags.StringVar(&options.Directory, "dir", getDevDirectory(), "directory of the cluster's data, configuration and logs")
	flags.IntVar(&options.Port, "port", defaultDevPort, "first of the consecutive ports of the nodes and the emulator; 0 picks free ports")
	flags.StringVar(&options.StoreProfile, "store-profile", emulator.ProfileS3, "latency and limits of the emulator: s3 or none")
	flags.IntVar(&options.StoreShardCount, "store-shards", 1, "number of emulator processes")
	flags.StringVar(&options.StoreURL, "store", "", "URL of an external store to use instead of the emulator, with standard AWS credentials")
	options.HasMirror = flags.Bool("mirror", false, "also run a second emulator, and a mirror of the store in it")
	addSettingsFlag(flags, &options.Settings)
	setFlagCompletions(command, "store-profile", emulator.ProfileS3, emulator.ProfileNone)
	command.MarkFlagsMutuallyExclusive("store", "store-profile")
	return command
}

func completeDevOptions(command *cobra.Command, options *devcluster.Options) (err error) {
	if options.NodeCount < 1 || options.StoreShardCount < 1 {
		return newUsageError("--nodes and --store-shards must be at least 1")
	}
	// A node refuses the ambiguous unit. Short retentions are common in a local cluster, so it is only spelled out.
	if _, err := timestamp.ParseRetention(options.Settings["retention"]); errors.Is(err, timestamp.ErrMinutesOrMonths) {
		if period, err := time.ParseDuration(options.Settings["retention"]); err == nil {
			printNotice(command, "bilberry: warning: retention is %g minutes; write d for days", period.Minutes())
			options.Settings["retention"] = period.String()
		}
	}
	// Zero values make a reopened cluster keep its configuration.
	clearUnlessSet(command, "nodes", &options.NodeCount)
	clearUnlessSet(command, "store-profile", &options.StoreProfile)
	clearUnlessSet(command, "store-shards", &options.StoreShardCount)
	clearUnlessSet(command, "mirror", &options.HasMirror)
	if devcluster.Exists(options.Directory) {
		clearUnlessSet(command, "port", &options.Port)
	}
	// Temporary credentials expire, so the nodes inherit them instead of having them saved.
	if os.Getenv("AWS_SESSION_TOKEN") == "" {
		options.StoreCredentials = getEnvironmentCredentials()
	}
	// A cluster that is recovered from the mirror of the running one needs no credentials in the environment.
	if dev, _ := devcluster.ReadInfo(getDevDirectory()); dev.Mirror != nil && options.StoreURL == dev.Mirror.Store.URL {
		options.StoreCredentials = dev.Mirror.Store.Credentials
	}
	// A recovered cluster needs the keys of the original's tokens.
	if keys, isSet := os.LookupEnv("BILBERRY_TOKEN_KEYS"); isSet {
		options.Environment = []string{"BILBERRY_TOKEN_KEYS=" + keys}
	}
	options.Binary, err = os.Executable()
	return err
}

func clearUnlessSet[T any](command *cobra.Command, flagName string, value *T) {
	if !command.Flags().Changed(flagName) {
		var zero T
		*value = zero
	}
}

func runDevCluster(command *cobra.Command, options devcluster.Options) error {
	options.StoreChanges = storechange.Handler{}
	options.OnExit = func(process *devcluster.Process, err error) {
		command.PrintErrf("%v; its log is %s\n", err, process.LogPath)
	}
	cluster, err := devcluster.Start(command.Context(), options)
	if err != nil {
		return err
	}
	rows := [][]string{{"  console", cluster.Nodes[0].URL + console.Path}, {"  store", cluster.Info.Store.URL}}
	if cluster.Mirror != nil {
		rows = append(rows, []string{"  mirror", cluster.Info.Mirror.Store.URL})
	}
	for _, node := range cluster.Nodes[:min(len(cluster.Nodes), maxListedChildCount)] {
		rows = append(rows, []string{"  " + node.ID, node.URL})
	}
	infoPath := filepath.Join(cluster.Directory, "cluster.json")
	err = printResult(command, map[string]string{"cluster_file": infoPath},
		"The cluster is ready. Press Ctrl-C to stop it.\n%sAll addresses and the admin token are in %s.\n", formatTable(rows), infoPath)
	if err == nil {
		<-command.Context().Done()
	}
	return errors.Join(err, cluster.Stop())
}
