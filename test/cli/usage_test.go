package cli_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestUsageErrors(t *testing.T) {
	s := newShell(t)
	assert.Contains(t, s.run("version"), "bilberry")
	s.requireFailure(2, "bilberry dev", "tenant", "list")
	s.requireFailure(2, `unknown command "lst"`, "tenant", "lst")
	s.requireFailure(2, `"code":"invalid_request"`, "tenant", "list", "--unknown", "--json")
	s.requireFailure(2, "fork TENANT NEW_NAME", "tenant", "fork", "shop")
	s.requireFailure(2, `"output" not set`, "tenant", "export", "shop")
	s.requireFailure(2, "force", "node", "accept-loss", "node1")
}

func TestInvalidArgumentsGiveExitCode2AndNameTheCause(t *testing.T) {
	s, cluster := startShop(t)
	nodeURL := cluster.Nodes[0].URL
	s = s.withEnvironment("BILBERRY_TOKEN=" + cluster.Info.AdminToken)
	s.writeFile("two-lines", []byte("first\nsecond\n"))
	// Arguments are separated by one space, so a second or trailing space adds an empty argument.
	for line, expected := range map[string]string{
		"sql  VACUUM":                     `tenant name "" is invalid`,
		"tenant create .":                 `tenant name "." is invalid`,
		"tenant create /":                 `tenant name "/" is invalid`,
		"tenant delete --force ":          `tenant name "" is invalid`,
		"node drain ..":                   `node id ".." is invalid`,
		"tenant create new --page-size 0": "page_size is 0",
		"tenant fork shop":                "missing argument NEW_NAME",
		"sql shop SELECT 1":               `unexpected argument "1"`,
		"completion tcsh":                 `"tcsh"`,
		"help absent":                     `"absent"`,
		"help tenant absent":              `"absent"`,

		"tenant delete shop --force --url=":        "--url is empty",
		"tenant create new --token-file two-lines": "line break",
		"tenant list --token-file absent":          "open absent",
		"tenant list --ca-file absent":             "open absent",

		"tenant sync shop --url " + nodeURL + "/console/":                     "expected " + nodeURL,
		"tenant sync shop --url " + cluster.Info.Store.Endpoint:               "check the URL",
		"tenant list --url https" + nodeURL[len("http"):]:                     "does not serve TLS",
		"restore shop -o x.db --store " + cluster.Info.Store.URL + "&regin=x": `"regin"`,

		"tenant export shop -o -":           "must name a file",
		"tenant export shop -o ":            "must name a file",
		"tenant export shop -o absent/x.db": "absent/x.db",
		"restore shop -o two-lines/x.db":    "not a directory",
		"tenant import new absent":          "open absent",

		"node":                               "data_dir is required",
		"node --config absent":               "open absent",
		"emulator --profile x":               `profile is "x"`,
		"emulator --credentials-file absent": "open absent",
		"check judge absent":                 "open absent",
		"check judge two-lines":              "not a header",
		"check --cluster absent":             "absent: no such file",
		"dev --set retention":                "expected KEY=VALUE",
	} {
		t.Run(expected, func(t *testing.T) {
			s.t = t
			s.requireFailure(2, expected, strings.Split(line, " ")...)
		})
	}
}

func TestBuiltInCommandsAcceptValidArguments(t *testing.T) {
	s := newShell(t)
	assert.Contains(t, s.run("help"), "Exit codes")
	assert.Contains(t, s.run("help", "tenant", "fork"), "NEW_NAME")
	assert.Contains(t, s.run("completion", "bash"), "__start_bilberry")
}
