package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

func TestDoctorFailsWhileATenantHasUnrestorableTxids(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		assert.NoError(t, json.NewEncoder(writer).Encode(adminapi.Fleet{TenantCount: 1, IncompleteCount: 1, Incomplete: []string{"shop"}}))
	}))
	defer server.Close()
	t.Setenv("BILBERRY_URL", server.URL)
	t.Setenv("BILBERRY_TOKEN", "token")
	command, _, err := newRootCommand().Find([]string{"doctor"})
	require.NoError(t, err)
	require.NoError(t, command.ParseFlags(nil))
	command.SetContext(t.Context())
	checks := checkRunningCluster(command)
	var violation error
	if backups := checks[len(checks)-1]; backups.OK {
		violation = fmt.Errorf("the check %s passes: %s", backups.Name, backups.Detail)
	}
	knownbug.ExpectFailure(t, "v61", "backups passes: .*unrestorable txids", violation)
}
