package main

import (
	"encoding/json"
	"fmt"
	"os"
	"runtime/debug"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/tools/emulator"
)

// The emulator's live heap is so small that the default garbage collection
// frequency limits its request rate. See journal/emulator-storage.md.
const (
	emulatorGCPercent       = 1000
	emulatorSoftMemoryLimit = 2 << 30
)

func newEmulatorCommand() *cobra.Command {
	var options emulator.Options
	var credentialsPath string
	command := &cobra.Command{
		Use:   "emulator",
		Short: "Run an S3-compatible server with fault injection",
		Long: `Run an S3-compatible server with fault injection, for development and tests.

It accepts the access key in --credentials-file, or else the one in AWS_ACCESS_KEY_ID and
AWS_SECRET_ACCESS_KEY. With neither it accepts any key and listens only on loopback.`,
		Example: `  bilberry emulator --dir /tmp/store --profile none
  curl -X PUT 127.0.0.1:9000/_emulator/faults -d '{"rules": [{"fault": "unavailable"}]}'`,
		Args: checkArgumentCount,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.Credentials, err = readEmulatorCredentials(credentialsPath); err != nil {
				return markUsageError(err)
			}
			debug.SetGCPercent(emulatorGCPercent)
			debug.SetMemoryLimit(emulatorSoftMemoryLimit)
			server, err := emulator.Start(options)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.ErrOrStderr(), "The emulator serves %s at %s with profile %s.\n", options.Directory, server.Endpoint(), options.Profile)
			<-command.Context().Done()
			return server.Close()
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "dir", ".bilberry/emulator", "directory of the stored objects")
	flags.StringVar(&options.Listen, "listen", "127.0.0.1:9000", "TCP address")
	flags.StringVar(&options.Profile, "profile", emulator.ProfileS3, "latency and limits: s3 or none")
	flags.StringVar(&credentialsPath, "credentials-file", "", "JSON file with access_key_id and secret_access_key")
	flags.IntVar(&options.PartitionDepth, "partition-depth", 1, "leading key elements that share S3's request limits (0: all but the last)")
	flags.IntVar(&options.ShardCount, "shard-count", 1, "number of emulators in the store URL, each of which enforces its share of the request limits")
	flags.BoolVar(&options.Sync, "sync", false, "fsync each write, so that objects survive power loss")
	setFlagCompletions(command, "profile", emulator.ProfileS3, emulator.ProfileNone)
	return command
}

func readEmulatorCredentials(path string) (emulator.Credentials, error) {
	if path == "" {
		return getEnvironmentCredentials(), nil
	}
	var credentials emulator.Credentials
	content, err := os.ReadFile(path)
	if err != nil {
		return credentials, err
	}
	if json.Unmarshal(content, &credentials) != nil || credentials.AccessKeyID == "" {
		return credentials, fmt.Errorf("%s must be a JSON object with access_key_id and secret_access_key", path)
	}
	return credentials, nil
}

func getEnvironmentCredentials() emulator.Credentials {
	return emulator.Credentials{AccessKeyID: os.Getenv("AWS_ACCESS_KEY_ID"), SecretAccessKey: os.Getenv("AWS_SECRET_ACCESS_KEY")}
}
