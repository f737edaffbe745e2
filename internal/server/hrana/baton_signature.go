package hrana

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"slices"
)

// The baton of a transaction over HTTP has its stream's Delivery.Sender, with a signature. So any node can
// attribute a failed request to that sender, whatever its token is, and can tell it from requests with forged batons.

const (
	senderBytes    = 8
	signatureBytes = 8
)

// signSender returns sender and its signature, for the baton id of the tenant tenantName.
func signSender(key, tenantName string, id BatonID, sender uint64) []byte {
	signed := binary.BigEndian.AppendUint64(nil, sender)
	mac := hmac.New(sha256.New, []byte(key))
	// The key also signs tokens, whose text has no zero byte.
	mac.Write(slices.Concat([]byte("baton\x00"), id[:], signed, []byte(tenantName)))
	return mac.Sum(signed)[:senderBytes+signatureBytes]
}

// VerifySender returns the Delivery.Sender of the stream of body, if a node has signed its baton for tenantName.
func (s *Server) VerifySender(body FailedBody, tenantName string) (sender uint64, isSigned bool) {
	const senderOffset = 1 + len(BatonID{})
	text, _ := cutRefusalMark(body.baton)
	data, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(data) != senderOffset+senderBytes+signatureBytes+checksumBytes {
		return 0, false
	}
	signed := data[senderOffset : len(data)-checksumBytes]
	sender = binary.BigEndian.Uint64(signed)
	for _, key := range s.options.BatonKeys {
		if hmac.Equal(signed, signSender(key, tenantName, BatonID(data[1:]), sender)) {
			return sender, true
		}
	}
	return 0, false
}
