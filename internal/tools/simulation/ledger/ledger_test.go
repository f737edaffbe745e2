package ledger

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestReadFileReturnsTheLedgerAndRefusesAnotherPayload(t *testing.T) {
	entry := Entry{ID: 7}
	file, err := BuildFile(entry)
	require.NoError(t, err)
	content, err := ReadFile(file)
	require.NoError(t, err)
	assert.Equal(t, []Entry{entry}, content.ListEntries())

	offset := bytes.Index(file, entry.generateBody()[:16])
	require.Positive(t, offset)
	file[offset] ^= 1
	_, err = ReadFile(file)
	assert.ErrorContains(t, err, "payload differs")
}

func TestCutPrefixComparesWholeEntries(t *testing.T) {
	added, found := Ledger("1,12b,3,").CutPrefix("1,")
	assert.True(t, found)
	assert.Equal(t, []Entry{{ID: 12, IsBulk: true}, {ID: 3}}, added)
	_, found = Ledger("12,").CutPrefix("1,")
	assert.False(t, found)
}
