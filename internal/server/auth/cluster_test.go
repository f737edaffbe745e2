package auth

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
)

func TestTokenIsValidInItsClusterAndInThoseRecoveredFromIt(t *testing.T) {
	recoverMirror := func(record clusterrecord.Record) clusterrecord.Record {
		return record.NewMirrorRecord().NewRecoveryRecord()
	}
	beforeUpgrade := clusterrecord.NewRecord()
	original := beforeUpgrade
	original.MinFormat = formatgate.EvidenceFormat
	recovered, fromBareCopy := recoverMirror(original), clusterrecord.Record{}.NewRecoveryRecord()
	records := map[string]clusterrecord.Record{
		"before the upgrade": beforeUpgrade, "original": original, "moved": original.NewPromotedRecord(), "drill": recoverMirror(original),
		"recovered": recovered, "recovered twice": recoverMirror(recovered.NewPromotedRecord()),
		"from a bare copy": fromBareCopy, "its drill": recoverMirror(fromBareCopy),
	}
	open := func(name string) *Authenticator {
		authenticator := newTestAuthenticator("shared key")
		authenticator.GetCluster = func() *clusterrecord.Record { return new(records[name]) }
		return authenticator
	}
	for _, testCase := range []struct {
		issuer              string
		accepting, refusing []string
	}{
		{"before the upgrade", []string{"original", "moved", "recovered twice", "from a bare copy"}, nil},
		{"original", []string{"original", "moved", "drill", "recovered", "recovered twice", "from a bare copy", "its drill"}, nil},
		{"drill", []string{"drill"}, []string{"original", "moved", "recovered", "recovered twice"}},
		{"recovered", []string{"recovered", "recovered twice"}, []string{"original", "drill"}},
		{"its drill", []string{"its drill"}, []string{"from a bare copy", "original"}},
	} {
		token := issueToken(t, open(testCase.issuer), sampleGrant)
		for _, name := range testCase.accepting {
			_, err := open(name).Authenticate(token)
			require.NoError(t, err, "%s in %s", testCase.issuer, name)
		}
		for _, name := range testCase.refusing {
			authenticator := open(name)
			for range 2 { // The second call finds the token in the cache.
				_, err := authenticator.Authenticate(token)
				require.Equal(t, failure.Unauthorized, failure.CodeOf(err), "%s in %s", testCase.issuer, name)
			}
		}
	}
}
