package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func setSecretFile(t *testing.T, variableName, content string) {
	path := filepath.Join(t.TempDir(), "secret")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	t.Setenv(variableName, path)
}

func TestSecretsComeFromFilesAsEditorsSaveThem(t *testing.T) {
	const adminToken, formerKey = "first-part-and-its-ending", "hidden-key-of-16"
	for _, keys := range []string{signingKey + "\r\n" + formerKey + "\r\n\r\n", signingKey + ",\n" + formerKey, signingKey + "\n\n" + formerKey} {
		setSecretFile(t, "BILBERRY_ADMIN_TOKEN_FILE", "\ufeff"+adminToken+"\r\n")
		setSecretFile(t, "BILBERRY_TOKEN_KEYS_FILE", keys)
		settings, err := Load(samplePath, nil)
		require.NoError(t, err)
		assert.Equal(t, adminToken, settings.AdminToken)
		assert.Equal(t, []string{signingKey, formerKey}, settings.TokenKeys)
	}
}

func TestUnusableSecretFileIsRefusedWithoutItsContent(t *testing.T) {
	const variableName, secret = "BILBERRY_ADMIN_TOKEN_FILE", "first-part-and-its-ending"
	for expected, prepare := range map[string]func(*testing.T){
		"no such file":         func(t *testing.T) { t.Setenv(variableName, secret) },
		"is a directory":       func(t *testing.T) { t.Setenv(variableName, t.TempDir()) },
		"is empty":             func(t *testing.T) { setSecretFile(t, variableName, "\n") },
		"has over 65536 bytes": func(t *testing.T) { setSecretFile(t, variableName, strings.Repeat(secret, 10_000)) },
		"admin_token":          func(t *testing.T) { setSecretFile(t, variableName, secret+"\n"+secret) },
		"are both set": func(t *testing.T) {
			setSecretFile(t, variableName, secret)
			t.Setenv("BILBERRY_ADMIN_TOKEN", secret)
		},
	} {
		t.Run(expected, func(t *testing.T) {
			prepare(t)
			_, err := Load(samplePath, nil)
			require.ErrorContains(t, err, expected)
			assert.NotContains(t, err.Error(), secret)
		})
	}
}
