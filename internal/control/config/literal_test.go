package config

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const signingKey = "hidden-signing-key-with-32-bytes"

// writeSample writes a valid file in which text replaces the line of the same key.
func writeSample(t *testing.T, text string) string {
	key, _, _ := strings.Cut(text, ":")
	content := "node_id: a\ndata_dir: /absent\nstore_url: s3://bucket\nadmin_token: hidden-admin-token\n" +
		"cluster_secret: hidden-cluster-secret\ntoken_keys: [" + signingKey + "]\n"
	content = regexp.MustCompile("(?m)^"+regexp.QuoteMeta(key)+":.*\n").ReplaceAllString(content, "") + text + "\n"
	path := filepath.Join(t.TempDir(), "node.yaml")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func TestPlaceholderIsRefusedInEverySettingAndSource(t *testing.T) {
	const placeholder = "${HIDDEN_VARIABLE_WITH_A_NAME_OF_32_BYTES}"
	for _, setting := range new(Config).listSettings() {
		t.Run(setting.key, func(t *testing.T) {
			validPath := writeSample(t, "node_id: a")
			_, fileError := Load(writeSample(t, setting.key+": "+placeholder), nil)
			_, overrideError := Load(validPath, []string{setting.key + "=" + placeholder})
			t.Setenv(setting.getVariableName(), placeholder)
			_, variableError := Load(validPath, nil)
			for _, err := range []error{fileError, overrideError, variableError} {
				require.ErrorContains(t, err, setting.key)
				assert.False(t, setting.secret && strings.Contains(err.Error(), "HIDDEN"), "%v", err)
			}
		})
	}
}

func TestValueThatWouldBeMisreadIsRefusedWithoutTheSecret(t *testing.T) {
	for text, expected := range map[string]string{
		"admin_token: hidden-first-part #hidden":            `cut off by " #"`,
		"admin_token: hidden-first-part\n  hidden":          "continues on the next line",
		"admin_token: |\n  hidden-first-part\n  hidden":     "line break",
		"admin_token: !secret hidden-name-of-a-secret":      "YAML tag",
		"admin_token: !!binary aGlkZGVuLWFkbWluLXRva2Vu":    "YAML tag",
		"admin_token: *hidden-admin-token":                  "single quotes",
		"admin_token: &hidden-admin-token":                  "no value",
		"admin_token: &hidden hidden-second-part":           "YAML anchor",
		"token_keys: [&hidden " + signingKey + "]":          "YAML anchor",
		"admin_token: ! hidden-second-part":                 "YAML tag",
		"admin_token: #hidden-admin-token":                  "no value",
		"admin_token: {{ hidden }}":                         "placeholder",
		"admin_token: “hidden-admin-token”":                 "quotation marks",
		"admin_token:hidden-admin-token: a":                 "unknown key",
		"token_keys:\n- " + signingKey + " #hidden":         "token_keys[0] is cut off",
		"token_keys: [" + signingKey + ", null]":            "token_keys[1] has no value",
		"token_keys: [" + signingKey + ", $OLD_HIDDEN_KEY]": "token_keys[1] contains a placeholder",
		"token_keys: '[" + signingKey + "]'":                "brackets",
		"token_keys: ['" + signingKey + " ']":               "white space",
		"data_dir: ~/data":                                  "starts with ~",
		"data_dir: /absent/disk #2":                         `cut off by " #"`,
		"data_dir: data":                                    "write an absolute path",
		"store_url: s3://bucket/team#1":                     "contains #",
		"store_url: s3://bucket/team #1":                    `cut off by " #"`,
		"advertise_url: http://id:hidden@node.invalid":      "without credentials",
		"advertise_url: http://node.invalid#1":              "fragment",
		"listen: 127.0.0.1:80800":                           "expected HOST:PORT",
	} {
		if _, err := Load(writeSample(t, text), nil); assert.ErrorContains(t, err, expected, text) {
			assert.NotContains(t, err.Error(), "hidden")
		}
	}
}

func TestSecretIsReadAsTyped(t *testing.T) {
	for text, expected := range map[string]string{
		"0012345678901234567":            "0012345678901234567",
		"1234567890123456e10":            "1234567890123456e10",
		"0x0123456789abcdef":             "0x0123456789abcdef",
		"2026-03-01T14:03:07Z":           "2026-03-01T14:03:07Z",
		"first-part#second-part # note":  "first-part#second-part",
		"'first-part #second-part' #a":   "first-part #second-part",
		"|\n  first-part-and-its-ending": "first-part-and-its-ending",
	} {
		settings, err := Load(writeSample(t, "admin_token: "+text), nil)
		require.NoError(t, err)
		assert.Equal(t, expected, settings.AdminToken)
	}
}

func TestShortTokenKeyVerifiesButDoesNotSign(t *testing.T) {
	const shortKey = "hidden-key-of-16"
	_, err := Load(writeSample(t, "token_keys: ["+signingKey[1:]+"]"), nil)
	require.ErrorContains(t, err, "token_keys[0] has 31 bytes, expected at least 32")
	settings, err := Load(writeSample(t, "token_keys: ["+signingKey+", "+shortKey+", '"+shortKey+" ']"), nil)
	require.NoError(t, err)
	assert.Equal(t, []string{signingKey, shortKey, shortKey + " "}, settings.TokenKeys)
}

func TestRelativePathIsAcceptedOnlyWithOneMeaning(t *testing.T) {
	path := writeSample(t, "data_dir: data")
	getLoadError := func(overrides ...string) error {
		_, err := Load(path, overrides)
		return err
	}
	t.Chdir(t.TempDir())
	require.ErrorContains(t, getLoadError(), "write an absolute path")
	require.NoError(t, getLoadError("data_dir=other"), "an argument is relative to the working directory")
	require.NoError(t, os.Mkdir("data", 0o700))
	require.NoError(t, getLoadError(), "only the working directory has it")
	require.NoError(t, os.Mkdir(filepath.Join(filepath.Dir(path), "data"), 0o700))
	require.ErrorContains(t, getLoadError(), "write an absolute path")
	t.Chdir(filepath.Dir(path))
	require.NoError(t, getLoadError())
}

func TestExampleSecretsOfTheDocumentationAreRefused(t *testing.T) {
	document, err := os.ReadFile("../../../docs/operate/configuration.md")
	require.NoError(t, err)
	lines := regexp.MustCompile(`(?m)^(admin_token|cluster_secret|token_keys): .*`).FindAllString(string(document), -1)
	require.Len(t, lines, 3)
	for _, line := range lines {
		_, err := Load(writeSample(t, line), nil)
		assert.ErrorContains(t, err, "is example text", line)
	}
}

func TestAnchorWithAnAliasIsAccepted(t *testing.T) {
	settings, err := Load(writeSample(t, "node_id: &name a\nfailure_domain: *name"), nil)
	require.NoError(t, err)
	assert.Equal(t, "a", settings.FailureDomain)
}
