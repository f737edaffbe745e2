package pack

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAPackWithAnnouncementsHasVersion3(t *testing.T) {
	for version, announcements := range map[byte]Announcements{
		2: nil, 3: {tenantA: {Revision: 300}, tenantB: {Revision: 1, IsUrgent: true}},
	} {
		expected := newSamplePack()
		expected.Times, expected.Announcements = &Times{}, announcements
		encoded := expected.Encode(append(NewBody(), "data"...))
		require.Equal(t, version, encoded[len(packFormat.Magic)])
		decoded, err := Decode(encoded)
		require.NoError(t, err)
		require.Equal(t, expected, decoded)
	}
}
