package main

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/timestamp"
	"bilberry.dev/bilberry/internal/server/client"
)

func newTokenCommand() *cobra.Command {
	return newGroupCommand("token", "Issue and revoke the tokens of tenants and agents", newTokenCreateCommand(), newTokenListCommand(), newTokenRevokeCommand())
}

func newTokenCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "create [TENANT]",
		Short:   "Issue a token for one tenant, or for an agent",
		Long:    "Issue a token for one tenant, or for an agent. The token goes to standard output and its id to standard error.",
		Example: "  bilberry token create shop --access read_write --expires-in 720h > shop.token\n  bilberry token create --access agent --name-prefix server17- > agent.token",
		Args:    checkArgumentCount,
	}
	access := command.Flags().String("access", string(adminapi.AccessReadOnly),
		"read_only, read_write, owner (also status, restore and forks), or agent (only creates and feeds followed tenants)")
	command.Flags().String(namePrefixFlag, "", "with --access agent, the `PREFIX` of the names of its tenants")
	setFlagCompletions(command, "access", string(adminapi.AccessReadOnly), string(adminapi.AccessReadWrite),
		string(adminapi.AccessOwner), string(adminapi.AccessAgent))
	lifetime := command.Flags().String("expires-in", "", "`DURATION` such as 90m or 30d (default: no expiry)")
	setFlagCompletions(command, "expires-in")
	return bindClusterAction(command, func(ctx context.Context, cluster *client.Client, arguments []string) (commandOutput, error) {
		request := adminapi.TokenRequest{Access: adminapi.Access(strings.ReplaceAll(*access, "-", "_"))}
		if command.Flags().Changed("expires-in") {
			duration, err := timestamp.ParseDuration(*lifetime)
			if err != nil {
				return commandOutput{}, newUsageError("--expires-in is %q, %w", *lifetime, err)
			}
			request.ExpiresIn = duration.String()
		}
		token, err := createToken(ctx, command, cluster, arguments, request)
		if err == nil && !isJSONOutput(command) {
			command.PrintErrf("Token id %s, %s access, expires: %s\n", token.ID, token.Access, formatOptionalTime(token.ExpiresAt, "never"))
		}
		return newOutput(token, "%s\n", token.Token), err
	})
}

func newTokenRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revoke [TENANT] (--id ID | --stdin | --all)",
		Short: "Revoke one token of a tenant, or all of them",
		Long: `Revoke one token of a tenant, or all of them. Without TENANT, the same for agent tokens.

Issued ids are not stored, so --id also succeeds for a mistyped id or another tenant's, and
the intended token then stays valid. --stdin checks that the token belongs to the tenant.`,
		Example: `  bilberry token revoke shop --id 4ZP7QK2M5XH3TJ6WBN7RYC2DLF
  bilberry token revoke shop --stdin < shop.token
  bilberry token revoke shop --all
  bilberry token revoke --stdin < agent.token`,
		Args: checkArgumentCount,
	}
	var request adminapi.RevokeRequest
	command.Flags().StringVar(&request.ID, "id", "", "the `ID` printed when the token was issued")
	command.Flags().BoolVar(&request.All, "all", false, "revoke every token issued so far")
	readsInput := command.Flags().Bool("stdin", false, "read the token to revoke from standard input")
	isAgentStated := command.Flags().Bool("agent", false, "with --all and without TENANT, revoke every agent token")
	command.MarkFlagsOneRequired("id", "stdin", "all")
	command.MarkFlagsMutuallyExclusive("id", "stdin", "all")
	return bindClusterAction(command, func(ctx context.Context, cluster *client.Client, arguments []string) (_ commandOutput, err error) {
		if *readsInput {
			if request.Token, err = readStandardInput(command); err != nil {
				return commandOutput{}, err
			}
			request.Token = trimToken(request.Token)
		}
		if len(arguments) == 0 {
			return revokeAgentTokens(ctx, cluster, request, *isAgentStated)
		} else if *isAgentStated {
			return commandOutput{}, newUsageError("an agent token has no TENANT; omit that or --agent")
		}
		result, err := cluster.RevokeTokens(ctx, arguments[0], request)
		if request.ID != "" {
			return newOutput(result, "Token id %s is now refused for tenant %s.\nThe id is not checked against issued tokens; --stdin checks the token itself.\n",
				result.Revoked, arguments[0]), err
		}
		return newOutput(result, "Revoked: %s\n", result.Revoked), err
	})
}
