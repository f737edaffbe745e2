package main

import (
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

// version is set by release builds with -ldflags "-X main.version=...".
var version string

func getVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && version == "" {
		return info.Main.Version
	}
	return version
}

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "version",
		Short:   "Print the version",
		Example: "  bilberry version --json",
		Args:    checkArgumentCount,
		RunE: func(command *cobra.Command, _ []string) error {
			platform := runtime.GOOS + "/" + runtime.GOARCH
			result := map[string]string{"version": getVersion(), "go_version": runtime.Version(), "platform": platform}
			return printResult(command, result, "bilberry %s (%s, %s)\n", getVersion(), runtime.Version(), platform)
		},
	}
}
