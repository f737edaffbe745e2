package literal

import (
	"encoding/base64"
	"encoding/hex"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTextThatStandsForASecretIsRefused(t *testing.T) {
	for _, secret := range []string{
		"${PROD_ADMIN_TOKEN}", "${TOKEN:-default}", "prod-${suffix}", "$PROD_ADMIN_TOKEN", "$prod_token", "prod-$SUFFIX",
		"$(cat token)", "`cat token`", "{{ .Values.token }}", "${{ secrets.TOKEN }}", "<%= token %>", "%ADMIN_TOKEN%",
		"{admin_token}", "__ADMIN_TOKEN__", "<your token>", "prod-<admin-token>", `"$TOKEN"`,
		"REPLACE", "REPLACE_WITH_A_SECRET", "changemechangeme", "your-admin-token", "admin-token-goes-here",
		"openssl rand -hex 32", "xxxxxxxxxxxxxxxx", "****************",
		"/run/secrets/token", "./secrets/token", "file:///token", "op://vault/item", "vault:secret/a", "ENC[AES256,data:a]",
		`"0123456789abcdef"`, "“0123456789abcdef”", "01234567\n89abcdef", "\ufeff0123456789abcdef", "0123456789abcdef ",
		"Bearer 0123456789abcdef",
	} {
		assert.Error(t, CheckSecret(secret), secret)
	}
}

func TestGeneratedSecretsAreAccepted(t *testing.T) {
	for _, secret := range []string{"pa$sW0rd<7{x#Q%9'k", "$2b$12$R9h/cIPz0gi.URNNX3kh2O", "correct horse battery staple"} {
		assert.NoError(t, CheckSecret(secret), secret)
	}
	random, key := rand.NewChaCha8([32]byte{}), make([]byte, 32)
	for range 10_000 {
		_, _ = random.Read(key)
		for _, encode := range []func([]byte) string{
			hex.EncodeToString, base64.StdEncoding.EncodeToString, base64.RawURLEncoding.EncodeToString,
		} {
			require.NoError(t, CheckSecret(encode(key)), encode(key))
		}
	}
}

func TestPathIsRefusedIfAShellWouldHaveChangedIt(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.Mkdir("$existing", 0o700))
	require.NoError(t, os.Mkdir("~", 0o700))
	for _, path := range []string{
		"~", "~/a", "~user/a", "$HOME/a", "/absent/${NODE}", "$existing/$NAME", "a-$(date).db", "%APPDATA%/a", "/<node>/a",
		"'/a'", "a\r", "a ", "s3://bucket/a.db", "file:/a", "--force",
	} {
		assert.Error(t, CheckPath(path), path)
	}
	for _, path := range []string{"/", ".", "a b/é#1?.db", "./~/a", "./-a", "$existing/a.db", "share$/a", "12:00.db", "o'a'"} {
		assert.NoError(t, CheckPath(path), path)
	}
}
