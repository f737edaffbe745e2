package main

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/server/client"
)

const namePrefixFlag = "name-prefix"

// createToken issues an agent token or a tenant token, according to request.
func createToken(
	ctx context.Context, command *cobra.Command, cluster *client.Client, arguments []string, request adminapi.TokenRequest,
) (adminapi.Token, error) {
	prefix, isAgent := command.Flags().Lookup(namePrefixFlag), request.Access == adminapi.AccessAgent
	switch {
	case isAgent && len(arguments) > 0:
		return adminapi.Token{}, newUsageError("an agent token has no TENANT; pass --name-prefix instead")
	case isAgent && !prefix.Changed:
		return adminapi.Token{}, newUsageError("--access agent needs --name-prefix; pass --name-prefix '' to allow every name")
	case isAgent:
		return cluster.CreateAgentToken(ctx, adminapi.AgentTokenRequest{NamePrefix: prefix.Value.String(), ExpiresIn: request.ExpiresIn})
	case prefix.Changed:
		return adminapi.Token{}, newUsageError("--name-prefix applies only to --access agent")
	case len(arguments) == 0:
		return adminapi.Token{}, newUsageError("missing argument TENANT")
	}
	return cluster.CreateToken(ctx, arguments[0], request)
}

func revokeAgentTokens(ctx context.Context, cluster *client.Client, request adminapi.RevokeRequest, isAgentStated bool) (commandOutput, error) {
	if request.All && !isAgentStated {
		return commandOutput{}, newUsageError("missing argument TENANT; to revoke every agent token, add --agent")
	}
	result, err := cluster.RevokeAgentTokens(ctx, request)
	return newOutput(result, "Revoked: %s\n", result.Revoked), err
}

func newTokenListCommand() *cobra.Command {
	return bindClusterAction(&cobra.Command{
		Use:     "list",
		Short:   "List the agent tokens; those of tenants are not recorded",
		Example: "  bilberry token list",
		Args:    checkArgumentCount,
	}, func(ctx context.Context, cluster *client.Client, _ []string) (commandOutput, error) {
		list, err := cluster.ListAgentTokens(ctx)
		rows := [][]string{{"ID", "NAME PREFIX", "CREATED", "EXPIRES"}}
		for _, token := range list.Tokens {
			rows = append(rows, []string{
				token.ID, cmp.Or(token.NamePrefix, "(any name)"), formatOptionalTime(&token.CreatedAt, ""), formatOptionalTime(token.ExpiresAt, "never"),
			})
		}
		return commandOutput{value: list, text: formatTable(rows)}, err
	})
}
