package service

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
)

func TestCommitResponseGivesLastTxidOrFirstError(t *testing.T) {
	txid, err := parseCommitResponse([]byte(`[{"replication_index":"4"},{"replication_index":"5"}]`))
	require.NoError(t, err)
	assert.EqualValues(t, 5, txid)
	_, err = parseCommitResponse([]byte(`[{"replication_index":"4"},{"message":"\"code\":\"x\"","code":"backlog_full"}]`))
	assert.Equal(t, failure.BacklogFull, failure.CodeOf(err))
	_, err = parseCommitResponse([]byte("Bad Gateway"))
	assert.Equal(t, failure.OutcomeUnknown, failure.CodeOf(err))
}

func FuzzParseCommitResponse(f *testing.F) {
	f.Add([]byte(`{"replication_index":"4"}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		if _, err := parseCommitResponse(body); err == nil {
			assert.Contains(t, string(body), "replication_index")
		}
	})
}

func TestCaptureInsideRequestCountsAsBackup(t *testing.T) {
	const prefix = "bilberry.dev/bilberry/internal/"
	request := []string{prefix + "sqlite/engine.(*Session).Execute", "net/http.(*conn).serve"}
	assert.Equal(t, CPUSQL, classifyStack(request))
	assert.Equal(t, CPUBackup, classifyStack(append([]string{prefix + "sqlite/pagestore.(*Transaction).Commit"}, request...)))
	assert.Equal(t, CPUBackup, classifyStack([]string{"net/http.(*persistConn).writeLoop"}))
	assert.Equal(t, CPURuntime, classifyStack([]string{"runtime.schedule", "runtime.mcall"}))
}
