package cli_test

import (
	"strings"
	"testing"
)

func TestUnexpandedArgumentsAreRefused(t *testing.T) {
	const nodeURL = "http://127.0.0.1:1"
	s := newShell(t)
	s.writeFile("token", []byte("${ADMIN_TOKEN}\n"))
	s.writeFile("quoted", []byte(`"0123456789abcdef"`))
	s.writeFile("cluster.json",
		[]byte(`{"admin_token": "$TOKEN", "store": {"url": "s3://b/p#1"}, "nodes": [{"id": "a", "url": "<node>"}]}`))
	for line, expected := range map[string]string{
		"restore shop --output=~/a.db":             "--output starts with ~",
		"restore shop --output --force":            "--output starts with -",
		"tenant export shop -o ${NAME}.db":         "--output contains a placeholder",
		"tenant export shop -o s3://bucket/a.db":   "--output is a URL",
		"dev --nodes 0 --dir=~/cluster":            "--dir starts with ~",
		"emulator --profile x --dir=":              "--dir is empty",
		"node --config $HOME/node.yaml":            "--config contains a placeholder",
		"tenant list --token-file token":           "the token in token contains a placeholder",
		"tenant list --token-file quoted":          "quotation marks",
		"tenant list --token-file 0123456789abcde": "open 0123456789abcde",

		"tenant list --token-file 0123456789abcdef":                "--token-file names no existing file",
		"tenant list --url http://id:token@127.0.0.1:1":            "without credentials",
		"tenant list --url " + nodeURL + "/${PREFIX}":              "the node URL contains a placeholder",
		"check --cluster cluster.json --min-faults 0 --dir output": "admin_token: contains a placeholder",
		"bench fleet --cluster cluster.json":                       "nodes[0].url: contains a placeholder",

		"restore shop --dry-run --store s3://b?endpoint=" + nodeURL + "?region=a": "second ?",
	} {
		t.Run(expected, func(t *testing.T) {
			s.t = t
			s.requireFailure(2, expected, strings.Split(line, " ")...)
		})
	}
}

func TestEmptyURLDoesNotSelectTheDevCluster(t *testing.T) {
	s := newShell(t)
	s.requireFailure(2, "the node URL is not", "tenant", "list", "--url", "/")
	s.withEnvironment("BILBERRY_URL=").requireFailure(2, "BILBERRY_URL is empty", "tenant", "list")
	s.withEnvironment("BILBERRY_STORE_URL= ").requireFailure(2, "BILBERRY_STORE_URL is empty", "restore", "shop", "--dry-run")
}
