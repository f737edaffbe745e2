package main

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/literal"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/tools/devcluster"
)

const devNodeTimeout = time.Second

// nodeRoutePattern matches a node's own routes. Any other path may be the prefix of a reverse proxy.
var nodeRoutePattern = regexp.MustCompile(`^/(console|db|v1)(/|$)`)

// addClusterFlags adds the flags that connectCluster reads. No flag takes a
// token, because other users of the machine can read a process's arguments.
func addClusterFlags(command *cobra.Command) {
	command.Flags().String("url", "", "`URL` of any node (default: $BILBERRY_URL, or the dev cluster)")
	command.Flags().String("token-file", "", "`FILE` that holds the token (default: $BILBERRY_TOKEN_FILE, or the token in $BILBERRY_TOKEN)")
	command.Flags().String("ca-file", "", "PEM `FILE` of trusted certificates (default: $BILBERRY_TLS_CA_FILE, or the system's)")
	command.Flags().Bool("allow-plaintext", false, "allow an http:// URL beyond loopback")
	setFlagCompletions(command, "url")
}

// getFlagOrVariable returns the flag's value if it was given, and else the environment variable's.
func getFlagOrVariable(command *cobra.Command, flagName, variableName string) string {
	return cmp.Or(command.Flag(flagName).Value.String(), strings.TrimSpace(os.Getenv(variableName)))
}

func getDevDirectory() string {
	return cmp.Or(strings.TrimSpace(os.Getenv("BILBERRY_DEV_DIR")), devcluster.DefaultDirectory)
}

// readDevCluster returns the running dev cluster, which is the default for a flag and its variable.
// The error says why it cannot be the default.
func readDevCluster(flagName, variableName string) (devcluster.Info, error) {
	info, err := devcluster.ReadInfo(getDevDirectory())
	if value, isSet := os.LookupEnv(variableName); isSet && strings.TrimSpace(value) == "" {
		return info, newUsageError("%s is empty; give it a value, or unset it to use the dev cluster", variableName)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return info, newUsageError("no dev cluster runs in %s; start one with `bilberry dev`, or pass --%s or set %s",
			getDevDirectory(), flagName, variableName)
	}
	return info, err
}

// connectCluster returns a client for the cluster that the flags, the environment or the dev directory name.
func connectCluster(command *cobra.Command) (*client.Client, error) {
	nodes, err := connectNodes(command, true)
	if err != nil {
		return nil, err
	}
	// Any node of a dev cluster may have been stopped.
	for len(nodes) > 1 && !isNodeReady(command.Context(), nodes[0]) {
		nodes = nodes[1:]
	}
	return nodes[0], nil
}

// connectNodes returns one client, or one for each node of the dev cluster.
func connectNodes(command *cobra.Command, pollsOperations bool) (nodes []*client.Client, _ error) {
	nodeURLs, token, err := findCluster(command)
	if err != nil {
		return nil, err
	}
	tlsConfig, err := config.LoadClientTLS(getFlagOrVariable(command, "ca-file", "BILBERRY_TLS_CA_FILE"))
	if err != nil {
		return nil, markUsageError(err)
	}
	options := client.Options{Transport: client.NewTransport(tlsConfig), PollOperations: pollsOperations}
	for _, nodeURL := range nodeURLs {
		nodes = append(nodes, client.New(nodeURL, token, options))
	}
	return nodes, nil
}

func isNodeReady(ctx context.Context, node *client.Client) bool {
	ctx, cancel := context.WithTimeout(ctx, devNodeTimeout)
	defer cancel()
	health, err := node.GetHealth(ctx)
	return err == nil && health.Ready
}

func findCluster(command *cobra.Command) (nodeURLs []string, token string, err error) {
	if token, err = readToken(command); err != nil {
		return nil, "", err
	}
	dev, devError := readDevCluster("url", "BILBERRY_URL")
	for _, node := range dev.Nodes {
		nodeURLs = append(nodeURLs, node.URL)
	}
	nodeURL := getFlagOrVariable(command, "url", "BILBERRY_URL")
	nodeURL = cmp.Or(strings.TrimSuffix(nodeURL, "/"), nodeURL) // A lone slash is invalid, not absent.
	if nodeURL == "" || slices.Contains(nodeURLs, nodeURL) {
		token = cmp.Or(token, dev.AdminToken)
	}
	if nodeURL == "" {
		return nodeURLs, token, devError
	}
	if err = validateNodeURL(command, nodeURL); err == nil && token == "" {
		err = failure.Errorf(failure.Unauthorized, "no token for %s; set BILBERRY_TOKEN or pass --token-file", nodeURL)
	}
	return []string{nodeURL}, token, err
}

func readToken(command *cobra.Command) (string, error) {
	path := command.Flag("token-file").Value.String()
	if path == "" {
		text, err := config.ReadSecretVariable("BILBERRY_TOKEN")
		if err != nil {
			return "", markUsageError(err)
		}
		return parseToken("BILBERRY_TOKEN", text)
	}
	content, err := os.ReadFile(path)
	// The error omits a path that may be the token.
	if errors.Is(err, fs.ErrNotExist) && len(path) >= config.MinSecretLength && !strings.Contains(path, "/") {
		return "", newUsageError("--token-file names no existing file; it takes a path, and BILBERRY_TOKEN the token itself")
	} else if err != nil {
		return "", markUsageError(err)
	}
	token, err := parseToken("the token in "+path, string(content))
	if err == nil && token == "" {
		err = newUsageError("--token-file %s is empty", path)
	}
	return token, err
}

// trimToken removes a byte order mark and surrounding white space.
func trimToken(text string) string { return strings.TrimSpace(strings.TrimPrefix(text, "\ufeff")) }

func parseToken(source, text string) (string, error) {
	token := trimToken(text)
	if err := literal.CheckSecret(token); err != nil {
		return "", newUsageError("%s %w", source, err)
	}
	return token, nil
}

func validateNodeURL(command *cobra.Command, nodeURL string) error {
	parsed, err := literal.ParseHTTPURL(nodeURL)
	if err != nil {
		return newUsageError("the node URL %w", err)
	}
	if nodeRoutePattern.MatchString(parsed.Path) {
		return newUsageError("the node URL is %q, expected %s://%s", nodeURL, parsed.Scheme, parsed.Host)
	}
	if allowed, _ := command.Flags().GetBool("allow-plaintext"); parsed.Scheme == "http" && !allowed && !config.IsLoopback(parsed.Hostname()) {
		return newUsageError("the token would be sent to %s unencrypted; use https:// or pass --allow-plaintext", nodeURL)
	}
	return nil
}
