package emulator

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const testContent = "123456789"

func (s testServer) setFaults(rules ...Rule) {
	require.NoError(s.t, s.client.SetFaults(s.t.Context(), 1, rules...))
}

func (s testServer) classifyStoredObject(key string) string {
	switch response := s.getObject(key); {
	case response.status == http.StatusNotFound:
		return "absent"
	case response.body == testContent:
		return "whole"
	case response.status == http.StatusOK && strings.HasPrefix(testContent, response.body):
		return "truncated"
	}
	return "unexpected"
}

func TestWriteFaults(t *testing.T) {
	for fault, expected := range map[Fault]struct {
		status int
		stored map[string]bool
	}{
		FaultUnavailable:  {http.StatusServiceUnavailable, map[string]bool{"absent": true}},
		FaultConflict:     {http.StatusConflict, map[string]bool{"absent": true}},
		FaultAbort:        {0, map[string]bool{"absent": true}},
		FaultPartial:      {http.StatusServiceUnavailable, map[string]bool{"truncated": true}},
		FaultFalseSuccess: {http.StatusOK, map[string]bool{"absent": true, "truncated": true}},
		FaultLostResponse: {0, map[string]bool{"whole": true}},
		FaultTimeout:      {0, map[string]bool{"absent": true}},
		FaultSlowStream:   {http.StatusOK, map[string]bool{"whole": true}},
	} {
		t.Run(string(fault), func(t *testing.T) {
			server := startServer(t, Options{})
			server.setFaults(Rule{Fault: fault, Method: objectstore.MethodPut, DelayMilliseconds: 10})
			stored := map[string]bool{}
			for key := range strings.SplitSeq("abcdefgh", "") {
				start := time.Now()
				response := server.sendRequest(http.MethodPut, "/bucket/"+key, testContent, "x-amz-checksum-crc32c", "4waSgw==")
				assert.GreaterOrEqual(t, time.Since(start), 10*time.Millisecond)
				assert.Equal(t, expected.status, response.status)
				assert.Equal(t, fault == FaultSlowStream, response.header.Get("x-amz-checksum-crc32c") != "", "checksum echo")
				stored[server.classifyStoredObject(key)] = true
			}
			assert.Equal(t, expected.stored, stored)
		})
	}
}

func TestTornWriteRespectsItsCondition(t *testing.T) {
	server := startServer(t, Options{})
	server.putObject("key", testContent)
	server.setFaults(Rule{Fault: FaultPartial})
	assert.Equal(t, http.StatusPreconditionFailed, server.sendRequest(http.MethodPut, "/bucket/key", testContent, "If-None-Match", "*").status)
	assert.Equal(t, "whole", server.classifyStoredObject("key"))
}

func TestDelayedApplyFailsAndTakesEffectLater(t *testing.T) {
	server := startServer(t, Options{})
	server.setFaults(
		Rule{Fault: FaultDelayedApply, KeyContains: "pending", DelayMilliseconds: 3_600_000},
		Rule{Fault: FaultDelayedApply, DelayMilliseconds: 10})
	for _, step := range [][3]string{{http.MethodPut, "pending", "absent"}, {http.MethodPut, "key", "whole"}, {http.MethodDelete, "key", "absent"}} {
		assert.Equal(t, http.StatusServiceUnavailable, server.sendRequest(step[0], "/bucket/"+step[1], testContent).status)
		require.Eventually(t, func() bool { return server.classifyStoredObject(step[1]) == step[2] }, time.Minute, time.Millisecond)
	}
}

func TestReadFaults(t *testing.T) {
	server := startServer(t, Options{})
	server.putObject("key", testContent)
	server.setFaults(Rule{Fault: FaultAbort})
	response := server.getObject("key")
	assert.Equal(t, http.StatusOK, response.status)
	assert.Error(t, response.err)

	server.setFaults(Rule{Fault: FaultCorruptRead})
	response = server.getObject("key")
	assert.Len(t, response.body, len(testContent))
	assert.NotEqual(t, testContent, response.body)

	server.setFaults(Rule{Fault: FaultSlowStream, DelayMilliseconds: 30})
	assert.Equal(t, testContent, server.getObject("key").body)
}

