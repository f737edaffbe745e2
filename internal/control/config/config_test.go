package config

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const samplePath = "testdata/node.yaml"

func TestPrecedenceIsFileThenEnvironmentThenOverride(t *testing.T) {
	t.Setenv("BILBERRY_RETENTION", "72h")
	t.Setenv("BILBERRY_NODE_ID", "from-environment")
	settings, err := Load(samplePath, []string{"node_id=from-override", "log_level=debug"})
	require.NoError(t, err)
	assert.Equal(t, 2*time.Second, settings.SuspectTimeout)
	assert.EqualValues(t, 4<<30, settings.MaxLogBytes)
	assert.Equal(t, 72*time.Hour, settings.Retention)
	assert.Equal(t, "from-override", settings.NodeID)
	assert.Equal(t, slog.LevelDebug, settings.LogLevel)
	assert.Equal(t, "http://127.0.0.1:8080", settings.AdvertiseURL)
	assert.Len(t, settings.TokenKeys, 2)
}

func TestListElementsAreTrimmed(t *testing.T) {
	t.Setenv("BILBERRY_TOKEN_KEYS", "secret-that-is-new-and-has-32-bytes, secret-that-is-old")
	settings, err := Load(samplePath, nil)
	require.NoError(t, err)
	assert.Equal(t, []string{"secret-that-is-new-and-has-32-bytes", "secret-that-is-old"}, settings.TokenKeys)
}

func TestMisspelledVariablesAreFound(t *testing.T) {
	environment := []string{"BILBERRY_RETENSION=1h", "BILBERRY_RETENTION=1h", "BILBERRY_TLS_CA_FILE=a", "BILBERRY_URL=a", "BILBERRY_TOKEN=a"}
	assert.Equal(t, map[string]string{"BILBERRY_RETENSION": "BILBERRY_RETENTION"}, new(Config).findMisspelledVariables(environment))
}

func TestFileErrorsNameTheLine(t *testing.T) {
	for content, expected := range map[string]string{
		"node_id: a\n\nretension: 1h": `line 3: unknown key "retension"; did you mean "retention"?`,
		"node_id: a\nnode_id: b":      "line 2: node_id is already set on line 1",
		"retention: 12m":              `line 1: retention is "12m", which could mean minutes or months`,
		"retention: 30":               `line 1: retention is "30", expected a duration`,
		"max_log_bytes: 1,5GB":        `line 1: max_log_bytes is "1,5GB", expected a size`,
		"```yaml\nnode_id: a\n```":    "Markdown fences",
		"node_id:\u00a0a\nlisten: b":  "no-break spaces",
		"retention:":                  "line 1: retention has no value",
		"listen: [a]":                 "line 1: listen must be a single value",
		"node_id=a":                   `line 1: expected lines of the form "key: value"`,
		"node_id: a\n---\nnode_id: b": "more than one YAML document",
	} {
		assert.ErrorContains(t, new(Default()).applyYAML([]byte(content)), expected)
	}
}

func TestInvalidSettingsAreRefused(t *testing.T) {
	for expected, overrides := range map[string][]string{
		"not loopback":                                       {"listen=:8080"},
		"that other nodes can reach":                         {"listen=0.0.0.0:8080", "allow_plaintext=true"},
		"expected https://":                                  {"tls_cert_file=a", "tls_key_file=b", "advertise_url=http://db.example.com:8080"},
		"must be set together":                               {"tls_cert_file=a"},
		"retention must be greater than zero":                {"retention=0"},
		"gc_grace is -1s":                                    {"gc_grace=-1s"},
		"sql_memory_limit is 1.0 MiB":                        {"sql_memory_limit=1MiB"},
		"sql_memory_limit is 4.0 GiB":                        {"sql_memory_limit=4GiB"},
		"max_log_bytes is 8 B":                               {"max_log_bytes=8"},
		"log_replicas is 1":                                  {"log_replicas=1"},
		`node_id is "../a"`:                                  {"node_id=../a"},
		"without credentials":                                {"store_url=s3://key:secret-value@bucket"},
		"use https":                                          {"store_url=s3://bucket?endpoint=http://store.invalid:9000"},
		"use the configuration file or BILBERRY_ADMIN_TOKEN": {"admin_token=secret-of-sufficient-length"},
	} {
		_, err := Load(samplePath, overrides)
		require.ErrorContains(t, err, expected)
		assert.NotContains(t, err.Error(), "secret-")
	}
	_, err := Load(samplePath, []string{"listen=:8080", "allow_plaintext=true", "advertise_url=http://db.example.com:8080/"})
	assert.NoError(t, err)
}

func TestSecretsAreNeverLogged(t *testing.T) {
	settings, err := Load(samplePath, nil)
	require.NoError(t, err)
	settings.StoreSecretAccessKey = "secret-access-key"
	output := bytes.NewBufferString(fmt.Sprintf("%v %+v", settings, &settings))
	slog.New(slog.NewJSONHandler(output, nil)).Info("started", "config", settings)
	assert.Contains(t, output.String(), `"node_id":"node1"`)
	assert.NotContains(t, output.String(), "secret-")
}

func TestEveryKeyIsDocumented(t *testing.T) {
	document, err := os.ReadFile("../../../docs/operate/configuration.md")
	require.NoError(t, err)
	for _, setting := range new(Config).listSettings() {
		assert.True(t, bytes.Contains(document, []byte("`"+setting.key+"`")), "docs/operate/configuration.md lacks %s", setting.key)
	}
}

func FuzzApplyYAML(f *testing.F) {
	sample, err := os.ReadFile(samplePath)
	require.NoError(f, err)
	f.Add(sample)
	f.Fuzz(func(t *testing.T, content []byte) {
		if settings := Default(); settings.applyYAML(content) == nil && settings.validateRanges() == nil {
			assert.Positive(t, settings.Retention)
			assert.Positive(t, settings.MaxLogBytes)
		}
	})
}
