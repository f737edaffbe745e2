package main

import (
	"context"
	"regexp"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/timestamp"
	"bilberry.dev/bilberry/internal/server/client"
)

var staffTokenIDPattern = regexp.MustCompile(`^[A-Z2-7]{32}$`)

func newStaffTokenCommand() *cobra.Command {
	return newGroupCommand("staff-token", "Issue, list and revoke the named tokens of staff",
		newStaffTokenCreateCommand(), newStaffTokenListCommand(), newStaffTokenRevokeCommand())
}

func newStaffTokenCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create --name NAME --role ROLE",
		Short: "Issue a named, expiring token for the API, SQL and the console",
		Long: `Issue a named, expiring token for the API, SQL and the console. It needs the admin token.
The token goes to standard output and its id to standard error.

  viewer    reads states, commit counts, reports and the audit log, but no rows
  support   also reads rows, and forks, marks, restores and reverts
  admin     also writes with SQL, and creates, changes and deletes tenants and nodes`,
		Example: "  bilberry staff-token create --name ada --role support --expires-in 30d > ada.token",
		Args:    checkArgumentCount,
	}
	name := command.Flags().String("name", "", "the holder's `NAME` in the audit log")
	role := command.Flags().String("role", "", "viewer, support or admin")
	lifetime := command.Flags().String("expires-in", "90d", "`DURATION` such as 12h or 30d, at most 366d")
	setFlagCompletions(command, "name")
	setFlagCompletions(command, "expires-in")
	setFlagCompletions(command, "role", string(adminapi.RoleViewer), string(adminapi.RoleSupport), string(adminapi.RoleAdmin))
	command.MarkFlagsOneRequired("name")
	command.MarkFlagsOneRequired("role")
	return bindClusterAction(command, func(ctx context.Context, cluster *client.Client, _ []string) (commandOutput, error) {
		duration, err := timestamp.ParseRetention(*lifetime)
		if err != nil {
			return commandOutput{}, newUsageError("--expires-in is %q, %w", *lifetime, err)
		}
		token, err := cluster.CreateStaffToken(ctx, adminapi.StaffTokenRequest{Name: *name, Role: adminapi.Role(*role), ExpiresIn: duration.String()})
		if err == nil && !isJSONOutput(command) {
			command.PrintErrf("Token id %s for %s, role %s, expires: %s\n", token.ID, token.Name, token.Role, formatOptionalTime(&token.ExpiresAt, ""))
		}
		return newOutput(token, "%s\n", token.Token), err
	})
}

func newStaffTokenListCommand() *cobra.Command {
	return bindClusterAction(&cobra.Command{
		Use:     "list",
		Short:   "List the staff tokens that are neither revoked nor expired",
		Example: "  bilberry staff-token list",
		Args:    checkArgumentCount,
	}, func(ctx context.Context, cluster *client.Client, _ []string) (commandOutput, error) {
		list, err := cluster.ListStaffTokens(ctx)
		rows := [][]string{{"ID", "NAME", "ROLE", "CREATED", "EXPIRES"}}
		for _, token := range list.Tokens {
			rows = append(rows, []string{
				token.ID, token.Name, string(token.Role), formatOptionalTime(&token.CreatedAt, ""), formatOptionalTime(&token.ExpiresAt, ""),
			})
		}
		return commandOutput{value: list, text: formatTable(rows)}, err
	})
}

func newStaffTokenRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revoke [NAME_OR_ID]",
		Short: "Revoke one staff token, or all of one holder",
		Long: `Revoke one staff token, or all of one holder. That also ends their console sessions, and the tenant tokens
that were obtained through them. It takes 5 s, after which no node that reaches the store accepts them.`,
		Example: "  bilberry staff-token revoke ada\n  bilberry staff-token revoke --stdin < ada.token",
		Args:    checkArgumentCount,
	}
	var request adminapi.StaffRevokeRequest
	command.Flags().StringVar(&request.Name, "name", "", "revoke every token of the holder `NAME`")
	command.Flags().StringVar(&request.ID, "id", "", "revoke the token with this `ID`")
	command.Flags().BoolVar(&request.All, "all", false, "revoke every staff token")
	readsInput := command.Flags().Bool("stdin", false, "read the token to revoke from standard input")
	setFlagCompletions(command, "name")
	setFlagCompletions(command, "id")
	command.MarkFlagsMutuallyExclusive("name", "id", "stdin", "all")
	return bindClusterAction(command, func(ctx context.Context, cluster *client.Client, arguments []string) (commandOutput, error) {
		switch hasFlag := *readsInput || request != (adminapi.StaffRevokeRequest{}); {
		case hasFlag == (len(arguments) > 0):
			return commandOutput{}, newUsageError("expected exactly one of NAME_OR_ID, --name, --id, --stdin and --all")
		case *readsInput:
			text, err := readStandardInput(command)
			if err != nil {
				return commandOutput{}, err
			}
			request.Token = trimToken(text)
		case !hasFlag && staffTokenIDPattern.MatchString(arguments[0]):
			request.ID = arguments[0]
		case !hasFlag:
			request.Name = arguments[0]
		}
		result, err := cluster.RevokeStaffTokens(ctx, request)
		return newOutput(result, "Revoked: %s\n", result.Revoked), err
	})
}
