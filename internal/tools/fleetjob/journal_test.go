package fleetjob

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
)

var sampleJob = Job{ID: "id", Request: Request{Kind: KindRestore}, Tenants: []Tenant{{Name: "a"}, {Name: "b"}}}

// finishJournal records whatever the journal at path lacks of sampleJob, and returns its content.
func finishJournal(t *testing.T, path string) string {
	journal, err := OpenJournal(path)
	require.NoError(t, err)
	if journal.GetJob() == nil {
		require.NoError(t, journal.Begin(sampleJob))
	}
	require.Equal(t, sampleJob, *journal.GetJob())
	for _, tenant := range sampleJob.Tenants {
		if _, isRecorded := journal.findResult(stepApplied, tenant); !isRecorded {
			require.NoError(t, journal.record(stepApplied, Result{Tenant: tenant}))
		}
	}
	require.NoError(t, journal.Close())
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

func TestJournalContinuesAfterACutAtAnyByte(t *testing.T) {
	path := filepath.Join(t.TempDir(), "journal")
	expected := finishJournal(t, path)
	for length := range len(expected) {
		require.NoError(t, os.WriteFile(path, []byte(expected[:length]), 0o600))
		require.Equal(t, strings.TrimSpace(expected), strings.TrimSpace(finishJournal(t, path)), "length %d", length)
	}
	edited := byteOrderMark + strings.ReplaceAll(expected, "\n", "\r\n") + "\r\n"
	require.NoError(t, os.WriteFile(path, []byte(edited), 0o600))
	require.Equal(t, edited, finishJournal(t, path))
}

func TestJournalRefusesAnotherFileADamagedLineAndASecondProcess(t *testing.T) {
	path := filepath.Join(t.TempDir(), "journal")
	intact := finishJournal(t, path)
	first, err := OpenJournal(path)
	require.NoError(t, err)
	_, err = OpenJournal(path)
	require.Equal(t, failure.Conflict, failure.CodeOf(err))
	require.NoError(t, first.Close())
	for content, expected := range map[string]string{"shop": "is not a fleet journal", strings.Replace(intact, `{"step"`, "?", 1): "line 2"} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		_, err = OpenJournal(path)
		require.ErrorContains(t, err, expected)
	}
}

func TestParseNames(t *testing.T) {
	names, err := ParseNames(byteOrderMark + "b\r\n# comment\r\n a \r\nb\r\n\r\n")
	require.NoError(t, err)
	require.Equal(t, []string{"a", "b"}, names)
	for text, expected := range map[string]string{"a\n../b": "line 2", "\n": "no tenant name"} {
		_, err = ParseNames(text)
		require.ErrorContains(t, err, expected)
	}
}
