package hrana

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSenderOfABatonNeedsTheSignatureForItsTenantAndID(t *testing.T) {
	server := &Server{options: Options{BatonKeys: []string{"new", "old"}}}
	id, otherID := BatonID{1}, BatonID{2}
	changedSender := signSender("new", "shop", id, 7)
	changedSender[0]++
	for name, testCase := range map[string]struct {
		signedSender   []byte
		expectedSender uint64
	}{
		"first key":       {signSender("new", "shop", id, 7), 7},
		"second key":      {signSender("old", "shop", id, 7), 7},
		"unknown key":     {signSender("forged", "shop", id, 7), 0},
		"other tenant":    {signSender("new", "other", id, 7), 0},
		"other baton":     {signSender("new", "shop", otherID, 7), 0},
		"changed sender":  {changedSender, 0},
		"earlier release": {nil, 0},
	} {
		text := baton{kind: streamInTransaction, id: id, signedSender: testCase.signedSender}.encode(streamScope{})
		sender, isSigned := server.VerifySender(FailedBody{envelope: envelope{baton: text + string(markAborted)}}, "shop")
		require.Equal(t, testCase.expectedSender, sender, name)
		require.Equal(t, testCase.expectedSender != 0, isSigned, name)
	}
}
