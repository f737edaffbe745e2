package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/server/agent"
)

// followFlags are those of `tenant import --follow`.
type followFlags struct {
	isSet          bool
	spoolDirectory string
}

func addFollowFlags(command *cobra.Command) *followFlags {
	var flags followFlags
	command.Flags().BoolVar(&flags.isSet, "follow", false, "copy a database that is in use, and keep up with it until a cutover")
	command.Flags().StringVar(&flags.spoolDirectory, "spool-directory", "",
		"`DIR` in which --follow keeps commits until they are published (default: in the user's cache directory)")
	command.MarkFlagsMutuallyExclusive("follow", "dry-run")
	command.MarkFlagsMutuallyExclusive("follow", "allow")
	cobra.CheckErr(command.MarkFlagDirname("spool-directory"))
	return &flags
}

func (f *followFlags) getSpoolDirectory(name, path string) (string, error) {
	if f.spoolDirectory != "" {
		return f.spoolDirectory, nil
	}
	cache, cacheErr := os.UserCacheDir()
	absolutePath, pathErr := filepath.Abs(path)
	if err := errors.Join(cacheErr, pathErr); err != nil {
		return "", newUsageError("%w; pass --spool-directory", err)
	}
	return filepath.Join(cache, "bilberry", "follow", chain.HashBytes([]byte(name+"/"+absolutePath)).String()), nil
}

func (f *followFlags) followFile(ctx context.Context, command *cobra.Command, name, path string) (_ commandOutput, err error) {
	if !f.isSet {
		return commandOutput{}, newUsageError("--spool-directory needs --follow")
	} else if path == "-" {
		return commandOutput{}, newUsageError("--follow needs the path of a database, not standard input")
	} else if _, err = os.Stat(path); err != nil {
		return commandOutput{}, markUsageError(err)
	}
	// A migration must not stop the application, so a full spool ends in a resync.
	options := agent.Options{OnSpoolFull: agent.Resync, OnProgress: func(completedBytes, totalBytes int64) {
		progress.Report(ctx, "copying", completedBytes, totalBytes)
	}}
	if options.SpoolDirectory, err = f.getSpoolDirectory(name, path); err != nil {
		return commandOutput{}, err
	}
	running, err := newAgent(command, options)
	if err != nil {
		return commandOutput{}, err
	}
	defer func() { err = errors.Join(err, running.Close()) }()
	printNotice(command, "Following %s until `bilberry tenant cutover %s --force`.", path, name)
	isCutOver, err := running.FollowFile(ctx, name, path)
	if err != nil {
		return commandOutput{}, err
	} else if !isCutOver {
		return commandOutput{}, errors.New("interrupted; the same command resumes")
	}
	result := map[string]any{"name": name, "cut_over": true}
	return newOutput(result, "Cut over: %s is writable, and %s is read-only.\n", name, path), nil
}