func TestStaleListingShowsAnEarlierState(t *testing.T) {
	server := startServer(t, Options{})
	server.putObject("deleted", "")
	server.putObject("kept", "")
	moment := time.Now()
	server.putObject("added", "")
	server.sendRequest(http.MethodDelete, "/bucket/deleted", "")
	entries, err := server.listEntries(listQuery{prefix: "bucket/", limit: 10, staleAt: moment})
	require.NoError(t, err)
	require.Len(t, entries, 2)
	assert.Equal(t, []string{"bucket/deleted", "bucket/kept"}, []string{entries[0].name, entries[1].name})

	assert.Contains(t, server.getObject("").body, "<KeyCount>2<")
	server.setFaults(Rule{Fault: FaultStaleListing, DelayMilliseconds: 3_600_000})
	assert.Contains(t, server.getObject("").body, "<KeyCount>0<")
}

func TestFirstMatchingRuleWins(t *testing.T) {
	var injector faultInjector
	require.NoError(t, injector.setPlan(FaultPlan{Rules: []Rule{
		{Fault: FaultLostResponse, Probability: new(0.0)},
		{Fault: FaultTimeout, Client: "node-1"},
		{Fault: FaultPartial, KeyContains: "/packs/"},
		{Fault: FaultAbort, Method: "PUT"},
	}}))
	assert.Equal(t, FaultTimeout, injector.drawFault("PUT", "node-1", []string{"a/packs/1"}).name)
	assert.Equal(t, FaultPartial, injector.drawFault("PUT", "node-10", []string{"a/packs/1"}).name)
	assert.Equal(t, FaultAbort, injector.drawFault("PUT", "", []string{"a/index"}).name)
	assert.Empty(t, injector.drawFault("GET", "", []string{"a/packs/1"}).name)
}

func TestSeedDeterminesTheFaults(t *testing.T) {
	drawIndexes := func(seed int64) (indexes []int) {
		var injector faultInjector
		require.NoError(t, injector.setPlan(FaultPlan{Seed: seed, Rules: []Rule{{Fault: FaultAbort, Probability: new(0.1)}}}))
		for index := range 10_000 {
			if injector.drawFault("GET", "", []string{"key"}).name != "" {
				indexes = append(indexes, index)
			}
		}
		return indexes
	}
	assert.InDelta(t, 1000, len(drawIndexes(1)), 100)
	assert.Equal(t, drawIndexes(1), drawIndexes(1))
	assert.NotEqual(t, drawIndexes(1), drawIndexes(2))
}

func TestInvalidRuleIsRefusedAndChangesNothing(t *testing.T) {
	server := startServer(t, Options{})
	server.setFaults(Rule{Fault: FaultUnavailable})
	for rule, expected := range map[string]string{
		`{}`:                                   "fault is",
		`{"fault": "abort", "probability": 2}`: "probability is 2",
		`{"fault": "abort", "method": "POST"}`: "method is",
		`{"fault": "abort", "delay_ms": -1}`:   "delay_ms is -1",
		`{"fault": "abort", "key": "a"}`:       "unknown field",
	} {
		response := server.sendRequest(http.MethodPut, faultsPath, `{"rules": [`+rule+`]}`)
		assert.Equal(t, http.StatusBadRequest, response.status)
		assert.Contains(t, response.body, expected)
	}
	assert.Equal(t, http.StatusServiceUnavailable, server.getObject("key").status)
}

func TestDamage(t *testing.T) {
	server := startServer(t, Options{})
	server.putObject("key", testContent)
	require.NoError(t, server.client.Damage(t.Context(), Damage{Key: "key", Action: DamageTruncate}))
	require.NoError(t, server.client.Damage(t.Context(), Damage{Key: "key", Action: DamageFlip, Offset: new(int64(0))}))
	assert.Equal(t, "\xce234", server.getObject("key").body)
	for _, invalid := range []Damage{{Key: "key", Action: "other"}, {Key: "key", Action: DamageFlip, Offset: new(int64(4))}} {
		assert.Equal(t, failure.InvalidRequest, failure.CodeOf(server.client.Damage(t.Context(), invalid)))
	}
	require.NoError(t, server.client.Damage(t.Context(), Damage{Key: "key", Action: DamageDelete}))
	assert.Equal(t, failure.NotFound, failure.CodeOf(server.client.Damage(t.Context(), Damage{Key: "key", Action: DamageDelete})))
}
