package main

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"slices"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/client"
)

const (
	exitFailure     = 1
	exitInterrupted = 130
)

const exitCodeHelp = `Exit codes:
    0  success
    1  any other failure
    2  invalid arguments or request
    3  the tenant, node or operation does not exist
    4  the point is not backed up yet, has expired, was not captured, or is an uncertain timestamp
    5  a stored object is missing or corrupt
    6  temporarily unavailable; the command may be repeated
    7  the token is missing, invalid or insufficient
    8  the tenant or file already exists, the state conflicts, or a quota is exceeded
    9  a write may or may not have taken effect
  130  interrupted`

var exitCodes = map[failure.Code]int{
	failure.InvalidRequest: 2, failure.TooLarge: 2,
	failure.NotFound: 3, failure.TenantNotFound: 3,
	failure.NotBackedUp: 4, failure.PointExpired: 4, failure.TimestampUncertain: 4, failure.NotCaptured: 4,
	failure.ObjectMissing: 5, failure.ObjectCorrupt: 5,
	failure.Unavailable: 6, failure.RateLimited: 6, failure.BacklogFull: 6,
	failure.Unauthorized: 7, failure.Forbidden: 7,
	failure.TenantExists: 8, failure.Conflict: 8, failure.SourceFenced: 8, failure.SourceDiverged: 8, failure.QuotaExceeded: 8,
	failure.OutcomeUnknown: 9,
}

// newUsageError returns an error with exit code 2.
func newUsageError(format string, arguments ...any) error {
	return failure.Errorf(failure.InvalidRequest, format, arguments...)
}

// markUsageError gives err, which may be nil, exit code 2.
func markUsageError(err error) error {
	if err == nil {
		return nil
	}
	return newUsageError("%w", err)
}

// explainTLSError makes a usage error of a handshake with a node that would fail again if repeated.
func explainTLSError(err error) error {
	switch {
	case !errors.Is(err, client.ErrNotSent):
	case errors.As(err, new(*tls.CertificateVerificationError)):
		return newUsageError("%w; check the URL's host, or name the certificate authority with --ca-file or BILBERRY_TLS_CA_FILE", err)
	case errors.As(err, new(tls.RecordHeaderError)):
		return newUsageError("%w; the URL has https://, but that port does not serve TLS", err)
	}
	return err
}

// executeCommand runs root with arguments, prints any error and returns the exit code.
func executeCommand(ctx context.Context, root *cobra.Command, arguments []string) int {
	argumentsValid := false
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		argumentsValid = command.ValidateRequiredFlags() == nil && command.ValidateFlagGroups() == nil
		return checkLocationFlags(command)
	}
	addBuiltInCommands(root)
	root.SetArgs(arguments)
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	if err = explainTLSError(err); !argumentsValid {
		err = newUsageError("%w\nUsage: %s (see --help)", err, command.UseLine())
	}
	// Flag parsing stops at the first error, which may precede --json.
	if isJSONOutput(command) || slices.Contains(arguments, "--json") {
		_ = json.NewEncoder(root.ErrOrStderr()).Encode(failure.From(err))
	} else {
		root.PrintErrln("bilberry:", formatError(command, err))
	}
	// A signal is the normal end of a node, so an error of its shutdown keeps its own exit code.
	if ctx.Err() != nil && command.Name() != "node" || errors.Is(err, errPromptInterrupted) {
		return exitInterrupted
	}
	if exitCode, found := exitCodes[failure.CodeOf(err)]; found {
		return exitCode
	}
	return exitFailure
}

// newGroupCommand returns a command that only holds subcommands and fails on an unknown one.
func newGroupCommand(use, short string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs, RunE: printHelp}
	group.AddCommand(subcommands...)
	return group
}

func printHelp(command *cobra.Command, _ []string) error { return command.Help() }

// addBuiltInCommands adds cobra's completion and help commands, and makes them fail on an unknown argument.
func addBuiltInCommands(root *cobra.Command) {
	root.InitDefaultCompletionCmd()
	root.InitDefaultHelpCmd()
	for _, command := range root.Commands() {
		switch command.Name() {
		case "completion":
			command.RunE = printHelp
		case "help":
			command.Args = func(_ *cobra.Command, arguments []string) error {
				topic, remaining, _ := root.Find(arguments)
				return cobra.NoArgs(topic, remaining)
			}
		}
	}
}
