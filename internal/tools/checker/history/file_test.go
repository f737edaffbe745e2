package history

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const goldenHistory = `{"format":"bilberry-check-history/1","seed":7}
{"kind":"restore","start":1,"end":2,"tenant":"shop","point":{"txid":0},"outcome":"acknowledged","reply":{"ledger":[{"txid":0,"id":5}]}}
`

func TestGoldenHistoryIsReadAndRecordedAgain(t *testing.T) {
	header, events, err := Read(strings.NewReader(goldenHistory))
	require.NoError(t, err)
	require.Equal(t, []*Event{{
		Kind: KindRestore, Start: 1, End: 2, Tenant: "shop", Point: Point{Txid: new(int64(0))},
		Outcome: Acknowledged, Reply: Reply{Ledger: []LedgerRow{{0, 5}}},
	}}, events)

	path := filepath.Join(t.TempDir(), "history.jsonl")
	recorder, err := Create(path, header)
	require.NoError(t, err)
	recorder.Record(events[0])
	require.NoError(t, recorder.Close())
	_, err = Create(path, header)
	require.ErrorIs(t, err, os.ErrExist)

	content, err := os.ReadFile(path)
	require.NoError(t, err)
	recordedHeader, recordedEvents, err := Read(bytes.NewReader(content))
	require.NoError(t, err)
	assert.Equal(t, header, recordedHeader)
	assert.Equal(t, events, recordedEvents)
}

func TestReadNamesTheInvalidLine(t *testing.T) {
	for content, expected := range map[string]string{"": "line 1", `{"format":"other"}`: "line 1", goldenHistory + `{"kind":`: "line 3"} {
		_, _, err := Read(strings.NewReader(content))
		assert.ErrorContains(t, err, expected)
	}
}

func FuzzRead(f *testing.F) {
	f.Add(goldenHistory)
	f.Fuzz(func(t *testing.T, content string) {
		if header, events, err := Read(strings.NewReader(content)); err == nil {
			assert.Equal(t, format, header.Format)
			assert.LessOrEqual(t, len(events), strings.Count(content, "\n"))
		}
	})
}

func TestRecorderNamesTheUnmetMinimums(t *testing.T) {
	recorder, err := Create(filepath.Join(t.TempDir(), "history.jsonl"), Header{Minimums: Minimums{WriteCount: 2, FaultCount: 1, OverlappingDamageCount: 1}})
	require.NoError(t, err)
	recorder.Record(&Event{Kind: KindWrite, Outcome: Acknowledged})
	recorder.Record(&Event{Kind: KindWrite, Outcome: Refused})
	recorder.Record(&Event{Kind: KindDamage, Start: recorder.ReadClock()})
	assert.Equal(t, []string{"0 of 1 faults", "1 of 2 writes", "0 of 1 objects damaged during a fault"}, recorder.ListUnmetMinimums())
	recorder.Record(&Event{Kind: KindFault, FaultClass: ClassProcess})
	recorder.Record(&Event{Kind: KindWrite, Outcome: Acknowledged})
	assert.Empty(t, recorder.ListUnmetMinimums())
	require.NoError(t, recorder.Close())
}
